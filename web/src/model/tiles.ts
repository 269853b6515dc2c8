/**
 * The legs that the entities round the screen are on. The gateway sends only their changes, and each
 * view is worked out from them in the gateway's own whole millimetres.
 */

import type { Area, Changes, Head, Legs, Part } from "../gateway/changes";
import { isSetAside, STALE, type View } from "../gateway/view";
import { Rows } from "./rows";

/** At (x, y) until the tick `since`, and then moving until the tick `until`. */
export interface Held {
  id: number;
  state: number;
  x: number;
  y: number;
  vx: number;
  vy: number;
  since: number;
  until: number;
  /** One more than its place in `KINDS`. */
  kind: number;
  agency: number;
  commander: number;
  /** Its place in `PRIORITIES`. */
  priority: number;
  hops: number;
  name: string;
}

type Tile = Map<number, Held>;
/** An entity that is on the screen, the part that has it, and its place. */
type Copy = { held: Held; part: Part; x: number; y: number };

export class Tiles {
  /** What the gateway must be told of them. */
  known = "";
  /** The entities of the last view. */
  shown: Held[] = [];
  private byRegion = new Map<number, Tile>();

  constructor(private readonly tickHz: number) {}

  /** `changes` must be the answer to `known`. If this throws, the next answer is whole. */
  apply({ head, parts }: Changes): View {
    const [before, copies] = [this.byRegion, [] as Copy[]];
    [this.known, this.byRegion] = ["", new Map()];
    for (const part of parts) {
      const tile = part.form === "changes" ? before.get(part.region) : new Map();
      if (!tile) throw new Error("the gateway has sent changes to a tile that the map lacks");
      this.change(tile, part);
      if (part.form !== "loose") this.byRegion.set(part.region, tile);
      this.sift(tile, part, head.box_mm, copies);
    }
    const newest = newestCopies(copies);
    [this.known, this.shown] = [head.known, newest.map(({ held }) => held)];
    return this.view(head, newest);
  }

  private change(tile: Tile, { tick, area, gone, moved, added, names }: Part) {
    const leg = (legs: Legs, row: number, x: number, y: number) => ({
      state: legs.state[row],
      x: x + legs.x[row],
      y: y + legs.y[row],
      vx: legs.vx[row],
      vy: legs.vy[row],
      since: tick + legs.since[row],
      until: tick + legs.until[row],
    });
    for (const id of gone) tile.delete(id);
    moved.id.forEach((id, row) => {
      const held = tile.get(id);
      if (!held) throw new Error("the gateway has moved an entity that the map lacks");
      const since = tick + moved.since[row];
      Object.assign(held, leg(moved, row, this.xAt(held, since), this.yAt(held, since)));
    });
    added.id.forEach((id, row) => {
      const { state, x, y, vx, vy, since, until } = leg(added, row, area[0], area[1]);
      const [kind, agency, commander] = [added.kind[row], added.agency[row], added.commander[row]];
      const [priority, hops, name] = [added.priority[row], added.hops[row], names[row]];
      const held = {
        id,
        state,
        x,
        y,
        vx,
        vy,
        since,
        until,
        kind,
        agency,
        commander,
        priority,
        hops,
        name,
      };
      // Those that are set aside may share an id.
      tile.set(isSetAside(state) ? -1 - row : id, held);
    });
  }

  private along(from: number, speed: number, { since, until }: Held, tick: number): number {
    const ticks = Math.max(Math.min(tick, until) - since, 0);
    return from + Math.trunc((speed * ticks) / this.tickHz);
  }

  private xAt(held: Held, tick: number): number {
    return this.along(held.x, held.vx, held, tick);
  }

  private yAt(held: Held, tick: number): number {
    return this.along(held.y, held.vy, held, tick);
  }

  /** Lists those that are in the box, and drops those whose legs can meet the tile's area no more. */
  private sift(tile: Tile, part: Part, box: Area, copies: Copy[]) {
    const { tick, area } = part;
    for (const held of tile.values()) {
      const x = this.xAt(held, tick);
      const y = this.yAt(held, tick);
      if (meets(box, x, y, x, y)) copies.push({ held, part, x, y });
      if (meets(area, x, y, x, y)) continue;
      // The gateway counts on this, and will say no more of it.
      const last = Math.max(tick, held.until);
      if (!meets(area, x, y, this.xAt(held, last), this.yAt(held, last))) tile.delete(held.id);
    }
  }

  private view(head: Head, copies: Copy[]): View {
    const { length } = copies;
    const floats = () => new Float32Array(length);
    const view = {
      tick: head.tick,
      dueUnixMs: head.due_unix_ms,
      speed: head.speed,
      leftS: head.left_s,
      // The sample may have grown since it was taken.
      matched: head.sample_of === null ? length : Math.max(head.sample_of, length + 1),
      staleRegions: Uint16Array.from(head.stale),
      loadingRegions: Uint16Array.from(head.loading),
      id: new Float64Array(length),
      x: floats(),
      y: floats(),
      vx: floats(),
      vy: floats(),
      agency: new Uint16Array(length),
      region: new Uint16Array(length),
      kind: new Uint8Array(length),
      state: new Uint8Array(length),
    };
    let [last, isStale] = [null as Part | null, false];
    for (let row = 0; row < length; row++) {
      const { held, part, x, y } = copies[row];
      const { region, tick } = part;
      if (part !== last) [last, isStale] = [part, tick < head.tick || head.stale.includes(region)];
      const moves = !isStale && held.since <= tick && tick < held.until;
      view.id[row] = held.id;
      view.x[row] = x / 1000;
      view.y[row] = y / 1000;
      view.vx[row] = moves ? held.vx / 1000 : 0;
      view.vy[row] = moves ? held.vy / 1000 : 0;
      view.agency[row] = held.commander;
      view.region[row] = region;
      view.kind[row] = held.kind;
      view.state[row] = held.state + (isStale ? STALE : 0);
    }
    return view;
  }
}

/** Whether the box between two corners meets the area. */
function meets(area: Area, x0: number, y0: number, x1: number, y1: number): boolean {
  return (
    Math.min(x0, x1) < area[2] &&
    area[0] <= Math.max(x0, x1) &&
    Math.min(y0, y1) < area[3] &&
    area[1] <= Math.max(y0, y1)
  );
}

/** A stale region may still have an entity that has moved on. Those that are set aside come last. */
function newestCopies(copies: Copy[]): Copy[] {
  const ids = new Float64Array(copies.length);
  for (let row = 0; row < ids.length; row++) {
    const { id, state } = copies[row].held;
    ids[row] = isSetAside(state) ? -1 : id;
  }
  const [rows, spare] = [new Rows(ids), new Set<number>()];
  for (let row = 0; row < ids.length; row++) {
    const first = rows.of(ids[row]) ?? row;
    if (first === row && ids[row] >= 0) continue;
    spare.add(row);
    if (ids[row] >= 0 && copies[row].held.hops > copies[first].held.hops)
      copies[first] = copies[row];
  }
  if (spare.size === 0) return copies;
  const setAside = copies.filter((_, row) => ids[row] < 0);
  return copies.filter((_, row) => !spare.has(row)).concat(setAside);
}
