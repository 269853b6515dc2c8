/** What the user is looking for, and the entities that match it anywhere in the world. */

import { computed, effect, signal } from "@preact/signals";
import { getShared, poll } from "../gateway/http";
import type { EntityFeatures } from "../gateway/types";
import { atShown, type Playhead } from "./playhead";

const MATCHES_SHOWN = 12;
/** A search reads the whole world, so it waits for a pause in the typing, and is seldom repeated. */
const TYPING_MS = 250;
const EVERY_MS = 5000;

/** By the names of the gateway's parameters. */
const NOTHING = { search: "", type: "", tag: "", min_priority: "" };
export type Field = keyof typeof NOTHING;

export class Search {
  readonly fields = signal(NOTHING);
  readonly hidesOthers = signal(false);
  readonly matches = signal<EntityFeatures | null>(null);
  readonly problem = signal<string | null>(null);

  /** Empty if nothing is being looked for. */
  readonly query = computed(() => {
    const given = Object.entries(this.fields.value).filter(([, text]) => text.trim());
    return new URLSearchParams(given).toString();
  });
  /** The query, if the map is to draw only its matches. */
  readonly viewQuery = computed(() => (this.hidesOthers.value ? this.query.value : ""));

  /** Keeps `matches` up to date, until the returned function is called. */
  follow(playhead: Playhead | null): () => void {
    return effect(() => {
      const [query] = [this.query.value, playhead?.scene.value];
      this.matches.value = this.problem.value = null;
      if (!query) return;
      let stop: (() => void) | undefined;
      const timer = setTimeout(() => {
        stop = this.poll(query, playhead);
      }, TYPING_MS);
      return () => {
        clearTimeout(timer);
        stop?.();
      };
    });
  }

  private poll(query: string, playhead: Playhead | null) {
    return poll({
      everyMs: EVERY_MS,
      ask: () =>
        getShared<EntityFeatures>(
          `v1/entities.geojson?${query}&limit=${MATCHES_SHOWN}${atShown(playhead)}`,
        ),
      take: (matches) => {
        [this.matches.value, this.problem.value] = [matches, null];
      },
      fail: ({ message }) => {
        [this.matches.value, this.problem.value] = [null, message];
      },
    });
  }
}
