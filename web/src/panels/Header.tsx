/** The line across the top: how the world is, in words and figures that read from across a room. */

import icon from "../icon.svg";
import { isAtRisk, throttles, totals } from "../model/condition";
import type { Picture } from "../model/picture";
import type { Playhead } from "../model/playhead";
import {
  capitalised,
  clockState,
  count,
  exerciseTime,
  figure,
  lag,
  regionNames,
  roughly,
  wallTime,
} from "../model/words";

export function Header({ picture }: { picture: Picture }) {
  const { world } = picture;
  const { regions, unreachable, behind_with, tick_due, unix_ms, clock } = picture.status.value;
  const tick = picture.playhead?.shown.value.tick ?? tick_due;
  const live = picture.conditions.value.filter((condition) => condition === "ok").length;
  const held = picture.holds.value.length;
  const { entities, worst_lag_ms } = totals(picture.status.value);
  const allHeard = regions.every(({ entities }) => entities !== null);
  const isRough =
    picture.playhead &&
    (oldWord(picture) || regions.some((it) => it.tick !== null && it.tick < tick_due));
  const about = isRough ? "≈ " : "";
  const isBehind = behind_with.length > 0;
  const isUnsure = picture.conditions.value.includes("unknown");
  const answering = world.servers.length - unreachable.length;
  const [tone, headline] = summary(picture, regions.length - live);
  const stat = (name: string, value: string, warning: string | false = false) => (
    <div class={picture.inContact.value ? warning || "" : "unknown"}>
      <dt>{name}</dt>
      <dd>{picture.inContact.value ? value : "?"}</dd>
    </div>
  );
  return (
    <header>
      <img src={icon} alt="" />
      <div class="title">
        <h1>{world.name}</h1>
        <p>
          {world.person ? <bdi class="person">{world.person.name}</bdi> : "Baton"} ·{" "}
          {picture.playhead ? "a recording" : `${world.agency}’s gateway`} · world{" "}
          {world.id.slice(0, 8)}
        </p>
      </div>
      <output class={`headline ${tone}`}>{headline}</output>
      <dl>
        {stat("entities", `${allHeard ? about : "≥ "}${roughly(entities)}`)}
        {!picture.playhead && (
          <>
            {stat(
              "regions live",
              `${isUnsure ? "?" : live} / ${regions.length}`,
              !isUnsure && live < regions.length && "bad",
            )}
            {stat(
              "servers up",
              `${isBehind ? "?" : answering} / ${world.servers.length}`,
              unreachable.length > 0 && "bad",
            )}
            {stat("borders held", figure(held), held > 0 && "held")}
            {stat(
              "worst lag",
              allHeard ? lag(worst_lag_ms ?? 0) : "?",
              !isUnsure && live < regions.length && "bad",
            )}
          </>
        )}
        {!clock
          ? stat("tick ?", "?")
          : stat(
              `${unix_ms ? `${wallTime(unix_ms)} · ` : ""}tick ${figure(tick)}`,
              exerciseTime(world, tick),
            )}
      </dl>
    </header>
  );
}

function summary(picture: Picture, stale: number): [string, string] {
  const held = picture.holds.value.length;
  if (picture.playhead) return replaySummary(picture, picture.playhead);
  if (!picture.inContact.value) return ["bad", "No contact with the gateway"];
  const status = picture.status.value;
  const { clock, regions } = status;
  const unknown = picture.conditions.value.filter(
    (it) => it === "unknown" || it === "loading",
  ).length;
  if (status.behind_with.length > 0 && stale === unknown)
    return ["held", "This gateway is behind the servers"];
  if (clock && clock.phase !== "running") {
    const tone = stale > 0 || clock.phase === "interrupted" ? "bad" : "held";
    const trouble = stale > 0 ? `, ${count(stale, "region")} not ready` : "";
    return [tone, capitalised(clockState(clock)) + trouble];
  }
  const loading = picture.conditions.value.filter((condition) => condition === "loading").length;
  if (stale > 0 && stale === loading) return ["held", `Loading ${count(loading, "region")}`];
  if (stale > 0) return ["bad", `${count(stale, "region")} stale`];
  const all = [...throttles(picture.status.value).values()];
  const own = all.find(({ agency }) => agency === picture.world.agency);
  if (own) return ["held", `${own.agency} is over a quota in ${regionNames(own.regions)}`];
  if (held > 0) return ["held", `${count(held, "border")} held`];
  const closed = regions.filter(({ closed }) => closed.length > 0).map(({ region }) => region);
  const atRisk = regions.filter(({ region }) => isAtRisk(picture.world, status, region)).length;
  const notes = [
    ...(closed.length > 0 ? [`${regionNames(closed)} closed`] : []),
    ...(atRisk > 0 ? [`${count(atRisk, "region")} at risk`] : []),
  ];
  const pace = clock && clock.speed !== 1 ? `, at ${clock.speed}×` : "";
  if (notes.length > 0) return ["held", capitalised(notes.join(" · ")) + pace];
  return ["good", `All regions live${pace}`];
}

/** A status that is this far behind a replay that plays, in wall time, is called old. */
const OLD_STATUS_S = 2;

/** A replay of a large world takes a while to read its closures, and has none of the tick just after a jump. */
function oldWord({ world, status, statusTake, playhead }: Picture): string {
  const { regions, tick_due } = status.value;
  const unread = regions.filter(({ health }) => health === "unknown").length;
  if (unread > 0) return ` · closures of ${count(unread, "region")} not known yet`;
  if (!playhead) return "";
  const { tick, take, speed } = playhead.shown.value;
  const isOld = take !== statusTake.value || tick - tick_due > OLD_STATUS_S * speed * world.tick_hz;
  return isOld ? ` · closures as of ${exerciseTime(world, tick_due)}` : "";
}

function replaySummary(picture: Picture, playhead: Playhead): [string, string] {
  const { world, inContact } = picture;
  if (!inContact.value) return ["bad", "Replay: waiting for the gateway"];
  const { tick, speed } = playhead.shown.value;
  const gap = playhead.gapAt(tick);
  if (!gap)
    return [
      "held",
      (speed > 0 ? `Replay at ${Number(speed.toPrecision(2))}×` : "Replay, paused") +
        oldWord(picture),
    ];
  const [from, to] = [gap.after, gap.until].map((end) => exerciseTime(world, end));
  // Gaps that overlap are listed as one, so some of its regions may have this tick.
  const lacking = gap.regions.filter((region) => picture.conditions.value[region] !== "ok");
  const where = lacking.length > 0 ? ` in ${regionNames(lacking)}` : "";
  return ["bad", `Replay: a gap${where}, between ${from} and ${to}`];
}
