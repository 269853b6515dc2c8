/** How many of one kind are in each shape, and how that has changed while the page has watched. */

import { computed, effect, signal } from "@preact/signals";
import { getShared, poll } from "../gateway/http";
import type { Counts, Kind } from "../gateway/types";
import { Freshness } from "./freshness";
import { atShown, type Playhead } from "./playhead";
import { type Shape, type Shapes, shapeKey } from "./shapes";

const EVERY_MS = 1000;
/** These two are exercise time. */
const KEPT_S = 600;
const TREND_S = 60;
/** The most shapes that the gateway counts at once. One agency may have more. */
const SHAPES_MAX = 4096;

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
    const take = ({ counts, leftOut }: { counts: Counts; leftOut: string[] }) => {
      this.byShape.value = tallied(this.byShape.peek(), counts, tickHz);
      this.problem.value =
        leftOut.length > 0 ? `Too many to count: the shapes of ${leftOut.join(", ")}.` : null;
      this.age.renew();
    };
    const fail = ({ message }: Error) => {
      this.problem.value = `They cannot be counted: ${message}`;
    };
    return effect(() => {
      const [kind] = [this.kind.value, jumps.value];
      [this.byShape.value, this.problem.value] = [new Map(), null];
      if (!kind || !hasAreas.value) return;
      const ask = async () => {
        const { counted, leftOut } = countable(shapes.all.peek());
        const isNarrowed = leftOut.length > 0 && counted.length > 0;
        const whose = isNarrowed ? `&shape_agency=${encodeURIComponent(counted.join())}` : "";
        const query = `by=shape&kind=${kind}&allow_stale=true${whose}${atShown(playhead)}`;
        return { counts: await getShared<Counts>(`v1/counts?${query}`), leftOut };
      };
      return poll({ everyMs: EVERY_MS, ask, take, fail });
    });
  }
}

/** The agencies whose shapes fit in one count. Those with the fewest go first, so none can crowd them out. */
export function countable(shapes: Pick<Shape, "agency">[]) {
  const sizes = new Map<string, number>();
  for (const { agency } of shapes) sizes.set(agency, (sizes.get(agency) ?? 0) + 1);
  const [counted, leftOut]: string[][] = [[], []];
  let total = 0;
  for (const [agency, size] of [...sizes].sort((a, b) => a[1] - b[1])) {
    total += size;
    (total <= SHAPES_MAX ? counted : leftOut).push(agency);
  }
  return { counted, leftOut };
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
