/**
 * How roads, water, land and their names are drawn, from a backdrop or from vector tiles.
 *
 * A feature goes by its `class` or `kind`, and failing that by the name of its layer. That covers
 * the words of Protomaps, OpenMapTiles and Shortbread, and leaves nothing out of a home-made file.
 */

import type { ExpressionSpecification, LayerSpecification } from "maplibre-gl";

/** A source, or one layer of it. */
interface Theme {
  source: string;
  "source-layer"?: string;
}

interface Look {
  classes: string[];
  colour: string;
}

/** From the bottom up. */
const AREAS = {
  forest: { classes: ["forest", "wood", "national_park", "nature_reserve"], colour: "#0f1f1c" },
  town: { classes: ["town"], colour: "#151f2a" },
  park: { classes: ["park", "grass", "pitch", "golf_course"], colour: "#152b27" },
  water: { classes: ["water"], colour: "#0f2a42" },
  building: { classes: ["building"], colour: "#1e2b3a" },
};
const LINES = {
  boundary: { classes: ["boundary", "path", "track", "rail"], colour: "#1f2b38", metres: 2 },
  river: { classes: ["river"], colour: "#11304b", metres: 26 },
  stream: { classes: ["stream"], colour: "#11304b", metres: 5 },
  road: { classes: ["road"], colour: "#28374a", metres: 7 },
  highway: {
    classes: ["highway", "motorway", "trunk", "major_road"],
    colour: "#3b4f68",
    metres: 15,
  },
};

const WATER = /water|ocean|river|lake/i;
const BUILDING = /building/i;
/** Such layers have a name for every shop. */
const DETAIL = /^pois?$|building|transport$/i;
const DETAIL_ZOOM = 16;

const is = (theme: Theme, words: RegExp) => words.test(theme["source-layer"] ?? "");

export function featureLayers(themes: Theme[]): LayerSpecification[] {
  const height = (theme: Theme) =>
    theme["source-layer"] ? Number(is(theme, WATER) || is(theme, BUILDING)) : 2;
  // Protomaps' `earth` is all the land, which would hide where the world ends.
  const drawn = themes.filter((it) => !is(it, /^earth$/)).sort((a, b) => height(a) - height(b));
  return [areas, lines, lineNames, placeNames].flatMap((draw, pass) =>
    drawn.map((theme, n) => draw(`features-${pass}-${n}`, theme)),
  );
}

const shaped = (shape: string): ExpressionSpecification => ["in", shape, ["geometry-type"]];

function byClass<T extends Look>(
  table: Record<string, T>,
  usual: T,
  value: (look: T, height: number) => string | number,
): ExpressionSpecification {
  const looks = Object.values(table);
  const given = ["to-string", ["coalesce", ["get", "class"], ["get", "kind"]]];
  const cases = looks.flatMap((look, n) => [look.classes, value(look, n)]);
  return ["match", given, ...cases, value(usual, looks.indexOf(usual))] as ExpressionSpecification;
}

function areas(id: string, theme: Theme): LayerSpecification {
  const usual = is(theme, WATER) ? AREAS.water : is(theme, BUILDING) ? AREAS.building : AREAS.town;
  return {
    id,
    type: "fill",
    ...theme,
    filter: shaped("Polygon"),
    layout: { "fill-sort-key": byClass(AREAS, usual, (_, height) => height) },
    paint: { "fill-color": byClass(AREAS, usual, ({ colour }) => colour) },
  };
}

function lines(id: string, theme: Theme): LayerSpecification {
  const usual = is(theme, WATER)
    ? LINES.stream
    : is(theme, /boundar/i)
      ? LINES.boundary
      : LINES.road;
  // At zoom 16 a pixel is about a metre.
  const far = byClass(LINES, usual, ({ metres }) => Math.max(metres / 16, 0.7));
  const near = byClass(LINES, usual, ({ metres }) => metres * 16);
  return {
    id,
    type: "line",
    ...theme,
    filter: shaped("LineString"),
    layout: {
      "line-cap": "round",
      "line-join": "round",
      "line-sort-key": byClass(LINES, usual, (_, height) => height),
    },
    paint: {
      "line-color": byClass(LINES, usual, ({ colour }) => colour),
      "line-width": ["interpolate", ["exponential", 2], ["zoom"], 12, far, 20, near],
    },
  };
}

/** The style has no address for glyphs, so MapLibre draws them from the page's own font. */
const LETTERING = {
  "text-field": ["to-string", ["get", "name"]] as ExpressionSpecification,
  "text-font": ["Inter Variable"],
};
const HALO = { "text-halo-color": "#080c11", "text-halo-width": 1.5 };

function lineNames(id: string, theme: Theme): LayerSpecification {
  return {
    id,
    type: "symbol",
    ...theme,
    filter: shaped("LineString"),
    layout: { ...LETTERING, "symbol-placement": "line", "symbol-spacing": 400, "text-size": 12 },
    paint: { ...HALO, "text-color": "#8fa1b5" },
  };
}

function placeNames(id: string, theme: Theme): LayerSpecification {
  return {
    id,
    type: "symbol",
    ...theme,
    minzoom: is(theme, DETAIL) ? DETAIL_ZOOM : 0,
    // A backdrop's points are named by `Labels`, over the entities.
    filter: theme["source-layer"] ? ["!", shaped("LineString")] : shaped("Polygon"),
    layout: { ...LETTERING, "text-size": is(theme, DETAIL) ? 11 : 14 },
    paint: { ...HALO, "text-color": "#b4c5d8" },
  };
}
