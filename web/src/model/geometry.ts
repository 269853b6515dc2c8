/** Metres from the world's south-west corner, and degrees. Each is linear in the other. */

import type { Area, World } from "../gateway/types";

export type Pair = [number, number];
/** West, south, east and north. */
export type Box = [number, number, number, number];

export function boxOf({ south_west: a, north_east: b }: Area): Box {
  return [a.x_m, a.y_m, b.x_m, b.y_m];
}

/** The map's longitudes go on past 180, so that a world across the date line is in one piece. */
export function unwrapped(world: World, lon: number): number {
  return lon - 360 * Math.round((lon - world.bounds.south_west.lon) / 360);
}

/** Between -180 and 180 again, as all others have it. */
export function wrapped(lon: number): number {
  return lon - 360 * Math.round(lon / 360);
}

export function unwrappedBox(world: World, [west, south, east, north]: Box): Box {
  return [unwrapped(world, west), south, unwrapped(world, east), north];
}

export function degreesOf(world: World, { south_west: a, north_east: b }: Area): Box {
  return unwrappedBox(world, [a.lon, a.lat, b.lon, b.lat]);
}

export function outline([west, south, east, north]: Box): Pair[] {
  return [
    [west, south],
    [east, south],
    [east, north],
    [west, north],
    [west, south],
  ];
}

/** It has no width or no height where the boxes only touch, and is null where they do not. */
export function overlap(a: Box, b: Box): Box | null {
  const [west, south] = [Math.max(a[0], b[0]), Math.max(a[1], b[1])];
  const [east, north] = [Math.min(a[2], b[2]), Math.min(a[3], b[3])];
  return west <= east && south <= north ? [west, south, east, north] : null;
}

export class Projection {
  readonly origin: Pair;
  readonly degreesPerMetre: Pair;

  constructor(world: World) {
    const { south_west: a, north_east: b } = world.bounds;
    const width = unwrapped(world, b.lon) - a.lon;
    this.degreesPerMetre = [width / (b.x_m - a.x_m), (b.lat - a.lat) / (b.y_m - a.y_m)];
    this.origin = [
      a.lon - a.x_m * this.degreesPerMetre[0],
      a.lat - a.y_m * this.degreesPerMetre[1],
    ];
  }

  degrees([x, y]: Pair): Pair {
    const [east, north] = this.degreesPerMetre;
    return [this.origin[0] + x * east, this.origin[1] + y * north];
  }

  metres([lon, lat]: Pair): Pair {
    const [east, north] = this.degreesPerMetre;
    return [(lon - this.origin[0]) / east, (lat - this.origin[1]) / north];
  }
}
