/** How figures and names are written. */

import type { Clock, Entity, Kind, Server, World } from "../gateway/types";
import { type Pair, wrapped } from "./geometry";

export const figure = new Intl.NumberFormat("en").format;
export const roughly = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
}).format;

export function count(n: number, one: string, many = `${one}s`): string {
  return `${figure(n)} ${n === 1 ? one : many}`;
}

export function lag(ms: number): string {
  return ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
}

export function serverName({ server, agency }: Server): string {
  return `server ${server} (${agency})`;
}

export function regionNames(regions: number[]): string {
  if (regions.length > 6) return count(regions.length, "region");
  return `${regions.length === 1 ? "region" : "regions"} ${regions.join(", ")}`;
}

/** A tick as the time since the exercise began, such as `T+26:30:00`. */
export function exerciseTime(world: World, tick: number): string {
  const seconds = Math.floor(tick / world.tick_hz);
  const parts = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  return `T+${parts.map((part) => `${part}`.padStart(2, "0")).join(":")}`;
}

/** The first tick at or after a time such as `1:30:00` or `T+01:30:00.250`. */
export function tickOf(world: World, time: string): number | null {
  const parts = /^(?:T\+)?(\d+):([0-5]?\d):([0-5]?\d(?:\.\d+)?)$/i.exec(time.trim());
  if (!parts) return null;
  const seconds = parts.slice(1).reduce((sum, part) => 60 * sum + Number(part), 0);
  return Math.ceil((Math.round(1000 * seconds) * world.tick_hz) / 1000);
}

/** The time of day, where the viewer is. */
export function wallTime(unixMs: number): string {
  return new Date(unixMs).toLocaleTimeString("en-GB");
}

/** It completes "the world is". */
export function clockState({ phase, speed }: Clock): string {
  if (phase === "running") return speed === 1 ? "running" : `running at ${speed}×`;
  return phase === "interrupted" ? "interrupted by an outage" : phase.replace("_", " ");
}

export function capitalised(text: string): string {
  return text[0].toUpperCase() + text.slice(1);
}

export function nameOf({ name, kind, id }: Pick<Entity, "name" | "kind" | "id">): string {
  return name ?? `${capitalised(kind)} ${id}`;
}

/** Latitude first, as it is read out, and to about a metre. */
export function position([lon, lat]: Pair): string {
  return `${lat.toFixed(5)}, ${wrapped(lon).toFixed(5)}`;
}

export const KIND_PLURALS: Record<Kind, string> = {
  person: "people",
  vehicle: "vehicles",
  aircraft: "aircraft",
  fire: "fire",
};

/** It completes "the region is". */
export function closure(kinds: Kind[]): string {
  const names = new Intl.ListFormat("en-GB").format(kinds.map((kind) => KIND_PLURALS[kind]));
  return kinds.length > 0 ? `closed to ${names}` : "open again";
}
