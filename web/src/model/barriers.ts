/** Borders over which nothing may be guessed to go, since the region beyond is closed or has stopped. */

import { KINDS, type Region, type RegionStatus } from "../gateway/types";
import type { View } from "../gateway/view";
import { HORIZON_MS } from "./reckoning";

type Standing = Pick<RegionStatus, "region" | "health" | "closed">;

/** For each row, the exercise seconds after which it meets such a border. */
export function secondsToBarriers(view: View, regions: Region[], status: Standing[]): Float32Array {
  const shut = status.filter(({ health, closed }) => health !== "ok" || closed.length > 0);
  const seconds = new Float32Array(view.id.length).fill(Infinity);
  if (shut.length === 0) return seconds;
  return seconds.map((_, row) => {
    const [x, y, vx, vy] = [view.x[row], view.y[row], view.vx[row], view.vy[row]];
    const { south_west: low, north_east: high } = regions[view.region[row]].bounds;
    const exitS = Math.min(toEdge(x, vx, low.x_m, high.x_m), toEdge(y, vy, low.y_m, high.y_m));
    if (exitS > (view.speed * HORIZON_MS) / 1000) return Infinity;
    const [overX, overY] = [x + vx * exitS + Math.sign(vx), y + vy * exitS + Math.sign(vy)];
    const bars = ({ region, health, closed }: Standing) => {
      const { south_west: from, north_east: to } = regions[region].bounds;
      const isBeyond = from.x_m <= overX && overX < to.x_m && from.y_m <= overY && overY < to.y_m;
      return isBeyond && (health !== "ok" || closed.includes(KINDS[view.kind[row] - 1]));
    };
    return shut.some(bars) ? exitS : Infinity;
  });
}

function toEdge(at: number, pace: number, low: number, high: number): number {
  return pace === 0 ? Infinity : Math.max(0, ((pace > 0 ? high : low) - at) / pace);
}
