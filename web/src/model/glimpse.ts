/** What can still be learnt of an entity that a find cannot give. */

import { getJson, Refusal } from "../gateway/http";
import type { Entity, EntityFeatures, Found } from "../gateway/types";
import type { Reckoning } from "./reckoning";

/** How far it may have gone from where a view had it. */
const REACH_M = 50;

/** Whether the gateway says that there is no such entity, as against that it cannot tell. */
export function isAbsence(error: Error | null): boolean {
  return error instanceof Refusal && (error.code === "not_found" || error.code === "retired");
}

/** A find waits for regions that are down. A listing does not, and gives their entities as they last were. */
export async function lastListed(
  id: number,
  reckoning: Reckoning | null,
  at: string,
): Promise<Entity | null> {
  const row = reckoning?.rowOf(id);
  if (!reckoning || row === undefined) return null;
  const [x, y] = [reckoning.view.x[row], reckoning.view.y[row]];
  const box = [x - REACH_M, y - REACH_M, x + REACH_M, y + REACH_M];
  const { features } = await getJson<EntityFeatures>(
    `v1/entities.geojson?bbox_m=${box}&region=${reckoning.view.region[row]}${at}`,
  );
  return features.find(({ properties }) => properties.id === id)?.properties ?? null;
}

/** In a replay, the entity just before the tick that retired it. */
export async function justBefore(id: number, tick: number): Promise<Entity> {
  return (await getJson<Found>(`v1/entities/${id}?handoffs=0&at=${tick - 1}`)).entity;
}
