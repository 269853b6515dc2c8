/** The entity that was chosen, and what the gateway says of it. */

import { computed, effect, type ReadonlySignal, type Signal, signal } from "@preact/signals";
import { getJson, type Poll, poll } from "../gateway/http";
import type { Entity, Found, Status } from "../gateway/types";
import type { Box, Pair } from "./geometry";
import { isAbsence, justBefore, lastListed } from "./glimpse";
import { atShown, type Playhead } from "./playhead";
import type { Reckoning } from "./reckoning";

/** Finding an entity costs its region a snapshot, so it is done seldom unless the view shows news. */
const FOUND_EVERY_MS = 5000;
const FOUND_EVERY_MS_LEAST = 500;
export const HANDOFFS_SHOWN = 5;

/** What it needs of the rest of the page. */
interface Scene {
  playhead: Playhead | null;
  status: ReadonlySignal<Status>;
  reckoning: ReadonlySignal<Reckoning | null>;
  destination: Signal<Pair | Box | null>;
}

export class Selection {
  readonly id = signal<number | null>(null);
  /** Whether the camera keeps it in the middle. */
  readonly isFollowed = signal(false);

  readonly found = signal<Found | null>(null);
  readonly problem = signal<Error | null>(null);
  /** The entity as it was last seen by other means than a find. */
  readonly glimpse = signal<Entity | null>(null);
  /** Why `found` may lack handoffs that the servers have: they are awaited, or cannot be read. */
  readonly handoffsProblem = signal<string | null>(null);
  /** Null while they are not known. */
  readonly riders = signal<Entity[] | null>(null);

  private readonly refreshes = signal(0);
  /** It changes when what was found is of another entity, or of a time that a replay has jumped from. */
  private readonly subject = computed(
    () => `${this.id.value} ${this.scene.playhead?.shown.value.take}`,
  );
  /** It changes when the entity's owner or state does, or a replay jumps. */
  private readonly sighting = computed(() => {
    const [id, reckoning] = [this.id.value, this.scene.reckoning.value];
    if (id === null) return null;
    const row = reckoning?.rowOf(id) ?? -1;
    return `${id} ${reckoning?.view.region[row]} ${reckoning?.view.state[row]} ${this.scene.playhead?.scene.value} ${this.pace.value}`;
  });
  /** About how many seconds of the exercise pass in one, and at least 1. */
  private readonly pace = computed(() => {
    const { playhead } = this.scene;
    const speed = playhead
      ? playhead.isPlaying.value && playhead.speed.value
      : this.scene.status.value.clock?.speed;
    return Math.max(speed || 1, 1);
  });

  /** The entity to which the camera is to go once a find has said where it is now. */
  private sought: number | null = null;

  constructor(private readonly scene: Scene) {}

  refresh() {
    this.refreshes.value++;
  }

  /** Selects an entity that was seen some time ago, and sends the camera after it. */
  goTo(entity: Entity) {
    const found = this.found.peek()?.entity;
    const { lon, lat } = found?.id === entity.id && found.tick > entity.tick ? found : entity;
    this.sought = this.id.peek() === entity.id ? null : entity.id;
    this.id.value = entity.id;
    this.glimpse.value = entity;
    this.scene.destination.value = [lon, lat];
  }

  /** Keeps up to date, until the returned function is called. */
  follow(): () => void {
    const stops = [
      this.subject.subscribe(() => {
        this.found.value = this.problem.value = this.glimpse.value = this.riders.value = null;
      }),
      this.id.subscribe(() => {
        this.isFollowed.value = false;
      }),
      effect(() => {
        const [id] = [this.id.value, this.sighting.value, this.refreshes.value];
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
      getJson<Found>(`v1/entities/${id}?handoffs=${handoffs}${atShown(this.scene.playhead)}`);
    let stopHandoffs: (() => void) | undefined;
    const take = (found: Found) => {
      const before = this.found.peek();
      const isKnown = before?.entity.hops === found.entity.hops;
      this.found.value = isKnown ? { ...found, handoffs: before.handoffs } : found;
      this.problem.value = null;
      if (this.sought === id) this.scene.destination.value = [found.entity.lon, found.entity.lat];
      this.sought = null;
      if (!isKnown) this.handoffsProblem.value = found.entity.hops > 0 ? "Looking for them…" : null;
      if (this.handoffsProblem.peek()) stopHandoffs ??= poll(handoffs);
      this.findRiders(found.entity);
    };
    const handoffs: Poll<Found> = {
      everyMs: FOUND_EVERY_MS,
      ask: async () => {
        const found = await find(HANDOFFS_SHOWN);
        if (found.handoffs_problem) throw new Error(found.handoffs_problem);
        return found;
      },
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
    const fail = async (error: Error) => {
      this.problem.value = error;
      const subject = this.subject.peek();
      const seen = await this.lookAgain(id, error).catch(() => null);
      if (seen && subject === this.subject.peek()) this.glimpse.value = seen;
    };
    const everyMs = Math.max(FOUND_EVERY_MS / this.pace.peek(), FOUND_EVERY_MS_LEAST);
    const stop = poll({ everyMs, ask: () => find(0), take, fail });
    return () => {
      stop();
      stopHandoffs?.();
    };
  }

  private async lookAgain(id: number, error: Error): Promise<Entity | null> {
    const { playhead } = this.scene;
    if (!isAbsence(error)) return lastListed(id, this.scene.reckoning.peek(), atShown(playhead));
    const isKnown = this.found.peek() || this.glimpse.peek();
    return playhead && !isKnown ? justBefore(id, playhead.shown.peek().tick) : null;
  }

  /** Riders have their vehicle's place, so a snapshot of that spot at that tick has them all. */
  private async findRiders({ id, kind, region, tick, x_m, y_m }: Entity) {
    if (kind !== "vehicle" && kind !== "aircraft") return;
    const subject = this.subject.peek();
    const spot = [x_m - 1, y_m - 1, x_m + 1, y_m + 1];
    const near = await getJson<{ entities: Entity[] }>(
      `v1/snapshot?region=${region}&bbox_m=${spot}&kind=person&tick=${tick}`,
    ).catch(() => null);
    if (this.subject.peek() !== subject) return;
    this.riders.value = near?.entities.filter(({ vehicle }) => vehicle === id) ?? null;
  }
}
