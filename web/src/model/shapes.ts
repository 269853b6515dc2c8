/** The world's shapes: perimeters, zones and closed roads. */

import { effect, signal } from "@preact/signals";
import type { Position } from "geojson";
import polylabel from "polylabel";
import { getShared, poll } from "../gateway/http";
import type { ShapeFeatures, ShapeGeometry, World } from "../gateway/types";
import { type Box, type Pair, unwrapped } from "./geometry";
import { atShown, type Playhead } from "./playhead";
import { regionNames } from "./words";

const EVERY_MS = 1000;

export interface Shape {
  key: string;
  name: string;
  class: string | null;
  agency: string;
  /** When it took effect, which also tells it from others that had its name. */
  tick: number;
  properties: Record<string, unknown>;
  geometry: ShapeGeometry;
  isArea: boolean;
  /** These two are in degrees. */
  box: Box;
  labelAt: Pair;
}

interface Listed {
  shapes: Shape[];
  stale: ShapeFeatures["stale"];
}

export const shapeKey = (agency: string, name: string) => JSON.stringify([agency, name]);

export class Shapes {
  readonly all = signal<Shape[]>([]);
  /** Why they may not be as they are shown. */
  readonly problem = signal<string | null>(null);
  readonly chosen = signal<Shape["key"] | null>(null);
  /** The corners, in degrees, of a zone that is being drawn. */
  readonly sketch = signal<Pair[] | null>(null);

  constructor(private readonly world: World) {}

  /** Keeps them up to date, until the returned function is called. */
  follow(playhead: Playhead | null): () => void {
    const take = ({ shapes, stale }: Listed) => {
      const before = this.all.peek();
      const isSame = shapes.length === before.length && shapes.every((it, n) => it === before[n]);
      if (!isSame) this.all.value = shapes;
      const homes = regionNames(stale.map(({ region }) => region));
      this.problem.value =
        stale.length > 0 ? `Stale: shapes that are kept in ${homes} may be old or missing.` : null;
    };
    const fail = ({ message }: Error) => {
      // Those of another time must not stay on the screen.
      if (playhead) this.all.value = [];
      this.problem.value = `Shapes cannot be read: ${message}`;
    };
    return effect(() => {
      playhead?.scene.value;
      const ask = () => this.read(this.all.peek(), atShown(playhead));
      return poll({ everyMs: EVERY_MS, ask, take, fail });
    });
  }

  /** The gateway leaves out the geometry of all that is no newer than the newest that we hold. */
  private async read(held: Shape[], at: string): Promise<Listed> {
    const known = held.reduce((next, { tick }) => Math.max(next, tick + 1), 0);
    const { features, stale } = await getShared<ShapeFeatures>(
      `v1/shapes.geojson?known=${known}${at}`,
    );
    const byKey = new Map(held.map((shape) => [shape.key, shape]));
    const shapes: Shape[] = [];
    for (const { geometry, properties: given } of features) {
      const { baton_name: name, baton_agency: agency, ...rest } = given;
      const { baton_class, baton_tick: tick, ...properties } = rest;
      delete properties.baton_overrides;
      const key = shapeKey(agency, name);
      const kept = byKey.get(key);
      if (kept?.tick === tick) shapes.push(kept);
      else if (geometry) {
        const extent = measured(this.world, geometry);
        shapes.push({
          key,
          name,
          class: baton_class,
          agency,
          tick,
          properties,
          geometry,
          ...extent,
        });
      } else if (held.length > 0) return this.read([], at);
    }
    return { shapes, stale };
  }
}

function measured(world: World, { type, coordinates }: ShapeGeometry) {
  const isArea = type.endsWith("Polygon");
  const given = (type.startsWith("Multi") ? coordinates : [coordinates]) as unknown[];
  const parts = (given.map((part) => (isArea ? part : [part])) as Position[][][]).map((paths) =>
    paths.map((path) => path.map(([lon, lat]): Pair => [unwrapped(world, lon), lat])),
  );
  const spans = parts.map(([outer]) => boxAround(outer)).map(([w, s, e, n]) => e - w + n - s);
  const widest = spans.reduce((best, span, n) => (span > spans[best] ? n : best), 0);
  const [outer] = parts[widest];
  const [a, b] = [outer[(outer.length - 1) >> 1], outer[outer.length >> 1]];
  const [lon, lat] = isArea
    ? polylabel(parts[widest], spans[widest] / 100)
    : [(a[0] + b[0]) / 2, (a[1] + b[1]) / 2];
  return { isArea, box: boxAround(parts.flatMap(([path]) => path)), labelAt: [lon, lat] as Pair };
}

function boxAround(points: Pair[]): Box {
  return points.reduce<Box>(
    ([w, s, e, n], [x, y]) => [Math.min(w, x), Math.min(s, y), Math.max(e, x), Math.max(n, y)],
    [...points[0], ...points[0]],
  );
}
