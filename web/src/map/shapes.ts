/** Shapes, and the sketch of a new zone. They seldom change, so MapLibre draws them with the ground. */

import { effect, signal } from "@preact/signals";
import type { Feature } from "geojson";
import type {
  ExpressionSpecification,
  GeoJSONSource,
  LayerSpecification,
  MapLibreMap,
} from "maplibre-gl";
import type { Pair } from "../model/geometry";
import type { Shape, Shapes } from "../model/shapes";
import { shapeColour } from "./palette";

const COLOUR: ExpressionSpecification = ["get", "colour"];
const ROUND = { "line-join": "round", "line-cap": "round" } as const;

const LAYERS: LayerSpecification[] = [
  {
    id: "shape-areas",
    type: "fill",
    source: "shapes",
    filter: ["get", "isArea"],
    paint: { "fill-color": COLOUR, "fill-opacity": 0.09 },
  },
  {
    id: "shape-edges",
    type: "line",
    source: "shapes",
    layout: ROUND,
    paint: { "line-color": COLOUR, "line-width": ["case", ["get", "isArea"], 2, 5] },
  },
  {
    id: "chosen-shape",
    type: "line",
    source: "shapes",
    filter: false,
    layout: ROUND,
    paint: { "line-color": "white", "line-width": 3 },
  },
  {
    id: "sketch-edges",
    type: "line",
    source: "sketch",
    paint: { "line-color": "white", "line-width": 2, "line-dasharray": [2, 2] },
  },
  { id: "sketch-corners", type: "circle", source: "sketch", paint: { "circle-color": "white" } },
];

export function drawShapes(map: MapLibreMap, { all, chosen, sketch }: Shapes) {
  // A base map brings a new style, which has none of this.
  const styles = signal(0);
  map.on("style.load", () => {
    for (const name of ["shapes", "sketch"]) {
      map.addSource(name, { type: "geojson", data: { type: "FeatureCollection", features: [] } });
    }
    for (const layer of LAYERS) map.addLayer(layer);
    styles.value++;
  });
  const keep = (draw: () => void) => {
    const stop = effect(() => {
      if (styles.value > 0) draw();
    });
    map.on("remove", stop);
  };
  const fill = (source: string, features: Feature[]) =>
    map.getSource<GeoJSONSource>(source)?.setData({ type: "FeatureCollection", features });
  keep(() => fill("shapes", all.value.map(featureOf)));
  keep(() => fill("sketch", sketched(sketch.value ?? [])));
  keep(() => {
    const isChosen: ExpressionSpecification = ["==", ["get", "key"], chosen.value ?? ""];
    if (map.getLayer("chosen-shape")) map.setFilter("chosen-shape", isChosen);
  });
}

function featureOf({ key, isArea, geometry, class: name }: Shape): Feature {
  return { type: "Feature", geometry, properties: { key, isArea, colour: shapeColour(name) } };
}

function sketched(corners: Pair[]): Feature[] {
  if (corners.length === 0) return [];
  const coordinates = [...corners, corners[0]];
  return [{ type: "Feature", geometry: { type: "LineString", coordinates }, properties: {} }];
}
