import { expect, test } from "vitest";
import { decodeView } from "./view";

test("each column is read from where docs/gateway.md puts it", async () => {
  const buffer = await new Blob([
    "BTV2",
    Uint32Array.of(812, 2, 9),
    Float64Array.of(1_799_058_640_600),
    Uint32Array.of(1, 2),
    Float32Array.of(2.5, 60),
    Float64Array.of(7, 2 ** 47 + 1),
    Float32Array.of(1, 2, 3, 4, 5, 6, 7, 8),
    Uint16Array.of(10, 11, 20, 21, 21, 30, 31),
    Uint8Array.of(2, 4, 1, 131),
  ]).arrayBuffer();
  const { tick, matched, dueUnixMs, speed, leftS, ...columns } = decodeView(buffer);
  expect([tick, matched, dueUnixMs, speed, leftS]).toEqual([812, 9, 1_799_058_640_600, 2.5, 60]);
  expect(Object.fromEntries(Object.entries(columns).map(([name, it]) => [name, [...it]]))).toEqual({
    id: [7, 2 ** 47 + 1],
    x: [1, 2],
    y: [3, 4],
    vx: [5, 6],
    vy: [7, 8],
    agency: [10, 11],
    region: [20, 21],
    staleRegions: [21],
    loadingRegions: [30, 31],
    kind: [2, 4],
    state: [1, 131],
  });
  expect(() => decodeView(buffer.slice(0, -1))).toThrow(RangeError);
  expect(() => decodeView(buffer.slice(4))).toThrow("format");
});
