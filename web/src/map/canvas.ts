/** Puts MapLibre and deck.gl on the page. MapLibre has the camera and the ground, which are still. */

import type { Layer } from "@deck.gl/core";
import { MapLibreOverlay } from "@deck.gl/maplibre";
import { computed } from "@preact/signals";
import type { FeatureCollection } from "geojson";
import {
  Hash,
  LngLat,
  MapLibreMap,
  type MapOptions,
  NavigationControl,
  prewarm,
  ScaleControl,
  setWorkerUrl,
} from "maplibre-gl";
import workerUrl from "maplibre-gl/dist/maplibre-gl-worker.mjs?worker&url";
import type { World } from "../gateway/types";
import { boxOf, degreesOf, overlap, type Pair, unwrapped } from "../model/geometry";
import type { Picture } from "../model/picture";
import { holdLayers, outlineLayer } from "./borders";
import { densityLayer } from "./density";
import { entityLayers } from "./entities";
import { followSelection } from "./following";
import { everyFrame } from "./frames";
import { groundStyle } from "./ground";
import { drawShapes } from "./shapes";
import { trailLayer } from "./trails";

/** How near a click must be to an entity. */
const REACH_PX = 24;
const PADDING_PX = 14;
const ZOOM_MAX = 20;
/** An entity that was searched for is shown at least this near: a few kilometres across. */
const FOUND_ZOOM = 14;
/** Where a web map ends. */
const LATITUDE_MAX = 85;

setWorkerUrl(workerUrl);
// This starts the workers now, and keeps them when a map is removed. Later their code would come from
// whoever has the gateway's port by then.
prewarm();

export function openMap(container: HTMLElement, picture: Picture, backdrop: FeatureCollection) {
  // The camera is kept in the address, so that a wall can be set to one place.
  const hasCamera = /^#[\d.]+\/-?[\d.]+\/-?[\d.]+/.test(location.hash);
  const bounds = degreesOf(picture.world, picture.world.bounds);
  const map = new MapLibreMap({
    container,
    style: groundStyle(picture.world, backdrop),
    ...(hasCamera ? { hash: true } : { bounds }),
    fitBoundsOptions: { padding: PADDING_PX },
    attributionControl: false,
    renderWorldCopies: false,
    ...(bounds[2] > 180 && acrossTheDateLine(picture.world)),
    dragRotate: false,
    maxPitch: 0,
    maxZoom: ZOOM_MAX,
  });
  // Only now, or the address would at first hold 0°, 0°, and a quick reload would go there.
  if (!hasCamera) {
    const hash = new Hash().addTo(map);
    map.on("remove", () => hash.remove());
  }
  // North stays up: the box that is fetched, and the labels, rely on it.
  map.touchZoomRotate.disableRotation();
  map.keyboard.disableRotation();
  map.addControl(new ScaleControl(), "bottom-right");
  map.addControl(new NavigationControl({ showCompass: false }), "bottom-right");

  const look = () => {
    const corners = map.getBounds().toArray() as Pair[];
    const [[west, south], [east, north]] = corners.map((at) => picture.projection.metres(at));
    const metresPerPixel = (east - west) / container.clientWidth;
    picture.camera.value = { box: [west, south, east, north], metresPerPixel };
  };
  look();
  // A bookmark may be of another world, and nothing on a black screen leads back.
  const box = picture.camera.peek()?.box;
  if (box && !overlap(box, boxOf(picture.world.bounds))) {
    map.fitBounds(bounds, { padding: PADDING_PX, animate: false });
    look();
  }
  map.on("move", look);
  listenToPointer(map, picture);
  followSelection(map, picture);
  drawShapes(map, picture.shapes);
  const stopSteering = picture.destination.subscribe((to) => {
    const zoom = Math.max(map.getZoom(), FOUND_ZOOM);
    if (to?.length === 4) map.fitBounds(to, { padding: 4 * PADDING_PX, animate: false });
    else if (to) map.jumpTo({ center: [unwrapped(picture.world, to[0]), to[1]], zoom });
  });
  map.on("remove", stopSteering);
  animate(map, picture);
  return map;
}

function listenToPointer(map: MapLibreMap, picture: Picture) {
  const metres = (at: LngLat) => picture.projection.metres(at.toArray());
  const entityAt = (at: LngLat) => {
    const reachM = REACH_PX * (picture.camera.value?.metresPerPixel ?? 0);
    return picture.reckoning.value?.nearest(metres(at), reachM, performance.now()) ?? null;
  };
  map.on("click", ({ lngLat }) => {
    if (picture.tool.value) picture.tool.value.pick(metres(lngLat));
    else picture.selection.id.value = entityAt(lngLat);
  });
  // Two corners in quick succession are not a wish to zoom.
  const hasTool = computed(() => picture.tool.value !== null);
  map.on(
    "remove",
    hasTool.subscribe((has) => map.doubleClickZoom[has ? "disable" : "enable"]()),
  );
  map.on("mousemove", ({ lngLat }) => {
    picture.names.pointedAt.value = map.isMoving() ? null : entityAt(lngLat);
  });
  map.on("mouseout", () => {
    picture.names.pointedAt.value = null;
  });
}

/**
 * MapLibre shows nothing past 180° unless it repeats the globe. It then wraps the camera's
 * longitude, which is undone here so that the camera stays by the copy that has the labels.
 */
function acrossTheDateLine(world: World): Partial<MapOptions> {
  const clamp = (value: number, min: number, max: number) => Math.min(Math.max(value, min), max);
  return {
    renderWorldCopies: true,
    transformConstrain: ({ lng, lat }, zoom) => ({
      center: new LngLat(unwrapped(world, lng), clamp(lat, -LATITUDE_MAX, LATITUDE_MAX)),
      zoom: clamp(zoom, 0, ZOOM_MAX),
    }),
  };
}

/** Removing a map takes its camera out of the address, where the next one is to find it. */
export function closeMap(map: MapLibreMap) {
  const address = location.href;
  map.remove();
  history.replaceState(null, "", address);
}

function animate(map: MapLibreMap, picture: Picture) {
  // Antialiasing would smooth the edges of what is drawn. It is off because it adds work to every
  // frame, and some displays draw in software. Neither the gain nor the cost was measured. Turn it
  // on if every display has a graphics card. No journal entry discusses it.
  const overlay = new MapLibreOverlay({ deviceProps: { webgl: { antialias: false } } });
  map.addControl(overlay);
  const moving = entityLayers(picture);
  // Shapes are under it, and must show through.
  const opacity = computed(() => (picture.shapes.all.value.length > 0 ? 0.4 : 1));
  const density = computed(
    () =>
      picture.density.value &&
      densityLayer(picture.world, picture.density.value).clone({ opacity: opacity.value }),
  );
  const outlines = outlineLayer(picture.world);
  const held = computed(() => holdLayers(picture.world, picture.holds.value));
  const trails = computed(() =>
    picture.playhead
      ? trailLayer(picture.projection, picture.trails.value, picture.selection.id.value)
      : [],
  );
  let shown: Layer[] = [];
  const stop = everyFrame((nowMs) => {
    const layers = [density.value ?? [], outlines, trails.value, moving(nowMs), held.value].flat();
    // Setting them draws them, and density stands still for a second at a time.
    if (layers.some((layer, n) => layer !== shown[n])) overlay.setProps({ layers });
    shown = layers;
  });
  map.on("remove", stop);
}
