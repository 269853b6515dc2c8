/** Where a viewer is in a recording. The gateway keeps none of this, so each page has its own. */

import { signal } from "@preact/signals";
import type { Gap, Recording, World } from "../gateway/types";

/** The gateway goes on from a viewer's last tick if the next is no further, and else loads anew. */
const STEP_TICKS_MAX = 200;

/** A tick to ask for. Two cues with the same `take` have no jump between them. */
export interface Cue {
  tick: number;
  take: number;
  /** Exercise seconds in a second; 0 while it stands still. */
  speed: number;
}

export class Playhead {
  /** The tick that is wanted. It may have a fraction. */
  readonly tick;
  readonly speed = signal(1);
  readonly isPlaying = signal(false);
  /** What is on the screen, which follows as soon as the gateway has answered. */
  readonly shown;
  /** It changes once a jump or a stop is on the screen. */
  readonly scene = signal(0);

  private take = 0;
  /** When it last gave a cue, unless it has jumped or stood since. */
  private cuedMs: number | null = null;

  constructor(
    private readonly world: Pick<World, "tick_hz" | "regions">,
    readonly recording: Recording,
  ) {
    this.tick = signal(recording.first_tick);
    this.shown = signal<Cue>({ tick: recording.first_tick, take: 0, speed: 0 });
  }

  seek(tick: number) {
    const { first_tick, last_tick } = this.recording;
    this.tick.value = Math.min(Math.max(tick, first_tick), last_tick);
    this.take++;
    this.cuedMs = null;
  }

  toggle() {
    if (!this.isPlaying.peek() && this.tick.peek() >= this.recording.last_tick) this.seek(0);
    this.isPlaying.value = !this.isPlaying.peek();
    this.cuedMs = null;
  }

  /** Moves on by the time since the last cue. If the gateway is slow, so is the play. */
  cue(nowMs: number): Cue {
    let pace = this.speed.peek();
    if (this.isPlaying.peek()) {
      const realTicks = ((nowMs - (this.cuedMs ?? nowMs)) / 1000) * this.world.tick_hz;
      const next = this.tick.peek() + Math.min(realTicks * pace, STEP_TICKS_MAX);
      pace = Math.min(pace, STEP_TICKS_MAX / realTicks);
      this.tick.value = Math.min(next, this.recording.last_tick);
      this.isPlaying.value = next < this.recording.last_tick;
      this.cuedMs = nowMs;
      const gap = this.gapAt(Math.floor(next));
      const recorded = this.world.regions.length - this.recording.unrecorded.length;
      if (gap?.regions.length === recorded) this.seek(gap.until);
    }
    const speed = this.isPlaying.peek() ? pace : 0;
    return { tick: Math.floor(this.tick.peek()), take: this.take, speed };
  }

  /** Notes that a cue is on the screen. Returns whether it goes on from the last with no jump. */
  show(cue: Cue): boolean {
    const before = this.shown.peek();
    this.shown.value = cue;
    if (cue.take !== before.take || (cue.speed === 0 && before.speed > 0)) this.scene.value++;
    return cue.take === before.take;
  }

  /** The last cue could not be shown, so the play goes no further than the screen. */
  hold() {
    if (this.shown.peek().take === this.take) this.tick.value = this.shown.peek().tick;
  }

  gapAt(tick: number): Gap | undefined {
    return this.recording.gaps.find(({ after, until }) => after < tick && tick < until);
  }
}

/** What to add to a query so that it is of the tick on the screen. A running world needs nothing. */
export function atShown(playhead: Playhead | null, separator = "&"): string {
  return playhead ? `${separator}at=${playhead.shown.peek().tick}` : "";
}
