import { expect, test } from "vitest";
import { Rows } from "./rows";

test.each([0, 1, 2, 5000])("each of %i ids is found, and no other", (length) => {
  // As ids are made: a birth region above a serial number.
  const ids = Float64Array.from({ length }, (_, n) => (n % 7) * 2 ** 32 + Math.floor(n / 7));
  const rows = new Rows(ids);
  expect(Array.from(ids, (id) => rows.of(id))).toEqual([...ids.keys()]);
  expect([-1, 9 * 2 ** 32, 2 ** 31].map((id) => rows.of(id))).toEqual([
    undefined,
    undefined,
    undefined,
  ]);
});
