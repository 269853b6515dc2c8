/** The MapLibre style: the world's ground, the base map and the backdrop. It names nothing outside. */

import type { FeatureCollection } from "geojson";
import {
  addProtocol,
  type LayerSpecification,
  type SourceSpecification,
  type StyleSpecification,
} from "maplibre-gl";
import { TileType } from "pmtiles";
import type { Basemap } from "../gateway/basemap";
import { unlessAbsent } from "../gateway/http";
import type { World } from "../gateway/types";
import { degreesOf, outline } from "../model/geometry";
import { featureLayers } from "./cartography";

const RETRY_MS = 2000;

/** Dimmed, so that the entities stand out from a map that was made for daylight. */
const RASTER: LayerSpecification = {
  id: "raster",
  type: "raster",
  source: "basemap",
  paint: { "raster-brightness-max": 0.4 },
};

export function groundStyle(
  world: World,
  backdrop: FeatureCollection,
  basemap?: Basemap,
): StyleSpecification {
  const coordinates = [outline(degreesOf(world, world.bounds))];
  const tiles = basemap && tileSource(basemap);
  const themes = basemap && tiles?.type === "vector" ? basemap.layers : [];
  return {
    version: 8,
    sources: {
      world: { type: "geojson", data: { type: "Polygon", coordinates } },
      backdrop: { type: "geojson", data: backdrop },
      ...(tiles && { basemap: tiles }),
    },
    layers: [
      { id: "ground", type: "fill", source: "world", paint: { "fill-color": "#0f171f" } },
      ...(tiles?.type === "raster" ? [RASTER] : []),
      ...featureLayers([
        ...themes.map((name) => ({ source: "basemap", "source-layer": name })),
        { source: "backdrop" },
      ]),
    ],
  };
}

function tileSource({ archive, header }: Basemap): SourceSpecification {
  addProtocol("basemap", async ({ url }, { signal }) => {
    const [z, x, y] = url.split("/").slice(-3).map(Number);
    // MapLibre asks only once, so a tile that was wanted while the gateway was down would stay blank.
    for (;;) {
      signal.throwIfAborted();
      try {
        const tile = await archive.getZxy(z, x, y).catch(unlessAbsent);
        return { data: tile?.data ?? new ArrayBuffer(0) };
      } catch {
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
    }
  });
  const pyramid = {
    tiles: ["basemap://{z}/{x}/{y}"],
    minzoom: header.minZoom,
    maxzoom: header.maxZoom,
  };
  return header.tileType === TileType.Mvt
    ? { type: "vector", ...pyramid }
    : { type: "raster", tileSize: 256, ...pyramid };
}
