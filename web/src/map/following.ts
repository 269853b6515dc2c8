/** Keeps the camera on the selected entity, until the user moves it elsewhere. */

import type { MapLibreMap } from "maplibre-gl";
import { type Pair, unwrapped } from "../model/geometry";
import type { Picture } from "../model/picture";
import { everyFrame } from "./frames";

/** MapLibre takes this long, at most, to begin a zoom after a turn of the wheel. */
const WHEEL_MS = 300;

export function followSelection(map: MapLibreMap, picture: Picture) {
  const { id, isFollowed, found } = picture.selection;
  // Moving the camera cancels a gesture that has not moved it yet.
  let [isPressed, wheeledMs] = [false, -WHEEL_MS];
  const listening = new AbortController();
  const note = ({ type, timeStamp }: Event) => {
    if (type === "wheel") wheeledMs = timeStamp;
    else isPressed = type === "pointerdown";
  };
  for (const type of ["pointerdown", "pointerup", "pointercancel", "wheel"]) {
    addEventListener(type, note, { signal: listening.signal, passive: true });
  }
  map.on("dragstart", () => {
    isFollowed.value = false;
  });

  const stop = everyFrame((nowMs) => {
    if (!isFollowed.peek() || isPressed || nowMs < wheeledMs + WHEEL_MS || map.isMoving()) return;
    const entity = found.peek()?.entity;
    // A view lacks it if it has jumped off the screen, or its kind is switched off.
    const at: Pair | undefined =
      picture.reckoning.peek()?.placeOf(id.peek(), nowMs) ?? (entity && [entity.x_m, entity.y_m]);
    if (!at) return;
    const [lon, lat] = picture.projection.degrees(at);
    const center: Pair = [unwrapped(picture.world, lon), lat];
    if (map.project(center).dist(map.project(map.getCenter())) > 0.5) map.jumpTo({ center });
  });
  map.on("remove", () => {
    stop();
    listening.abort();
  });
}
