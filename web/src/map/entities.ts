/** The layers that move: a symbol for each entity, the fire's glow, and the selection's ring. */

import type { Layer } from "@deck.gl/core";
import { IconLayer, type IconLayerProps, ScatterplotLayer } from "@deck.gl/layers";
import { computed } from "@preact/signals";
import type { Picture } from "../model/picture";
import { FLOCK_KINDS, Flock, type FlockKind } from "./flock";
import { drawAtlas, SPRITES, type Sprite } from "./symbols";

interface Look {
  kind: FlockKind;
  sprite: Sprite;
  /** Its size on the ground, and the least and the most that it may be on the screen. */
  metres: number;
  pixels: [number, number];
  /** How brightly each one shines, if it is drawn as light. */
  light?: number;
}

/** Light adds up, so that a front burns yellow where it is thick and stray embers stay red. */
const ADDITIVE = {
  blendColorSrcFactor: "src-alpha",
  blendColorDstFactor: "one",
  blendAlphaSrcFactor: "zero",
  blendAlphaDstFactor: "one",
} as const;

/** From the bottom up. */
const LOOKS: Look[] = [
  { kind: "fire", sprite: "glow", metres: 170, pixels: [14, 130], light: 0.0006 },
  { kind: "person", sprite: "person", metres: 5, pixels: [3, 11] },
  { kind: "fire", sprite: "glow", metres: 26, pixels: [12, 48], light: 0.3 },
  { kind: "spot fire", sprite: "fire", metres: 30, pixels: [22, 40] },
  { kind: "vehicle", sprite: "vehicle", metres: 17, pixels: [5, 13] },
  { kind: "aircraft", sprite: "aircraft", metres: 70, pixels: [18, 40] },
];

/** Fewer than this many are drawn brighter, so that one spot fire cannot be missed. */
const FULL_BLAZE = 1000;

function shining(light: number, { length }: Flock): Partial<IconLayerProps> {
  const opacity = Math.min(light * Math.max(FULL_BLAZE / length, 1), 1);
  return { opacity, parameters: ADDITIVE };
}

/** Returns what makes the layers for one frame. */
export function entityLayers(picture: Picture): (nowMs: number) => Layer[] {
  const iconAtlas = drawAtlas();
  const { projection } = picture;
  const frame = {
    coordinateSystem: "lnglat-offsets",
    coordinateOrigin: [...projection.origin, 0] as [number, number, number],
  } as const;
  const flocks = computed(() => {
    const view = picture.reckoning.value?.view;
    return view ? FLOCK_KINDS.map((kind) => new Flock(view, kind, picture.conditions.value)) : [];
  });

  return (nowMs) => {
    const [reckoning, camera] = [picture.reckoning.value, picture.camera.value];
    if (!reckoning || !camera) return [];
    const positions = reckoning.at(nowMs);
    for (const flock of flocks.value) flock.moveTo(positions, projection.degreesPerMetre);
    const draw = ({ kind, sprite, metres, pixels: [least, most], light }: Look, n: number) =>
      new IconLayer({
        id: `entities-${n}`,
        data: flocks.value[FLOCK_KINDS.indexOf(kind)],
        ...frame,
        iconAtlas,
        iconMapping: SPRITES,
        getIcon: () => sprite,
        sizeScale: Math.min(Math.max(metres / camera.metresPerPixel, least), most),
        alphaCutoff: 0,
        updateTriggers: { getPosition: nowMs },
        ...(light && shining(light, flocks.value[FLOCK_KINDS.indexOf(kind)])),
      });
    const row = reckoning.rowOf(picture.selection.id.value ?? -1);
    const ring = new ScatterplotLayer<number>({
      id: "selection",
      data: row === undefined ? [] : [row],
      getPosition: (row) => projection.degrees([positions.x(row), positions.y(row)]),
      radiusMinPixels: 17,
      radiusMaxPixels: 17,
      lineWidthMinPixels: 2,
      lineWidthMaxPixels: 2,
      stroked: true,
      getFillColor: [255, 255, 255, 30],
      getLineColor: [255, 255, 255],
    });
    return [...LOOKS.map(draw), ring];
  };
}
