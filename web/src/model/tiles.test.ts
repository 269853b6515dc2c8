import { expect, test } from "vitest";
import { decodeChanges, type Head } from "../gateway/changes";
import { STALE, State } from "../gateway/view";
import { Tiles } from "./tiles";

const [CHANGES, WHOLE, LOOSE] = [0, 1, 2];
const AREA = [1_000_000, 0, 2_000_000, 1_000_000];
const FAR_ID = 2 ** 47 + 1;

function varint(number: number): number[] {
  const rest = (n: number): number[] =>
    n < 128 ? [n] : [128 + (n % 128), ...rest(Math.floor(n / 128))];
  return rest(number < 0 ? -2 * number - 1 : 2 * number);
}

function table(rows: number[][]): number[] {
  const stepped = rows.map(([id, ...rest], row) => [id - (rows[row - 1]?.[0] ?? 0), ...rest]);
  const columns = (stepped[0] ?? []).flatMap((_, column) => stepped.map((row) => row[column]));
  return [rows.length, ...columns];
}

type Tables = { gone?: number[][]; moved?: number[][]; added?: number[][]; names?: string };

function part(start: number[], { gone = [], moved = [], added = [], names = "" }: Tables) {
  const numbers = [...start, ...AREA, ...[gone, moved, added].flatMap(table)];
  return [...numbers.flatMap(varint), ...new TextEncoder().encode(names)];
}

function answer(head: Partial<Head>, ...parts: number[][]): ArrayBuffer {
  const usual = { due_unix_ms: 5, speed: 2.5, left_s: 60, box_mm: AREA, sample_of: null };
  const line = JSON.stringify({ ...usual, stale: [], loading: [], known: "k", ...head });
  return Uint8Array.from([...new TextEncoder().encode(`${line}\n`), ...parts.flat()]).buffer;
}

/** A vehicle of agency 1 that agency 2 has borrowed, 10 m into the area and going east at 2 m/s. */
const car = (id: number, hops = 0, state: number = State.free, nameBytes = 0) => [
  ...[id, state, 10_000, 20_000, 2_000, 0, 0, 200],
  ...[2, 1, 2, 1, hops, nameBytes],
];

test("entities go on along their legs, and a new leg begins where the last had got to", () => {
  const tiles = new Tiles(20);
  const apply = (...given: Parameters<typeof answer>) =>
    tiles.apply(decodeChanges(answer(...given)));
  const added = [car(7), car(8), car(FAR_ID, 0, State.free, 4)];
  const first = apply({ tick: 100, loading: [30] }, part([1, 100, WHOLE], { added, names: "Büs" }));
  expect([first.tick, first.matched, first.dueUnixMs, first.speed, first.leftS]).toEqual([
    100, 3, 5, 2.5, 60,
  ]);
  const { id, x, y, vx, vy, agency, region, kind, state, loadingRegions } = first;
  expect([id, x, y, vx, vy, agency, region, kind, state].map((it) => it[2])).toEqual([
    FAR_ID,
    1010,
    20,
    2,
    0,
    2,
    1,
    2,
    1,
  ]);
  expect([tiles.shown[2].name, tiles.known, ...loadingRegions]).toEqual(["Büs", "k", 30]);

  const moved = [[7, State.free, 0, 0, 0, -1_000, -20, 5]];
  const second = apply({ tick: 140 }, part([1, 140, CHANGES], { gone: [[8]], moved }));
  expect([second.id, second.x, second.y, second.vy].map((it) => [...it])).toEqual([
    [7, FAR_ID],
    [1012, 1014],
    [19, 20],
    [-1, 0],
  ]);
  const third = apply({ tick: 400, sample_of: 9 }, part([1, 400, CHANGES], {}));
  expect([...third.x, ...third.vx, third.matched]).toEqual([1012, 1030, 0, 0, 9]);
});

test("an entity is drawn once, by its newest copy, and those that are set aside come last", () => {
  const aside = [car(7, 0, State.setAside), car(7, 0, State.setAside)];
  const parts = [
    part([0, 90, WHOLE], { added: [car(7, 3), car(8, 3)] }),
    part([0, 90, LOOSE], { added: aside }),
    part([1, 100, WHOLE], { added: [car(7, 4)] }),
  ];
  const view = new Tiles(20).apply(decodeChanges(answer({ tick: 100, stale: [0] }, ...parts)));
  expect([view.id, view.region, view.vx, view.state].map((it) => [...it])).toEqual([
    [7, 8, 7, 7],
    [1, 0, 0, 0],
    [2, 0, 0, 0],
    [1, 1 + STALE, 6 + STALE, 6 + STALE],
  ]);
});

test("after an answer that does not fit, or is cut short, the map asks for a whole one", () => {
  const tiles = new Tiles(20);
  const whole = answer({ tick: 1 }, part([1, 1, WHOLE], { added: [car(7)] }));
  tiles.apply(decodeChanges(whole));
  expect(() => decodeChanges(whole.slice(0, -1))).toThrow(RangeError);
  const stray = answer({ tick: 2 }, part([2, 2, CHANGES], {}));
  expect(() => tiles.apply(decodeChanges(stray))).toThrow("lacks");
  expect(tiles.known).toBe("");
});
