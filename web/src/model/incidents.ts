/** The log: what changed from one status to the next. */

import type { RegionStatus, Server, Status } from "../gateway/types";
import { CONDITION_WORDS, holds, isUnheard, throttles } from "./condition";
import { clockState, closure, count, regionNames, serverName } from "./words";

export interface Incident {
  /** Null if the gateway does not know the time. */
  tick: number | null;
  unixMs: number;
  /** `already`: it was so when the page first looked. `by`: it happened while the page could not see. */
  dated: "at" | "by" | "already";
  tone: "good" | "plain" | "held" | "bad" | "lie";
  text: string;
}

type Finding = [Incident["tone"], string];

/** The page has lost its gateway, or found it again. `last` is the newest status that it has. */
export function contact(last: Status, isAnswered: boolean): Incident {
  const [tone, text]: Finding = isAnswered
    ? ["good", "the gateway answers again"]
    : ["bad", "the gateway stopped answering"];
  return { tick: last.clock && last.tick_due, unixMs: last.unix_ms, dated: "at", tone, text };
}

/** With no status before, all that is wrong is news. `isAfterGap` if the page has missed some since. */
export function incidents(before: Status | null, now: Status, isAfterGap = false): Incident[] {
  const wasBlind = isAfterGap || before?.behind_with.length;
  const dated = !before ? "already" : wasBlind ? "by" : "at";
  const findings = [
    phase,
    behind,
    servers,
    leaders,
    regions,
    closures,
    borders,
    quotas,
    lies,
    clock,
  ].flatMap((of) => of(before, now));
  return findings.map(([tone, text]) => ({
    tick: now.clock && now.tick_due,
    unixMs: now.unix_ms,
    dated,
    tone,
    text,
  }));
}

function phase(before: Status | null, { clock }: Status): Finding[] {
  if (!before?.clock || !clock || clockState(before.clock) === clockState(clock)) return [];
  return [[clock.phase === "interrupted" ? "bad" : "plain", `the world is ${clockState(clock)}`]];
}

function behind(before: Status | null, now: Status): Finding[] {
  const [was, is] = [Boolean(before?.behind_with.length), now.behind_with.length > 0];
  if (was === is) return [];
  return [
    is ? ["held", "the gateway is behind the servers"] : ["good", "the gateway has caught up"],
  ];
}

function servers(before: Status | null, now: Status): Finding[] {
  const [was, is] = [before?.unreachable ?? [], now.unreachable];
  const tell = (these: Server[], notIn: Server[], tone: Finding[0], what: string): Finding[] => {
    const changed = these.filter(({ server }) => !notIn.some((other) => other.server === server));
    const who = changed.length > 2 ? [count(changed.length, "server")] : changed.map(serverName);
    return who.map((name) => [tone, `${name} ${what}`]);
  };
  // Then the fault is as likely to be the gateway's own.
  const isCutOff = now.regions.every(({ health, voting }) => health === "unreachable" && !voting);
  const silent = isCutOff ? "cannot be reached from the gateway" : "stopped answering";
  return [...tell(is, was, "bad", silent), ...tell(was, is, "good", "came back")];
}

function leaders(before: Status | null, now: Status): Finding[] {
  const taken = regionsBy(now, ({ region, leader, leader_changes }) => {
    const was = before?.regions[region];
    // While a crowd crosses, the lead goes round by plan, and that counts as no change.
    const isLost = was?.leader && was.leader_changes !== leader_changes;
    return leader && isLost && leader.server !== was.leader?.server ? serverName(leader) : null;
  });
  return taken.map(([leader, which]) => [
    "plain",
    `${leader} took the lead in ${regionNames(which)}`,
  ]);
}

function regions(before: Status | null, now: Status): Finding[] {
  const changed = regionsBy(now, ({ region, health }) => {
    const was = before?.regions[region].health ?? "ok";
    // That the gateway was behind is told once, and is no news of the region.
    return health === "unknown" || health === (was === "unknown" ? "ok" : was) ? null : health;
  });
  return changed.map(([health, which]) => [
    health === "ok" ? "good" : "bad",
    `${regionNames(which)}: ${CONDITION_WORDS[health]}`,
  ]);
}

function closures(before: Status | null, now: Status): Finding[] {
  const changed = regionsBy(now, (it) => {
    const { region, closed } = it;
    // A region that cannot be reached reports no closure, which does not make it open.
    const isNews = `${closed}` !== `${before?.regions[region].closed ?? []}`;
    return isNews && !isUnheard(it) ? closure(closed) : null;
  });
  return changed.map(([state, which]) => ["plain", `${regionNames(which)}: ${state}`]);
}

function borders(before: Status | null, now: Status): Finding[] {
  const [was, is] = [before ? holds(before).length : 0, holds(now).length];
  if (was === 0 && is > 0) return [["held", "crossings are being held"]];
  // A region that cannot be reached reports no borders, which does not make them open.
  const allHeard = !now.regions.some(isUnheard);
  return was > 0 && is === 0 && allHeard ? [["good", "every border is open again"]] : [];
}

function quotas(before: Status | null, now: Status): Finding[] {
  const [was, is] = [throttles(before ?? { ...now, regions: [] }), throttles(now)];
  const only = (these: typeof is, notIn: typeof is) =>
    [...these].filter(([key]) => !notIn.has(key)).map(([, throttle]) => throttle);
  const begun = only(is, was).map(
    ({ agency, quota, regions, advice }): Finding => [
      "held",
      `${agency} has met ${quota} in ${regionNames(regions)}. ${advice}`,
    ],
  );
  const ended = only(was, is).map(
    ({ agency, quota }): Finding => ["good", `${agency} no longer meets ${quota}`],
  );
  return [...begun, ...ended];
}

function lies(before: Status | null, now: Status): Finding[] {
  const charges = (status: Status | null) =>
    (status?.evidence ?? []).map(({ region, culprits, offence }) => {
      // A fork across two rounds is proven, and names nobody.
      const who = culprits.map(serverName).join(", ") || `the group of region ${region}`;
      return `${who} caught lying: ${offence}`;
    });
  const known = new Set(charges(before));
  return [...new Set(charges(now))].filter((text) => !known.has(text)).map((text) => ["lie", text]);
}

/** The figure in the warning wavers, so only its coming and going is news. */
function clock(before: Status | null, now: Status): Finding[] {
  const [was, is] = [before?.clock_warning, now.clock_warning];
  if (is && !was) return [["held", `at the gateway, ${is}`]];
  return was && !is ? [["plain", "the gateway no longer finds its clock wrong"]] : [];
}

function regionsBy<K>(status: Status, keyOf: (region: RegionStatus) => K | null): [K, number[]][] {
  const groups = new Map<K, number[]>();
  for (const region of status.regions) {
    const key = keyOf(region);
    if (key !== null) groups.set(key, [...(groups.get(key) ?? []), region.region]);
  }
  return [...groups];
}
