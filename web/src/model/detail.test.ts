import { expect, test } from "vitest";
import type { Status, World } from "../gateway/types";
import { leastCellM } from "./detail";

/** The least cell for a screen of so many regions, in a row of regions of 1 km. */
function cellFor(shown: number, regions: number, entities: number): number {
  const corner = (x_m: number, y_m: number) => ({ x_m, y_m });
  const all = Array.from({ length: regions }, (_, region) => ({
    region,
    entities,
    bounds: {
      south_west: corner(1000 * region, 0),
      north_east: corner(1000 * region + 1000, 1000),
    },
  }));
  const both = { regions: all } as unknown;
  return leastCellM(both as World, both as Status, [1, 1, 1000 * shown - 1, 999]);
}

test("a large world's density has no cells that its regions do not certify", () => {
  expect(cellFor(100, 4096, 10_000)).toBe(62.5);
  expect(cellFor(30, 4096, 10_000)).toBe(62.5);
});

test("a small world, or a screen with few entities, may have any", () => {
  expect(cellFor(30, 64, 10_000)).toBe(1);
  expect(cellFor(20, 4096, 10_000)).toBe(1);
});
