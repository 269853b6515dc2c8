/** The colours that the canvases and the panels share. Warm ones are kept for fire and trouble. */

import type { World } from "../gateway/types";

export type Rgb = [number, number, number];

export const PERSON: Rgb = [98, 190, 248];
export const FIRE: Rgb = [255, 92, 24];
export const HELD: Rgb = [255, 209, 64];
export const CLOSED: Rgb = [255, 150, 40];
export const LIE: Rgb = [255, 92, 214];
export const STALE_GREY: Rgb = [140, 148, 158];

const AGENCIES: Rgb[] = [
  [228, 236, 245],
  [255, 107, 112],
  [139, 148, 255],
  [82, 224, 160],
  [96, 220, 232],
  [203, 160, 255],
  [190, 226, 110],
  [240, 178, 200],
  [214, 196, 160],
  [130, 190, 170],
  [160, 190, 230],
  [170, 160, 200],
];

export function agencyColour(place: number): Rgb {
  return AGENCIES[place % AGENCIES.length];
}

export function css(colour: Rgb): string {
  return `rgb(${colour.join(" ")})`;
}

export function agencyCss(world: World, name: string): string {
  return css(agencyColour(world.agencies.indexOf(name)));
}

const SHAPES = new Map<string, Rgb>([
  ["perimeter", [255, 64, 48]],
  ["zone", [72, 214, 190]],
  ["closure", CLOSED],
]);

export function shapeColour(shapeClass: string | null): string {
  return css(SHAPES.get(shapeClass?.toLowerCase() ?? "") ?? [186, 170, 240]);
}

/** From sparse to dense. */
export const DENSITY_RAMP: Rgb[] = [
  [16, 34, 56],
  [22, 66, 108],
  [30, 116, 160],
  [76, 184, 200],
  [226, 250, 245],
];
