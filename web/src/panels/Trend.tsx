/** A shape's count, and how it has changed. */

import { type Tally, trend } from "../model/tallies";
import { figure } from "../model/words";

export function Count({ tally }: { tally?: Tally }) {
  if (!tally?.isStale) return <b class="count">{tally && figure(tally.count)}</b>;
  return (
    <b class="count bad" title="Stale: part of it is as last known">
      {figure(tally.count)}?
    </b>
  );
}

export function Trend({ tally }: { tally?: Tally }) {
  const change = tally && trend(tally);
  if (!change) return <span class="trend" />;
  const { readings } = tally;
  const counts = readings.map(({ count }) => count);
  // Or a few who come and go among thousands would look like an exodus.
  const margin = 1 + Math.max(...counts) / 50;
  const [least, most] = [Math.min(...counts) - margin, Math.max(...counts) + margin];
  const [from, to] = [readings[0].seconds, readings[readings.length - 1].seconds];
  const points = readings.map(({ seconds, count }) => [
    (seconds - from) / (to - from),
    (most - count) / (most - least),
  ]);
  const sign = change.count > 0 ? "+" : change.count < 0 ? "−" : "±";
  return (
    <span class="trend">
      <svg viewBox="0 0 1 1" preserveAspectRatio="none" aria-hidden="true">
        <polyline points={points.join(" ")} />
      </svg>
      {`${sign}${figure(Math.abs(change.count))} in ${Math.ceil(change.seconds)} s`}
    </span>
  );
}
