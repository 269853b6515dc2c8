/** What a controller is told about the regions and borders. Nothing is called live on old word. */

import type { RegionStatus, Status, Throttle, World } from "../gateway/types";

/** `silent`: the gateway itself is not answering. `behind`: it answers, but without this region. */
export type Condition = RegionStatus["health"] | "behind" | "loading" | "silent";

export const CONDITION_WORDS: Record<Condition, string> = {
  ok: "live",
  lagging: "lagging",
  no_quorum: "no quorum",
  unreachable: "unreachable",
  behind: "not heard from",
  loading: "not loaded yet",
  silent: "no contact",
};

/** By region. `unheard` are those that the newest view calls stale, and `loading` those that it lacks. */
export function conditions(
  status: Status,
  inContact: boolean,
  unheard: number[],
  loading: number[] = [],
): Condition[] {
  return status.regions.map(({ region, health }) => {
    if (!inContact) return "silent";
    if (health !== "ok") return health;
    if (loading.includes(region)) return "loading";
    return unheard.includes(region) ? "behind" : "ok";
  });
}

/** Whether a region goes on with fewer than all its replicas voting, and so can bear fewer faults. */
export function isAtRisk(world: World, { region, health, voting }: RegionStatus): boolean {
  return health === "ok" && voting < world.regions[region].group.length;
}

/** Both directions of a border at once. */
export interface Hold {
  between: [number, number];
  waiting: number;
  severed: boolean;
}

export function holds(status: Status): Hold[] {
  const found = new Map<string, Hold>();
  for (const { region, held_borders } of status.regions) {
    for (const { to, held, open, severed } of held_borders) {
      const between: Hold["between"] = [Math.min(region, to), Math.max(region, to)];
      const hold = found.get(`${between}`) ?? { between, waiting: 0, severed: false };
      hold.waiting += held + open;
      hold.severed ||= severed;
      found.set(`${between}`, hold);
    }
  }
  return [...found.values()];
}

/** Each quota that an agency has met, with all the regions where it has. */
export function throttles(status: Status): Map<string, Throttle & { regions: number[] }> {
  const found = new Map<string, Throttle & { regions: number[] }>();
  for (const { region, throttled } of status.regions) {
    for (const throttle of throttled) {
      const key = `${throttle.agency} ${throttle.quota}`;
      found.set(key, { ...throttle, regions: [...(found.get(key)?.regions ?? []), region] });
    }
  }
  return found;
}

export function liars(status: Status): Set<number> {
  return new Set(status.evidence.flatMap(({ culprits }) => culprits.map(({ server }) => server)));
}
