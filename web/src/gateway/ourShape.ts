/** One of our agency's shapes as it is now, for a drawing that must keep all but its outline. */

import { Refusal, request } from "./http";
import type { ShapeFeatures, World } from "./types";

/** Later than any tick, so that no geometry is sent. */
const ALL_KNOWN = 2 ** 32 - 1;

/** As the gateway makes a key of a name, in which `ß` is `ss`, and `ı` is not `i`. */
const folded = (name: string) =>
  name
    .toLowerCase()
    .replace(/[^ı]+/g, (part) => part.toUpperCase().toLowerCase())
    .replaceAll("ς", "σ")
    .replace(/[‘’]/g, "'")
    .normalize();

/** Keeps a number as it is written, since an id may have more digits than a float. */
function exactly(_: string, value: unknown, context?: { source?: string }): unknown {
  const { rawJSON } = JSON as { rawJSON?: (text: string) => unknown };
  return typeof value === "number" && context?.source && rawJSON ? rawJSON(context.source) : value;
}

/** As of `tick`. Its class is blank if it has none. It fails unless the gateway knows how the shape is now. */
export async function ourShape({ agency }: World, name: string) {
  const query = new URLSearchParams({ shape_agency: agency ?? "", known: `${ALL_KNOWN}` });
  const unread = (why: string) =>
    new Refusal("unavailable", `Nothing was drawn, since our shapes cannot be read: ${why}`);
  const text = await request(`v1/shapes.geojson?${query}`)
    .then((response) => response.text())
    .catch(({ message }: Error) => Promise.reject(unread(message)));
  const { features, stale }: ShapeFeatures = JSON.parse(text, exactly);
  if (stale.length > 0) throw unread("the region that keeps them is behind.");
  const old = features.find((it) => folded(it.properties.baton_name) === folded(name));
  const { tick }: { tick: number } = JSON.parse(text);
  if (!old) return { tick, old: null };
  // The gateway drops the other properties that it has added.
  const { properties } = old;
  return {
    tick,
    old: { name: properties.baton_name, class: properties.baton_class ?? "", properties },
  };
}
