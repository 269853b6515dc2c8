import { expect, test } from "vitest";
import { countable, type Tally, tallied, trend } from "./tallies";

function after(...answers: [seconds: number, count: number, stale?: boolean][]): Tally {
  let tallies = new Map<string, Tally>();
  for (const [seconds, count, stale = false] of answers) {
    const counts = [{ shape: "North", shape_agency: "police", count, stale }];
    tallies = tallied(tallies, { tick: 20 * seconds, counts }, 20);
  }
  return [...tallies.values()][0];
}

test("a trend is of the last minute, or says how much less", () => {
  expect(trend(after([0, 900]))).toBeNull();
  expect(trend(after([0, 900], [10, 880]))).toEqual({ seconds: 10, count: -20 });
  expect(trend(after([0, 900], [30, 800], [60, 750], [90, 740]))).toEqual({
    seconds: 60,
    count: -60,
  });
});

test("a count that lacks a region makes no trend, then or later", () => {
  expect(trend(after([0, 900], [5, 890], [10, 400, true]))).toBeNull();
  expect(trend(after([0, 0, true], [1, 900], [2, 900]))).toEqual({ seconds: 1, count: 0 });
});

test("neither a pause nor a long watch adds readings without end", () => {
  expect(after([5, 1], [5, 1], [5, 1]).readings).toHaveLength(1);
  expect(after([0, 1], [300, 2], [700, 3]).readings.map(({ count }) => count)).toEqual([2, 3]);
});

test("an agency with thousands of shapes does not take away the others' counts", () => {
  const of = (agency: string, length: number) => Array.from({ length }, () => ({ agency }));
  expect(countable([...of("roads", 4015), ...of("police", 81)]).leftOut).toEqual([]);
  expect(countable([...of("roads", 4015), ...of("police", 81), ...of("fire", 1)])).toEqual({
    counted: ["fire", "police"],
    leftOut: ["roads"],
  });
});
