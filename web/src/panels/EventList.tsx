/** The rows of the event list that were played. A click goes to a row's time, and selects its entity. */

import type { Inject, World } from "../gateway/types";
import type { Picture } from "../model/picture";
import type { Playhead } from "../model/playhead";
import { exerciseTime, tickOf } from "../model/words";

export function playedAt(world: World, { exercise_time, planned }: Inject): number {
  return tickOf(world, exercise_time ?? planned ?? "") ?? 0;
}

export function EventList({
  picture,
  playhead,
  injects,
}: {
  picture: Picture;
  playhead: Playhead;
  injects: Inject[];
}) {
  const row = (inject: Inject, place: number) => {
    const { number, description, state, reason, entity } = inject;
    const tick = playedAt(picture.world, inject);
    const choose = () => {
      playhead.seek(tick);
      picture.selection.id.value = entity ?? null;
    };
    return (
      <li key={place} class={tick <= playhead.shown.value.tick ? "past" : "coming"}>
        <button type="button" disabled={tick < playhead.recording.first_tick} onClick={choose}>
          <time>{exerciseTime(picture.world, tick)}</time>
          <span>
            <b>{number}</b> <bdi>{description}</bdi>
            {state !== "applied" && state !== "note" && (
              <small class="bad"> ({[state, reason].filter(Boolean).join(": ")})</small>
            )}
          </span>
        </button>
      </li>
    );
  };
  return (
    <section class="injects">
      <h2>Event list</h2>
      {injects.length === 0 && (
        <p class="quiet">Start the gateway with --event-list to see the rows that were played.</p>
      )}
      <ol>{injects.map(row)}</ol>
    </section>
  );
}
