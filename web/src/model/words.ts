/** How figures and names are written. */

import type { Entity, Server, World } from "../gateway/types";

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

/** The time of day at which a tick is due. */
export function timeOf(world: World, tick: number): string {
  return new Date(world.start_unix_ms + (tick * 1000) / world.tick_hz).toLocaleTimeString("en-GB");
}

/** Its attributes, if they are a short plain text. */
export function entityName({ attributes }: Entity): string | null {
  const bytes = Uint8Array.from(attributes.match(/../g) ?? [], (hex) => Number.parseInt(hex, 16));
  const text = new TextDecoder().decode(bytes);
  return /^[^\p{C}\uFFFD]{1,60}$/u.test(text) ? text : null;
}
