import { expect, test } from "vitest";
import type { Entity, Found } from "../gateway/types";
import { isTheirUnit, loanSteps } from "./rights";

test("a unit is known by its id, or by its name however that is typed", () => {
  const person = { name: "Ann", expires_unix_ms: 0, unit_names: ["O'HILL 7"], unit_ids: [3] };
  const has = (id: number, name?: string) => isTheirUnit({ agency: "fire", person }, { id, name });
  expect([has(3), has(4, "O’Hill 7")]).toEqual([true, true]);
  expect([has(4), has(4, "O'Hill 70")]).toEqual([false, false]);
  expect(isTheirUnit({ agency: "fire" }, { id: 4 })).toBe(true);
});

test("each side of a loan is offered its own steps, and a third agency none", () => {
  const steps = (loan: Partial<Entity>) => {
    const found = { entity: { agency: "fire", ...loan }, commander: loan.lent_to ?? "fire" };
    return ["fire", "police", "city"].map((agency) => loanSteps({ agency }, found as Found).join());
  };
  expect(steps({})).toEqual(["offer", "", ""]);
  expect(steps({ offered_to: "police" })).toEqual(["withdraw", "accept,decline", ""]);
  expect(steps({ lent_to: "police" })).toEqual(["recall", "return", ""]);
});
