/** Each kind's symbol, pointing north in a 64 px square, and the texture that holds them all. */

import { KINDS, type Kind } from "../gateway/types";

const SIDE = 64;
const CELLS = [...KINDS, "glow"] as const;
export type Sprite = (typeof CELLS)[number];

export const SYMBOLS: Record<Kind, string> = {
  person: "M32 10a22 22 0 1 0 0 44a22 22 0 1 0 0-44Z",
  vehicle: "M32 6 52 56 32 46 12 56Z",
  aircraft:
    "M32 4q4 2 4 10v10l24 13v6l-24-7v13l8 7v4l-12-3-12 3v-4l8-7V36L4 43v-6l24-13V14q0-8 4-10Z",
  fire: "M33 5c3 14 19 20 19 35a20 19 0 0 1-40 0c0-8 4-12 8-16 1 5 2 7 5 8 0-11 2-20 8-27Z",
};

export const SPRITES = Object.fromEntries(
  CELLS.map((name, n) => [name, { x: n * SIDE, y: 0, width: SIDE, height: SIDE, mask: true }]),
);

export function drawAtlas(): string {
  const size = { width: SIDE * CELLS.length, height: SIDE };
  const pen = Object.assign(document.createElement("canvas"), size).getContext("2d");
  if (!pen) throw new Error("this browser cannot draw on a canvas");
  pen.fillStyle = "white";
  for (const kind of KINDS) {
    pen.fill(new Path2D(SYMBOLS[kind]));
    pen.translate(SIDE, 0);
  }
  const half = SIDE / 2;
  const glow = pen.createRadialGradient(half, half, 0, half, half, half - 1);
  for (const out of [0, 0.2, 0.4, 0.6, 0.8, 1]) {
    glow.addColorStop(out, `rgb(255 255 255 / ${(1 - out) ** 2.5})`);
  }
  pen.fillStyle = glow;
  pen.fillRect(0, 0, SIDE, SIDE);
  return pen.canvas.toDataURL();
}
