/** The entity that was chosen, and what the gateway says of it. */

import { effect, type ReadonlySignal, signal } from "@preact/signals";
import { getJson, type Poll, poll } from "../gateway/http";
import type { Entity, Found } from "../gateway/types";
import { atShown, type Playhead } from "./playhead";

/** Finding an entity costs its region a snapshot, so it is done seldom unless the view shows news. */
const FOUND_EVERY_MS = 5000;
export const HANDOFFS_SHOWN = 5;

export class Selection {
  readonly id = signal<number | null>(null);
  /** Whether the camera keeps it in the middle. */
  readonly isFollowed = signal(false);

  readonly found = signal<Found | null>(null);
  readonly problem = signal<string | null>(null);
  /** Why `found` may lack handoffs that the servers have: they are awaited, or cannot be read. */
  readonly handoffsProblem = signal<string | null>(null);
  /** Null while they are not known. */
  readonly riders = signal<Entity[] | null>(null);

  private readonly refreshes = signal(0);

  constructor(private readonly playhead: Playhead | null) {}

  refresh() {
    this.refreshes.value++;
  }

  /** Keeps up to date until the returned function is called, and asks at once if `sighting` changes. */
  follow(sighting: ReadonlySignal<string>): () => void {
    const stops = [
      this.id.subscribe(() => {
        this.found.value = this.problem.value = this.riders.value = null;
        this.isFollowed.value = false;
      }),
      effect(() => {
        const [id] = [this.id.value, sighting.value, this.refreshes.value];
        return id === null ? undefined : this.poll(id);
      }),
    ];
    return () => {
      for (const stop of stops) stop();
    };
  }

  /** The entity is asked for by itself, since its handoffs also need the regions that it has left. */
  private poll(id: number) {
    const find = (handoffs: number) =>
      getJson<Found>(`v1/entities/${id}?handoffs=${handoffs}${atShown(this.playhead)}`);
    let stopHandoffs: (() => void) | undefined;
    const take = (found: Found) => {
      const before = this.found.peek();
      const isKnown = before?.entity.hops === found.entity.hops;
      this.found.value = isKnown ? { ...found, handoffs: before.handoffs } : found;
      this.problem.value = null;
      if (!isKnown) this.handoffsProblem.value = found.entity.hops > 0 ? "Looking for them…" : null;
      if (this.handoffsProblem.peek()) stopHandoffs ??= poll(handoffs);
      this.findRiders(found.entity);
    };
    const handoffs: Poll<Found> = {
      everyMs: FOUND_EVERY_MS,
      ask: () => find(HANDOFFS_SHOWN),
      take: (found) => {
        this.found.value = found;
        this.handoffsProblem.value = null;
        stopHandoffs?.();
        stopHandoffs = undefined;
      },
      fail: (error) => {
        this.handoffsProblem.value = `They cannot be read now: ${error.message}`;
      },
    };
    const fail = (error: Error) => {
      this.problem.value = error.message;
    };
    const stop = poll({ everyMs: FOUND_EVERY_MS, ask: () => find(0), take, fail });
    return () => {
      stop();
      stopHandoffs?.();
    };
  }

  /** Riders have their vehicle's place, so a snapshot of that spot at that tick has them all. */
  private async findRiders({ id, kind, region, tick, x_m, y_m }: Entity) {
    if (kind !== "vehicle" && kind !== "aircraft") return;
    const spot = [x_m - 1, y_m - 1, x_m + 1, y_m + 1];
    const near = await getJson<{ entities: Entity[] }>(
      `v1/snapshot?region=${region}&bbox_m=${spot}&kind=person&tick=${tick}`,
    ).catch(() => null);
    if (this.id.peek() !== id) return;
    this.riders.value = near?.entities.filter(({ vehicle }) => vehicle === id) ?? null;
  }
}
