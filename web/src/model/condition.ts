/** What a controller is told about the regions and borders. Nothing is called live on old word. */

import type {
  RegionStatus,
  Status,
  StatusChanges,
  Throttle,
  Totals,
  World,
} from "../gateway/types";

/** `silent`: the gateway itself is not answering. `behind`: it answers, but without this region. */
export type Condition = RegionStatus["health"] | "behind" | "loading" | "silent";

export const CONDITION_WORDS: Record<Condition, string> = {
  ok: "live",
  lagging: "lagging",
  no_quorum: "no quorum",
  unreachable: "unreachable",
  unknown: "the gateway is behind",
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
  isReplay = false,
): Condition[] {
  return status.regions.map(({ region, health }) => {
    if (!inContact) return "silent";
    // A replay that has yet to read a region's closure can still show its entities.
    if (health !== "ok" && !(isReplay && health === "unknown")) return health;
    if (loading.includes(region)) return "loading";
    if (!unheard.includes(region)) return "ok";
    return status.behind_with.length > 0 ? "unknown" : "behind";
  });
}

/** Whether the status says nothing of the region's closure, borders or replicas. */
export function isUnheard({ health }: RegionStatus): boolean {
  return health === "unreachable" || health === "unknown";
}

/** Whether a region goes on with fewer than all its replicas voting, and so can bear fewer faults. */
export function isAtRisk(world: World, { regions, behind_with }: Status, region: number): boolean {
  const [{ health, voting }, { group }] = [regions[region], world.regions[region]];
  const unread = behind_with.filter(({ server }) => group.some((it) => it.server === server));
  return health === "ok" && voting + unread.length < group.length;
}

/** Both directions of a border at once. */
export interface Hold {
  between: [number, number];
  waiting: number;
  severed: boolean;
}

/** The regions that it leaves out are as they were, but for their lags, which are not known. */
export function changed(before: Status, told: StatusChanges): Status {
  const regions = before.regions.map((it) => (it.lag_ms === null ? it : { ...it, lag_ms: null }));
  for (const region of told.regions) regions[region.region] = region;
  return { ...told.status, totals: told.totals, regions };
}

/** Regions count at their own ticks, and leave out those frozen at a border, so the sum is rough. */
export function totals({ totals, regions }: Status): Totals {
  if (totals) return totals;
  const counts = regions.flatMap(({ entities, held_borders }) => [
    entities ?? 0,
    ...held_borders.map(({ open }) => open),
  ]);
  const entities = counts.reduce((sum, n) => sum + n, 0);
  return { entities, worst_lag_ms: Math.max(...regions.map(({ lag_ms }) => lag_ms ?? 0)) };
}

/** A status, with what was last heard of the closures of which it says nothing. */
export function withLastWord(now: Status, before: Status): Status {
  const regions = now.regions.map((it) =>
    isUnheard(it) ? { ...it, closed: before.regions[it.region].closed } : it,
  );
  return { ...now, regions };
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
