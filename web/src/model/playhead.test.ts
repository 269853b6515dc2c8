import { expect, test } from "vitest";
import type { Region } from "../gateway/types";
import { Playhead } from "./playhead";

function playing(gapRegions: number[]) {
  const gaps = [{ after: 300, until: 800, regions: gapRegions }];
  const recording = { first_tick: 100, last_tick: 900, gaps, unrecorded: [2] };
  const playhead = new Playhead({ tick_hz: 20, regions: Array<Region>(3) }, recording);
  playhead.toggle();
  return playhead;
}

test("it plays at its speed, and takes no long step for a slow answer", () => {
  const playhead = playing([0]);
  playhead.speed.value = 5;
  const ticks = [7000, 7250, 8000, 60_000].map((ms) => playhead.cue(ms).tick);
  expect(ticks).toEqual([100, 125, 200, 400]);
});

test("it jumps a gap of every recorded region, stops at the end, and begins again", () => {
  const playhead = playing([0, 1]);
  const cues = [0, 10_000, 10_050, 11_000, 20_000].map((ms) => playhead.cue(ms));
  expect(cues.map(({ tick }) => tick)).toEqual([100, 300, 800, 800, 900]);
  expect(cues.map((cue) => playhead.show(cue))).toEqual([true, true, false, true, true]);
  expect([cues[4].speed, playhead.scene.value]).toEqual([0, 2]);
  playhead.toggle();
  expect(playhead.cue(30_000)).toMatchObject({ tick: 100, speed: 1 });
});

test("it gives the speed that it makes, and goes no further than what could be shown", () => {
  const recording = { first_tick: 0, last_tick: 9000, gaps: [], unrecorded: [] };
  const head = new Playhead({ tick_hz: 20, regions: [] }, recording);
  head.speed.value = 30;
  head.toggle();
  head.show(head.cue(0));
  expect(head.cue(1000)).toMatchObject({ tick: 200, speed: 10 });
  head.hold();
  expect(head.tick.value).toBe(0);
});
