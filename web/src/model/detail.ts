/** How much is shown of what is on the screen. */

import type { Status, World } from "../gateway/types";
import { type Box, boxOf, overlap } from "./geometry";

/** The gateway's limit for one view. */
const REGIONS_MAX = 64;
/** To show a region's entities the gateway must mirror them all, however few are in the box. */
const MIRRORED_MAX = 250_000;
/** Zooming in must lead to entities in the end, even on a corner of four crowded regions. */
const REGIONS_ALWAYS = 4;
const SQUARES_ACROSS = 16;

/** The least width of a region on the screen for its number and lag. */
export const SHORT_LABEL_PX = 64;

/** The regions whose lags are written on the screen, or whose counts decide what it shows. */
export function regionsInDetail(world: World, box: Box, metresPerPixel: number): number[] {
  const touched = world.regions.filter(({ bounds }) => overlap(boxOf(bounds), box));
  // The scale is that of the screen's middle, and a region's may be larger.
  const mayHaveLabel = ([west, , east]: Box) =>
    (east - west) / metresPerPixel > SHORT_LABEL_PX * 0.8;
  return touched
    .filter(({ bounds }) => touched.length <= REGIONS_MAX || mayHaveLabel(boxOf(bounds)))
    .map(({ region }) => region);
}

/**
 * The least side of a density's cells. Regions certify their counts in squares, 16 of which span
 * one. A finer grid needs every entity, which a large world's screen is not worth.
 */
export function leastCellM(world: World, status: Status, box: Box): number {
  if (world.regions.length <= REGIONS_MAX || fitsAsEntities(world, status, box)) return 1;
  const sides = world.regions.map(({ bounds }) => {
    const [west, south, east, north] = boxOf(bounds);
    return Math.max(east - west, north - south);
  });
  return sides.reduce((a, b) => Math.max(a, b)) / SQUARES_ACROSS;
}

export function fitsAsEntities(world: World, status: Status, box: Box): boolean {
  const touched = world.regions.filter(({ bounds }) => overlap(boxOf(bounds), box));
  let mirrored = 0;
  for (const { region } of touched) mirrored += status.regions[region].entities ?? 0;
  return (
    touched.length <= REGIONS_ALWAYS || (touched.length <= REGIONS_MAX && mirrored <= MIRRORED_MAX)
  );
}
