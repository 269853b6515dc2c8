/** The world from far away: how many are in each cell, on a logarithmic scale, and the fire. */

import { BitmapLayer } from "@deck.gl/layers";
import type { Density, World } from "../gateway/types";
import { unwrappedBox } from "../model/geometry";
import { DENSITY_RAMP, FIRE, type Rgb } from "./palette";

/** Entities in a square kilometre at the ramp's ends. Fixed, so that a colour keeps its meaning. */
export const DENSITY_SCALE = [1000, 100_000] as const;

export function densityLayer(world: World, density: Density): BitmapLayer {
  const { bbox, bbox_m, columns, rows, counts, fire, uncertain } = density;
  const cellKm2 = ((bbox_m[2] - bbox_m[0]) * (bbox_m[3] - bbox_m[1])) / (columns * rows * 1e6);
  const [least, most] = DENSITY_SCALE;
  const image = new ImageData(columns, rows);
  counts.forEach((sure, cell) => {
    const count = sure + (uncertain?.[cell] ?? 0);
    if (count + fire[cell] === 0) return;
    const crowd = shade(Math.log((count || 1) / cellKm2 / least) / Math.log(most / least));
    const colour = mix(crowd, FIRE, 1 - 0.3 ** fire[cell]);
    const fromTop = rows - 1 - Math.floor(cell / columns);
    image.data.set([...colour, 225], 4 * (fromTop * columns + (cell % columns)));
  });
  return new BitmapLayer({ id: "density", image, bounds: unwrappedBox(world, bbox) });
}

function shade(share: number): Rgb {
  const place = Math.min(Math.max(share, 0), 1) * (DENSITY_RAMP.length - 1);
  return mix(DENSITY_RAMP[Math.floor(place)], DENSITY_RAMP[Math.ceil(place)], place % 1);
}

function mix(a: Rgb, b: Rgb, share: number): Rgb {
  return a.map((value, n) => value + (b[n] - value) * share) as Rgb;
}
