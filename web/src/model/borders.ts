/** Nothing may be guessed to go over a border, since the region beyond may refuse it. */

import type { Region } from "../gateway/types";
import type { View } from "../gateway/view";

/** For each row, the exercise seconds after which it meets the edge of its region. */
export function secondsToBorders(view: View, regions: Region[]): Float32Array {
  return view.x.map((x, row) => {
    const { south_west: low, north_east: high } = regions[view.region[row]].bounds;
    return Math.min(
      toEdge(x, view.vx[row], low.x_m, high.x_m),
      toEdge(view.y[row], view.vy[row], low.y_m, high.y_m),
    );
  });
}

function toEdge(at: number, pace: number, low: number, high: number): number {
  return pace === 0 ? Infinity : Math.max(0, ((pace > 0 ? high : low) - at) / pace);
}
