/** The regions' outlines and the held borders. They go over the entities, so none can hide them. */

import type { Layer } from "@deck.gl/core";
import { LineLayer, PathLayer } from "@deck.gl/layers";
import type { Region, World } from "../gateway/types";
import type { Hold } from "../model/condition";
import { type Box, degreesOf, outline, overlap } from "../model/geometry";
import { HELD, LIE } from "./palette";

/** Where two regions meet, in degrees: a line, or a point if they share only a corner. */
export function borderOf(world: World, { between }: Hold): Box {
  const [a, b] = between.map((region) => degreesOf(world, world.regions[region].bounds));
  return overlap(a, b) ?? a;
}

export function outlineLayer(world: World): Layer {
  return new PathLayer<Region>({
    id: "outlines",
    data: world.regions,
    getPath: ({ bounds }) => outline(degreesOf(world, bounds)),
    getColor: [150, 180, 210, 46],
    widthUnits: "pixels",
  });
}

export function holdLayers(world: World, holds: Hold[]): Layer[] {
  const stroke = (id: string, width: number, opacity: number) =>
    new LineLayer<Hold>({
      id,
      data: holds,
      getSourcePosition: (hold) => borderOf(world, hold).slice(0, 2) as [number, number],
      getTargetPosition: (hold) => borderOf(world, hold).slice(2) as [number, number],
      getColor: ({ severed }) => (severed ? LIE : HELD),
      getWidth: width,
      opacity,
    });
  return [stroke("hold-halos", 14, 0.015), stroke("holds", 3, 1)];
}
