/** Puts the base map under a map that is already working, and names its makers or its fault. */

import type { FeatureCollection } from "geojson";
import type { MapLibreMap } from "maplibre-gl";
import { useEffect, useState } from "preact/hooks";
import { type Basemap, openBasemap } from "../gateway/basemap";
import { poll } from "../gateway/http";
import type { World } from "../gateway/types";
import { groundStyle } from "./ground";

const RETRY_MS = 5000;

interface Props {
  map: MapLibreMap;
  world: World;
  backdrop: FeatureCollection;
}

export function BasemapCredit({ map, world, backdrop }: Props) {
  const [words, setWords] = useState<string>();
  useEffect(() => {
    const take = (basemap: Basemap | null) => {
      stop();
      setWords(basemap?.credit);
      if (basemap) map.setStyle(groundStyle(world, backdrop, basemap), { diff: false });
    };
    const fail = ({ message }: Error) => setWords(`No base map: ${message}`);
    const stop = poll({ everyMs: RETRY_MS, ask: openBasemap, take, fail });
    return stop;
  }, [map, world, backdrop]);
  return words ? <small class="credit">{words}</small> : null;
}
