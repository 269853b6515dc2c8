import { expect, test } from "vitest";
import type { Entity } from "../gateway/types";
import { notable } from "./names";

const entity = (id: number, more: Partial<Entity> = {}) =>
  ({ id, name: `${id}`, kind: "vehicle", agency: "council", state: "free", ...more }) as Entity;

test("the few and the important are named, and a crowd is not", () => {
  const sample = [
    ...Array.from({ length: 100 }, (_, n) => entity(100 + n)),
    entity(1, { agency: "fire" }),
    entity(2, { priority: "high" }),
    entity(3, { priority: "critical" }),
    entity(4, { agency: "fire", name: null }),
    entity(5, { agency: "fire", priority: "low" }),
    entity(6, { kind: "person", state: "aboard" }),
  ];
  expect(notable(sample).map(({ id }) => id)).toEqual([3, 2, 1]);
});
