import { expect, test, vi } from "vitest";
import { Freshness } from "./freshness";

test("silence counts after three seconds, but the time for which the page was busy does not", () => {
  vi.useFakeTimers();
  const age = new Freshness();
  vi.advanceTimersByTime(2000);
  // However long the page is busy, only the timers that were set before it fire at its end.
  vi.runOnlyPendingTimers();
  expect(age.isFresh.value).toBe(true);
  age.renew();
  vi.advanceTimersByTime(2999);
  expect(age.isFresh.value).toBe(true);
  vi.advanceTimersByTime(1);
  expect(age.isFresh.value).toBe(false);
});
