import { expect, test } from "vitest";
import type { Region } from "../gateway/types";
import { State, type View } from "../gateway/view";
import { EASE_MS, HORIZON_MS, Reckoning } from "./reckoning";

/** The world's clock is nowhere near the page's, which starts at zero. */
const EPOCH_MS = 1_800_000_000_000;

type Row = { id: number; x: number; vx: number; state?: number; kind?: number };

function viewAt(ms: number, ...rows: Row[]): View {
  const zeros = new Float32Array(rows.length);
  return {
    tick: ms / 50,
    dueUnixMs: EPOCH_MS + ms,
    speed: 1,
    leftS: 1e6,
    matched: rows.length,
    id: Float64Array.from(rows, ({ id }) => id),
    x: Float32Array.from(rows, ({ x }) => x),
    y: zeros,
    vx: Float32Array.from(rows, ({ vx }) => vx),
    vy: zeros,
    agency: Uint16Array.from(zeros),
    region: Uint16Array.from(zeros),
    staleRegions: new Uint16Array(),
    loadingRegions: new Uint16Array(),
    kind: Uint8Array.from(rows, ({ kind }) => kind ?? 1),
    state: Uint8Array.from(rows, ({ state }) => state ?? State.free),
  };
}

test("an entity goes on at its velocity, but only as far as the horizon", () => {
  const reckoning = new Reckoning(viewAt(0, { id: 7, x: 100, vx: 10 }), 0, regions);
  expect(reckoning.at(250).x(0)).toBeCloseTo(102.5);
  expect(reckoning.at(60_000).x(0)).toBeCloseTo(100 + (10 * HORIZON_MS) / 1000);
});

test("it keeps to the clock's speed, and stops where the clock does", () => {
  const after = (ms: number, clock: Partial<View>) =>
    new Reckoning({ ...viewAt(0, { id: 7, x: 100, vx: 10 }), ...clock }, 0, regions).at(ms).x(0);
  expect(after(250, { speed: 10 })).toBeCloseTo(125);
  expect(after(250, { speed: 10, leftS: 1 })).toBeCloseTo(110);
  expect(after(900, { speed: 0 })).toBe(100);
});

const corner = (x_m: number, y_m: number) => ({ x_m, y_m, lon: 0, lat: 0 });
const regions: Region[] = [0, 1].map((region) => ({
  region,
  bounds: { south_west: corner(1000 * region, 0), north_east: corner(1000 * region + 1000, 900) },
  group: [],
  steward: "fire",
}));

test("none is drawn inside a region that has yet to accept it", () => {
  const drawn = (x: number, vx: number, speed: number) => {
    const view = { ...viewAt(0, { id: 7, x, vx, kind: 2 }), speed };
    return new Reckoning(view, 0, regions).at(250).x(0);
  };
  expect(drawn(999, 20, 1)).toBeCloseTo(1000);
  expect([drawn(990, 20, 10), drawn(990, -20, 10)]).toEqual([1000, 940]);
});

test("one that slows before a border is not eased over it", () => {
  const first = new Reckoning(viewAt(0, { id: 7, x: 920, vx: 300 }), 0, regions);
  const second = new Reckoning(viewAt(250, { id: 7, x: 970, vx: 150 }), 250, regions, first);
  const drawn = [250, 350, 450, 550, 650].map((ms) => Math.round(second.at(ms).x(0)));
  expect(drawn).toEqual([995, 1000, 1000, 1000, 1000]);
});

test("one that has been accepted is eased on from the region that it has left", () => {
  const first = new Reckoning(viewAt(0, { id: 7, x: 990, vx: 20 }), 0, regions);
  const beyond = { ...viewAt(250, { id: 7, x: 1005, vx: 20 }), region: Uint16Array.of(1) };
  expect(new Reckoning(beyond, 250, regions, first).at(250).x(0)).toBeCloseTo(995);
});

test("one that is held is never drawn over the border", () => {
  const reckoning = new Reckoning(
    viewAt(0, { id: 7, x: 999, vx: 10, state: State.held }),
    0,
    regions,
  );
  expect(reckoning.at(500).x(0)).toBe(999);
});

test("a turn is eased into, whichever row the entity is in now", () => {
  const first = new Reckoning(viewAt(0, { id: 7, x: 100, vx: 10 }), 0, regions);
  const turned = viewAt(500, { id: 3, x: 0, vx: 0 }, { id: 7, x: 101, vx: -10 });
  const second = new Reckoning(turned, 500, regions, first);
  expect(second.at(500).x(1)).toBeCloseTo(first.at(500).x(0));
  expect(second.at(500 + EASE_MS).x(1)).toBeCloseTo(101 - (10 * EASE_MS) / 1000);
});

test("a real jump is not drawn as a journey", () => {
  const first = new Reckoning(viewAt(0, { id: 7, x: 100, vx: 10 }), 0, regions);
  const second = new Reckoning(viewAt(500, { id: 7, x: 900, vx: 10 }), 500, regions, first);
  expect(second.at(500).x(0)).toBe(900);
});

test("a view that was slow to arrive does not set time back", () => {
  const first = new Reckoning(viewAt(0, { id: 7, x: 100, vx: 10 }), 0, regions);
  const late = new Reckoning(viewAt(250, { id: 7, x: 102.5, vx: 10 }), 450, regions, first);
  expect(late.at(900).x(0)).toBeCloseTo(109, 0);
});

test("a click takes what is drawn there now, and an aircraft before the crowd below", () => {
  const rows = [
    { id: 1, x: 105, vx: 0 },
    { id: 2, x: 50, vx: 100, kind: 3 },
    { id: 3, x: 300, vx: 0, state: State.aboard },
  ];
  const reckoning = new Reckoning(viewAt(0, ...rows), 0, regions);
  expect(reckoning.nearest([105, 0], 20, 0)).toBe(1);
  expect(reckoning.nearest([105, 0], 20, 500)).toBe(2);
  expect(reckoning.nearest([300, 0], 20, 0)).toBeNull();
});

test("one that is set aside is not taken for the entity that has its id", () => {
  const rows = [
    { id: 7, x: 100, vx: 10 },
    { id: 7, x: 90, vx: 0, state: State.setAside },
  ];
  const reckoning = new Reckoning(
    viewAt(0, ...rows),
    0,
    regions,
    new Reckoning(viewAt(0, ...rows), 0, regions),
  );
  expect([reckoning.rowOf(7), reckoning.at(0).x(1)]).toEqual([0, 90]);
  expect(reckoning.nearest([90, 0], 5, 0)).toBeNull();
});
