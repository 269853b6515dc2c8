import { expect, test, vi } from "vitest";
import { meetRun, splitFragment } from "./token";

test("a link holds a token, a camera or both", () => {
  expect(splitFragment("#token=a+b/c=")).toEqual({ token: "a+b/c=", camera: "" });
  expect(splitFragment("#token=ab&15/-33.5/150")).toEqual({ token: "ab", camera: "15/-33.5/150" });
  expect(splitFragment("#pass=ab&15")).toEqual({ pass: "ab", camera: "15" });
  expect(splitFragment("#15/-33.5/150")).toBeNull();
  expect(splitFragment("#token=")).toBeNull();
});

test("a page keeps to the first run that it is told of", () => {
  vi.stubGlobal("sessionStorage", { getItem: () => "a secret" });
  expect(["ours", "an impostor's", "ours"].map(meetRun)).toEqual([true, false, true]);
});
