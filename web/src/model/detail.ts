/** Whether a box is shown as entities or as density. */

import type { Status, World } from "../gateway/types";
import { type Box, boxOf, overlap } from "./geometry";

/** The gateway's limit for one view. */
const REGIONS_MAX = 64;
/** To show a region's entities the gateway must mirror them all, however few are in the box. */
const MIRRORED_MAX = 250_000;
/** Zooming in must lead to entities in the end, even on a corner of four crowded regions. */
const REGIONS_ALWAYS = 4;

export function fitsAsEntities(world: World, status: Status, box: Box): boolean {
  const touched = world.regions.filter(({ bounds }) => overlap(boxOf(bounds), box));
  let mirrored = 0;
  for (const { region } of touched) mirrored += status.regions[region].entities ?? 0;
  return (
    touched.length <= REGIONS_ALWAYS || (touched.length <= REGIONS_MAX && mirrored <= MIRRORED_MAX)
  );
}
