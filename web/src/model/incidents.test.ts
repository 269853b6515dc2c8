import { expect, test } from "vitest";
import type { RegionStatus, Status } from "../gateway/types";
import { conditions, holds } from "./condition";
import { incidents } from "./incidents";

const POLICE = { server: 0, agency: "police" };
const FIRE = { server: 1, agency: "fire" };

function status(changes: Partial<RegionStatus>[], more: Partial<Status> = {}): Status {
  const well = {
    health: "ok" as const,
    tick: 0,
    lag_ms: 0,
    leader: POLICE,
    leader_changes: 0,
    entities: 5,
    held_borders: [],
  };
  const regions = [0, 1].map((region) => ({
    region,
    throttled: [],
    voting: 4,
    closed: [],
    ...well,
    ...changes[region],
  }));
  return {
    tick_due: 40,
    unix_ms: 0,
    clock: null,
    regions,
    unreachable: [],
    behind_with: [],
    evidence: [],
    ...more,
  };
}

const told = (before: Status | null, now: Status) => incidents(before, now).map(({ text }) => text);
const heldTo = (to: number) => ({ held_borders: [{ to, held: 3, open: 1, severed: false }] });

test("a region is live only if the status, the view and the gateway all are", () => {
  expect(conditions(status([]), true, [1])).toEqual(["ok", "behind"]);
  expect(conditions(status([{ health: "no_quorum" }]), true, [])).toEqual(["no_quorum", "ok"]);
  expect(conditions(status([]), false, [])).toEqual(["silent", "silent"]);
});

test("a border's two directions are one hold", () => {
  expect(holds(status([heldTo(1), heldTo(0)]))).toEqual([
    { between: [0, 1], waiting: 8, severed: false },
  ]);
});

test("a death, a new leader and a lie are each told once", () => {
  const evidence = [{ region: 0, offence: "equivocation", culprits: [POLICE], seen_tick: 30 }];
  const taken = { leader: FIRE, leader_changes: 1 };
  const after = status([taken, taken], { unreachable: [POLICE], evidence });
  expect(told(status([]), after)).toEqual([
    "server 0 (police) stopped answering",
    "server 1 (fire) took the lead in regions 0, 1",
    "server 0 (police) caught lying: equivocation",
  ]);
  expect(told(after, after)).toEqual([]);
});

test("a lead that goes round by plan is not told", () => {
  expect(told(status([]), status([{ leader: FIRE }]))).toEqual([]);
});

test("a held border is not called open because its region has gone silent", () => {
  const held = status([heldTo(1)]);
  expect(told(null, held)).toEqual(["crossings are being held"]);
  expect(told(held, status([{ health: "unreachable" }]))).toEqual(["region 0: unreachable"]);
  expect(told(held, status([]))).toEqual(["every border is open again"]);
});

test("a throttle is told once, with its quota and how to raise it, and so is its end", () => {
  const met = { throttled: [{ agency: "fire", quota: "records_max", advice: "Raise it so." }] };
  const throttled = status([met, met]);
  expect(told(null, throttled)).toEqual(["fire has met records_max in regions 0, 1. Raise it so."]);
  expect(told(throttled, status([met]))).toEqual([]);
  expect(told(throttled, status([]))).toEqual(["fire no longer meets records_max"]);
});

test("a fork that names nobody is laid to its group", () => {
  const evidence = [{ region: 1, offence: "fork", culprits: [], seen_tick: 30 }];
  expect(told(null, status([], { evidence }))).toEqual([
    "the group of region 1 caught lying: fork",
  ]);
});

test("a wrong clock at the gateway is told when it begins and when it ends", () => {
  const off = (seconds: number) => status([], { clock_warning: `the clock is ${seconds} s off` });
  expect(told(status([]), off(30))).toEqual(["at the gateway, the clock is 30 s off"]);
  expect(told(off(30), off(31))).toEqual([]);
  expect(told(off(31), status([]))).toEqual(["the gateway no longer finds its clock wrong"]);
});

test("a closure and an opening are told, and silence is no opening", () => {
  const closed = status([{}, { closed: ["person", "vehicle"] }]);
  expect(told(null, closed)).toEqual(["region 1: closed to people and vehicles"]);
  expect(told(closed, closed)).toEqual([]);
  expect(told(closed, status([]))).toEqual(["region 1: open again"]);
  expect(told(closed, status([{}, { health: "unreachable" }]))).toEqual(["region 1: unreachable"]);
});

test("servers are not blamed when the gateway reaches none", () => {
  const unheard = { health: "unreachable" as const, voting: 0 };
  const cutOff = status([unheard, unheard], { unreachable: [POLICE] });
  expect(told(status([]), cutOff)[0]).toBe("server 0 (police) cannot be reached from the gateway");
});

test("what was so before the page looked is not dated to when it did", () => {
  const closed = status([{}, { closed: ["person"] }]);
  const dated = (before: Status | null, isAfterGap = false) =>
    incidents(before, closed, isAfterGap).map((it) => it.dated);
  expect([dated(null), dated(status([]), true), dated(status([]))].flat()).toEqual([
    "already",
    "by",
    "at",
  ]);
});

test("a gateway that is behind blames itself, and no server or region", () => {
  const behind = status([{ health: "unknown" }], { behind_with: [POLICE] });
  expect(told(status([]), behind)).toEqual(["the gateway is behind the servers"]);
  expect(told(behind, status([]))).toEqual(["the gateway has caught up"]);
  expect(conditions(behind, true, [1])).toEqual(["unknown", "unknown"]);
});
