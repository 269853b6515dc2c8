/** The names that are written beside entities. A view has none, so they are asked for apart. */

import { effect, signal } from "@preact/signals";
import { getJson, poll } from "../gateway/http";
import { type Entity, type EntityFeatures, type Found, PRIORITIES } from "../gateway/types";
import { atShown, type Playhead } from "./playhead";

const EVERY_MS = 2000;
/** The gateway's sample gives each agency's entities of each kind an equal share of this. */
const SAMPLE = 600;
/** So many of one agency and kind are a crowd, whose names would say nothing. */
const CROWD = 40;
/** How long the pointer rests on an entity before its name is asked for. */
const DWELL_MS = 200;

export class Names {
  readonly areWanted = signal(true);
  /** Those in view that deserve a name, the most important first. */
  readonly notable = signal<Entity[]>([]);
  readonly pointedAt = signal<number | null>(null);
  readonly hovered = signal<Entity | null>(null);

  /** `filter` gives the query for the entities that are drawn, if any are. */
  follow(filter: () => string | null, playhead: Playhead | null): () => void {
    const ask = async () => {
      const query = this.areWanted.peek() && filter();
      const path = `v1/entities.geojson?${query}&limit=${SAMPLE}${atShown(playhead)}`;
      return query ? (await getJson<EntityFeatures>(path)).features : [];
    };
    const take = (features: EntityFeatures["features"]) => {
      this.notable.value = notable(features.map(({ properties }) => properties));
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
export function notable(sample: Entity[]): Entity[] {
  const named = sample.filter(
    ({ name, state }) => name && !["aboard", "set_aside"].includes(state),
  );
  const classOf = ({ agency, kind }: Entity) => `${kind} ${agency}`;
  const heads = new Map<string, number>();
  for (const entity of named) heads.set(classOf(entity), (heads.get(classOf(entity)) ?? 0) + 1);
  const peers = (entity: Entity) => heads.get(classOf(entity)) ?? 0;
  const raised = ({ priority = "normal" }: Entity) => PRIORITIES.indexOf(priority) - 1;
  return named
    .filter((entity) => raised(entity) > 0 || (raised(entity) === 0 && peers(entity) < CROWD))
    .sort((a, b) => raised(b) - raised(a) || peers(a) - peers(b) || a.id - b.id);
}
