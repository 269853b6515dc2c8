/** All that the page knows and has been asked to show, kept up to date from the gateway. */

import { computed, effect, signal } from "@preact/signals";
import { getJson, type Poll, poll, Refusal, request } from "../gateway/http";
import {
  type Density,
  type Entity,
  type Found,
  KINDS,
  type Kind,
  type Status,
  type World,
} from "../gateway/types";
import { decodeView, type View } from "../gateway/view";
import { conditions, holds, liars, withLastWord } from "./condition";
import { fitsAsEntities } from "./detail";
import { Freshness } from "./freshness";
import { type Box, boxOf, overlap, type Pair, Projection } from "./geometry";
import { isAbsence, justBefore, lastListed } from "./glimpse";
import { contact, type Incident, incidents } from "./incidents";
import { atShown, type Cue, Playhead } from "./playhead";
import { Reckoning } from "./reckoning";
import { Search } from "./search";
import { extended, type Trail } from "./trails";

const STATUS_EVERY_MS = 500;
const VIEW_EVERY_MS = 250;
const DENSITY_EVERY_MS = 1000;
/** Finding an entity costs its region a snapshot, so it is done seldom unless the view shows news. */
const FOUND_EVERY_MS = 5000;
const VIEW_LIMIT = 40_000;
const DENSITY_CELL_PX = 7;
const DENSITY_CELLS_MAX = 512;
const LOG_LINES = 100;
export const HANDOFFS_SHOWN = 5;

export interface Camera {
  /** What is on the screen, in metres. */
  box: Box;
  metresPerPixel: number;
}

export class Picture {
  readonly projection: Projection;
  /** Null unless the gateway replays a recording. */
  readonly playhead: Playhead | null;

  readonly camera = signal<Camera | null>(null);
  readonly kinds = signal<readonly Kind[]>(KINDS);
  // Density asks less of the gateway: 125 KB a second for a world of two million, where a view of
  // 8,800 entities took 264 KB four times a second. It is off because it hides the entities, and a
  // screen with too many shows it anyway. Turn it on, in the legend, to see where the crowds are.
  // See journal/map.md.
  readonly wantsDensity = signal(false);
  readonly wantsTrails = signal(true);
  readonly selected = signal<number | null>(null);
  /** The longitude and latitude that the camera was last sent to. */
  readonly destination = signal<Pair | null>(null);
  /** Whether the camera keeps the selected entity in its middle. */
  readonly isFollowing = signal(false);
  readonly search = new Search();

  readonly status;
  /** The take of a replay for which that was asked. After a jump it is of another time. */
  readonly statusTake = signal(0);
  readonly log = signal<Incident[]>([]);
  /** At most one of these two is set. */
  readonly reckoning = signal<Reckoning | null>(null);
  readonly density = signal<Density | null>(null);
  readonly trails = signal<Trail[]>([]);
  readonly found = signal<Found | null>(null);
  readonly viewProblem = signal<string | null>(null);
  readonly foundProblem = signal<Error | null>(null);
  /** The selected entity as it was last seen by other means than a find. */
  readonly glimpse = signal<Entity | null>(null);
  /** Why `found` may lack handoffs that the servers have: they are awaited, or cannot be read. */
  readonly handoffsProblem = signal<string | null>(null);

  private readonly statusAge = new Freshness();
  private readonly viewAge = new Freshness();
  readonly inContact = computed(() => this.statusAge.isFresh.value && this.viewAge.isFresh.value);
  readonly conditions = computed(() => {
    const [unheard, loading] = [this.unheard, this.loading].map(({ value }) =>
      value.split(",").filter(Boolean).map(Number),
    );
    return conditions(
      this.status.value,
      this.inContact.value,
      unheard,
      loading,
      Boolean(this.playhead),
    );
  });
  readonly holds = computed(() => holds(this.status.value));
  readonly liars = computed(() => liars(this.status.value));
  /** As text, so that what depends on it is not redone for every view. */
  private readonly unheard = computed(() => this.reckoning.value?.view.staleRegions.join() ?? "");
  private readonly loading = computed(() =>
    (this.reckoning.value?.view.loadingRegions ?? this.density.value?.loading ?? []).join(),
  );
  /** It changes when what was found is of another entity, or of a time that a replay has jumped from. */
  private readonly subject = computed(
    () => `${this.selected.value} ${this.playhead?.shown.value.take}`,
  );
  /** It changes when the selected entity's owner or state does, or a replay jumps. */
  private readonly sighting = computed(() => {
    const [id, reckoning] = [this.selected.value, this.reckoning.value];
    if (id === null) return null;
    const row = reckoning?.rowOf(id) ?? -1;
    return `${id} ${reckoning?.view.region[row]} ${reckoning?.view.state[row]} ${this.playhead?.scene.value} ${this.pace.value}`;
  });
  /** About how many seconds of the exercise pass in one, and at least 1. */
  private readonly pace = computed(() => {
    const { playhead } = this;
    const speed = playhead
      ? playhead.isPlaying.value && playhead.speed.value
      : this.status.value.clock?.speed;
    return Math.max(speed || 1, 1);
  });
  private readonly showsEntities = computed(() => {
    // Density knows nothing of labels.
    if (this.search.viewQuery.value) return true;
    const box = this.camera.value?.box;
    return !box || (!this.wantsDensity.value && fitsAsEntities(this.world, this.status.value, box));
  });

  /** The entity to which the camera is to go once a find has said where it is now. */
  private sought: number | null = null;
  private readonly stops: (() => void)[];

  /** `earlier` is a picture of the same world with other servers, whose log goes on. */
  constructor(
    readonly world: World,
    status: Status,
    earlier?: Picture,
  ) {
    this.projection = new Projection(world);
    this.playhead = world.recording ? new Playhead(world, world.recording) : null;
    this.status = signal(status);
    const news = incidents(earlier?.status.peek() ?? null, status);
    this.log.value = [...news, ...(earlier?.log.peek() ?? [])].slice(0, LOG_LINES);
    this.stops = [
      this.followStatus(),
      this.logContact(),
      this.search.follow(this.playhead),
      effect(() => (this.showsEntities.value ? this.followEntities() : this.followDensity())),
      this.subject.subscribe(() => {
        this.found.value = this.foundProblem.value = this.glimpse.value = null;
      }),
      this.selected.subscribe(() => {
        this.isFollowing.value = false;
      }),
      effect(() => this.follow(this.sighting.value)),
    ];
  }

  /** It asks for nothing more, and so soon shows everything as stale. */
  close() {
    for (const stop of this.stops) stop();
  }

  /** Selects an entity that was seen some time ago, and sends the camera after it. */
  goTo(entity: Entity) {
    const found = this.found.peek()?.entity;
    const { lon, lat } = found?.id === entity.id && found.tick > entity.tick ? found : entity;
    this.sought = this.selected.peek() === entity.id ? null : entity.id;
    this.selected.value = entity.id;
    this.glimpse.value = entity;
    this.destination.value = [lon, lat];
  }

  private tell(news: Incident[]) {
    if (news.length > 0) this.log.value = [...news, ...this.log.peek()].slice(0, LOG_LINES);
  }

  private logContact() {
    let wasAnswered = true;
    return this.statusAge.isFresh.subscribe((isAnswered) => {
      if (isAnswered !== wasAnswered) this.tell([contact(this.status.peek(), isAnswered)]);
      wasAnswered = isAnswered;
    });
  }

  private followStatus() {
    const take = ([askedIn, told]: [number, Status]) => {
      const [before, isAfterGap] = [this.status.peek(), !this.statusAge.isFresh.peek()];
      const status = this.playhead ? told : withLastWord(told, before);
      this.status.value = status;
      this.statusTake.value = askedIn;
      this.statusAge.renew();
      this.tell(incidents(before, status, isAfterGap));
    };
    const ask = async (): Promise<[number, Status]> => [
      this.playhead?.shown.peek().take ?? 0,
      await getJson<Status>(`v1/status${atShown(this.playhead, "?")}`),
    ];
    return poll({ everyMs: STATUS_EVERY_MS, ask, take });
  }

  private followEntities() {
    const ask = async (filter: string) =>
      decodeView(
        await (
          await request(`v1/view?${filter}&limit=${VIEW_LIMIT}&by_commander=true`)
        ).arrayBuffer(),
      );
    return this.followScreen(VIEW_EVERY_MS, ask, (answer, isContinued) => {
      const view = answer && this.playhead ? this.played(answer, this.playhead) : answer;
      const before = (isContinued && this.reckoning.peek()) || undefined;
      this.reckoning.value =
        view && new Reckoning(view, performance.now(), this.world.regions, before);
      this.density.value = null;
      this.extendTrails(view, isContinued);
    });
  }

  /** A replay's views stand still. It is the page that moves on between them. */
  private played(view: View, { shown, recording }: Playhead): View {
    const leftS = (recording.last_tick - view.tick) / this.world.tick_hz;
    return { ...view, speed: shown.peek().speed, leftS, dueUnixMs: performance.now() };
  }

  private extendTrails(view: View | null, isContinued: boolean) {
    if (!this.playhead) return;
    const before = isContinued ? this.trails.peek() : [];
    this.trails.value =
      view && this.wantsTrails.peek()
        ? extended(before, view, view.tick / this.world.tick_hz, this.selected.peek())
        : [];
  }

  private followDensity() {
    const ask = (filter: string, { box, metresPerPixel }: Camera) => {
      const cells = (metres: number) =>
        Math.min(Math.ceil(metres / metresPerPixel / DENSITY_CELL_PX), DENSITY_CELLS_MAX);
      const [columns, rows] = [cells(box[2] - box[0]), cells(box[3] - box[1])];
      return getJson<Density>(`v1/density?${filter}&columns=${columns}&rows=${rows}`);
    };
    return this.followScreen(DENSITY_EVERY_MS, ask, (density) => {
      this.density.value = density;
      this.reckoning.value = null;
      this.extendTrails(null, false);
    });
  }

  /** Keeps asking for the part of the world that is on the screen. `take` gets null if none is. */
  private followScreen<T>(
    everyMs: number,
    ask: (filter: string, camera: Camera) => Promise<T>,
    take: (answer: T | null, isContinued: boolean) => void,
  ) {
    let cue: Cue | undefined;
    const show = (answer: T | null) => {
      take(answer, cue ? this.playhead?.show(cue) === true : true);
      this.viewProblem.value = null;
      this.viewAge.renew();
    };
    return poll({
      everyMs,
      ask: async () => {
        cue = this.playhead?.cue(performance.now());
        const [camera, kinds] = [this.camera.peek(), this.kinds.peek()];
        const box = camera && overlap(camera.box, boxOf(this.world.bounds));
        if (!box || box[0] === box[2] || box[1] === box[3] || kinds.length === 0) return null;
        const filter = [
          `bbox_m=${box}`,
          `kind=${kinds}`,
          this.search.viewQuery.peek(),
          cue && `at=${cue.tick}`,
        ];
        return ask(filter.filter(Boolean).join("&"), { ...camera, box });
      },
      take: show,
      fail: (error) => {
        // The gateway has answered, and the entities of another time or search must not stay.
        const why = error instanceof Refusal ? whyNothingIsDrawn(error, Boolean(cue)) : null;
        if (why) show(null);
        else this.playhead?.hold();
        this.viewProblem.value = why ?? error.message;
      },
    });
  }

  /** The entity is asked for by itself, since its handoffs also need the regions that it has left. */
  private follow(sighting: string | null) {
    const id = this.selected.peek();
    if (sighting === null || id === null) return;
    const find = (handoffs: number) =>
      getJson<Found>(`v1/entities/${id}?handoffs=${handoffs}${atShown(this.playhead)}`);
    let stopHandoffs: (() => void) | undefined;
    const take = (found: Found) => {
      const before = this.found.peek();
      const isKnown = before?.entity.hops === found.entity.hops;
      this.found.value = isKnown ? { ...found, handoffs: before.handoffs } : found;
      this.foundProblem.value = null;
      if (this.sought === id) this.destination.value = [found.entity.lon, found.entity.lat];
      this.sought = null;
      if (!isKnown) this.handoffsProblem.value = found.entity.hops > 0 ? "Looking for them…" : null;
      if (this.handoffsProblem.peek()) stopHandoffs ??= poll(handoffs);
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
      this.foundProblem.value = error;
      const subject = this.subject.peek();
      const seen = await this.lookAgain(id, error).catch(() => null);
      if (seen && subject === this.subject.peek()) this.glimpse.value = seen;
    };
    const everyMs = Math.max(FOUND_EVERY_MS / this.pace.peek(), STATUS_EVERY_MS);
    const stop = poll({ everyMs, ask: () => find(0), take, fail });
    return () => {
      stop();
      stopHandoffs?.();
    };
  }

  private async lookAgain(id: number, error: Error): Promise<Entity | null> {
    const { playhead } = this;
    if (!isAbsence(error)) return lastListed(id, this.reckoning.peek(), atShown(playhead));
    const isKnown = this.found.peek() || this.glimpse.peek();
    return playhead && !isKnown ? justBefore(id, playhead.shown.peek().tick) : null;
  }
}

function whyNothingIsDrawn({ code, message }: Refusal, isReplay: boolean): string | null {
  if (code === "invalid") return `Zoom in, or change the search: ${message}`;
  return isReplay && code === "out_of_range" ? "Not recorded" : null;
}
