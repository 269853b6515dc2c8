/** The MapLibre style: the world's ground and the gateway's backdrop. It names nothing outside. */

import type { FeatureCollection } from "geojson";
import type { ExpressionSpecification, LayerSpecification, StyleSpecification } from "maplibre-gl";
import type { World } from "../gateway/types";
import { degreesOf, outline } from "../model/geometry";

/** A backdrop's features are drawn by their `class`. docs/map.md lists them. */
export function groundStyle(world: World, backdrop: FeatureCollection): StyleSpecification {
  const coordinates = [outline(degreesOf(world, world.bounds))];
  return {
    version: 8,
    sources: {
      world: { type: "geojson", data: { type: "Polygon", coordinates } },
      backdrop: { type: "geojson", data: backdrop },
    },
    layers: [
      { id: "ground", type: "fill", source: "world", paint: { "fill-color": "#0f171f" } },
      area("forest", "#0f1f1c"),
      area("town", "#151f2a"),
      area("park", "#152b27"),
      area("water", "#0f2a42"),
      line("river", "#11304b", 26),
      line("road", "#28374a", 7),
      line("highway", "#3b4f68", 15),
    ],
  };
}

/** The classes of each shape. The first stands for any other, and for none. */
const CLASSES = {
  LineString: ["road", "highway", "river"],
  Polygon: ["town", "forest", "park", "water"],
};

function ofClass(name: string, shape: keyof typeof CLASSES): ExpressionSpecification {
  const [usual, ...others] = CLASSES[shape];
  const given: ExpressionSpecification = ["to-string", ["get", "class"]];
  const kind: ExpressionSpecification = ["match", given, others, given, usual];
  return ["all", ["in", shape, ["geometry-type"]], ["==", kind, name]];
}

function area(id: string, colour: string): LayerSpecification {
  const filter = ofClass(id, "Polygon");
  return { id, type: "fill", source: "backdrop", filter, paint: { "fill-color": colour } };
}

function line(id: string, colour: string, metres: number): LayerSpecification {
  // At zoom 16 a pixel is about a metre.
  const width: ExpressionSpecification = [
    "interpolate",
    ["exponential", 2],
    ["zoom"],
    12,
    Math.max(metres / 16, 0.7),
    20,
    metres * 16,
  ];
  return {
    id,
    type: "line",
    source: "backdrop",
    filter: ofClass(id, "LineString"),
    layout: { "line-cap": "round", "line-join": "round" },
    paint: { "line-color": colour, "line-width": width },
  };
}
