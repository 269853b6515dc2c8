/** How many of one kind are in each shape, and how that has changed while the page has watched. */

import { computed, effect, signal } from "@preact/signals";
import { getJson, poll } from "../gateway/http";
import type { Counts, Kind } from "../gateway/types";
import { Freshness } from "./freshness";
import { atShown, type Playhead } from "./playhead";
import { type Shapes, shapeKey } from "./shapes";

const EVERY_MS = 1000;
/** These two are exercise time. */
const KEPT_S = 600;
const TREND_S = 60;

export interface Reading {
  seconds: number;
  count: number;
}

export interface Tally {
  count: number;
  isStale: boolean;
  /** Only exact counts, oldest first. */
  readings: Reading[];
}

export class Tallies {
  /** Counting makes the gateway follow every region under a shape. With null, nothing is counted. */
  readonly kind = signal<Kind | null>("person");
  readonly problem = signal<string | null>(null);
  private readonly byShape = signal(new Map<string, Tally>());
  private readonly age = new Freshness();

  of(key: string): Tally | undefined {
    const tally = this.byShape.value.get(key);
    return tally && (this.age.isFresh.value ? tally : { ...tally, isStale: true });
  }

  /** Keeps them up to date, until the returned function is called. */
  follow(shapes: Shapes, playhead: Playhead | null, tickHz: number): () => void {
    const hasAreas = computed(() => shapes.all.value.some(({ isArea }) => isArea));
    const jumps = computed(() => playhead?.shown.value.take);
    const take = (counts: Counts) => {
      this.byShape.value = tallied(this.byShape.peek(), counts, tickHz);
      this.problem.value = null;
      this.age.renew();
    };
    const fail = ({ message }: Error) => {
      this.problem.value = `They cannot be counted: ${message}`;
    };
    return effect(() => {
      const [kind] = [this.kind.value, jumps.value];
      [this.byShape.value, this.problem.value] = [new Map(), null];
      if (!kind || !hasAreas.value) return;
      const ask = () =>
        getJson<Counts>(`v1/counts?by=shape&kind=${kind}&allow_stale=true${atShown(playhead)}`);
      return poll({ everyMs: EVERY_MS, ask, take, fail });
    });
  }
}

export function tallied(before: Map<string, Tally>, { tick, counts }: Counts, tickHz: number) {
  const seconds = tick / tickHz;
  const isKept = (it: Reading) => seconds - KEPT_S <= it.seconds && it.seconds < seconds;
  return new Map(
    counts.map(({ shape, shape_agency, count, stale }): [string, Tally] => {
      const key = shapeKey(shape_agency, shape);
      const earlier = before.get(key)?.readings.filter(isKept) ?? [];
      const readings = stale ? earlier : [...earlier, { seconds, count }];
      return [key, { count, isStale: stale, readings }];
    }),
  );
}

/** The change over the last minute, or over as much of it as was watched. */
export function trend({ readings, isStale }: Tally): Reading | null {
  if (isStale || readings.length < 2) return null;
  const last = readings[readings.length - 1];
  const first =
    readings.findLast(({ seconds }) => seconds <= last.seconds - TREND_S) ?? readings[0];
  return { seconds: last.seconds - first.seconds, count: last.count - first.count };
}
