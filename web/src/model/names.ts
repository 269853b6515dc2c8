/** The names that are written beside entities. */

import { effect, signal } from "@preact/signals";
import { getJson, poll } from "../gateway/http";
import { type Entity, type Found, KINDS, PRIORITIES } from "../gateway/types";
import { State } from "../gateway/view";
import { atShown, type Playhead } from "./playhead";
import type { Held } from "./tiles";

const EVERY_MS = 1000;
/** So many of one agency and kind are a crowd, whose names would say nothing. */
const CROWD = 40;
/** How long the pointer rests on an entity before its name is asked for. */
const DWELL_MS = 200;

export type Named = Pick<Entity, "id" | "kind" | "name" | "priority">;

export class Names {
  readonly areWanted = signal(true);
  /** Those in view that deserve a name, the most important first. */
  readonly notable = signal<Named[]>([]);
  readonly pointedAt = signal<number | null>(null);
  readonly hovered = signal<Entity | null>(null);

  /** `drawn` gives the entities that are drawn. */
  follow(drawn: () => Held[], playhead: Playhead | null): () => void {
    const ask = async () => (this.areWanted.peek() ? notable(drawn()) : []);
    const take = (named: Named[]) => {
      this.notable.value = named;
    };
    const stopPolling = poll({ everyMs: EVERY_MS, ask, take });
    const stopHovering = effect(() => this.lookUp(this.pointedAt.value, playhead));
    return () => {
      stopPolling();
      stopHovering();
    };
  }

  private lookUp(id: number | null, playhead: Playhead | null) {
    this.hovered.value = null;
    if (id === null) return;
    const timer = setTimeout(async () => {
      const path = `v1/entities/${id}?handoffs=0${atShown(playhead)}`;
      const found = await getJson<Found>(path).catch(() => null);
      if (found && this.pointedAt.peek() === id) this.hovered.value = found.entity;
    }, DWELL_MS);
    return () => clearTimeout(timer);
  }
}

/** Those with a name that have a raised priority, or are not one of a crowd. */
export function notable(all: Held[]): Named[] {
  const named = all.filter(
    ({ name, state }) => name && state !== State.aboard && state !== State.setAside,
  );
  const classOf = ({ agency, kind }: Held) => agency * (KINDS.length + 1) + kind;
  const heads = new Map<number, number>();
  for (const entity of named) heads.set(classOf(entity), (heads.get(classOf(entity)) ?? 0) + 1);
  const peers = (entity: Held) => heads.get(classOf(entity)) ?? 0;
  const raised = ({ priority }: Held) => priority - PRIORITIES.indexOf("normal");
  return named
    .filter((entity) => raised(entity) > 0 || (raised(entity) === 0 && peers(entity) < CROWD))
    .sort((a, b) => raised(b) - raised(a) || peers(a) - peers(b) || a.id - b.id)
    .map(({ id, kind, name, priority }) => ({
      id,
      kind: KINDS[kind - 1],
      name,
      priority: PRIORITIES[priority],
    }));
}
