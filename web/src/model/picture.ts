/** All that the page knows and has been asked to show, kept up to date from the gateway. */

import { computed, effect, signal } from "@preact/signals";
import { getJson, type Poll, poll, request } from "../gateway/http";
import {
  type Density,
  type Found,
  KINDS,
  type Kind,
  type Status,
  type World,
} from "../gateway/types";
import { decodeView } from "../gateway/view";
import { conditions, holds, liars } from "./condition";
import { fitsAsEntities } from "./detail";
import { type Box, boxOf, overlap, type Pair, Projection } from "./geometry";
import { contact, type Incident, incidents } from "./incidents";
import { Reckoning } from "./reckoning";
import { Search } from "./search";

const STATUS_EVERY_MS = 500;
const VIEW_EVERY_MS = 250;
const DENSITY_EVERY_MS = 1000;
/** Finding an entity costs its region a snapshot, so it is done seldom unless the view shows news. */
const FOUND_EVERY_MS = 5000;
/** What has not been renewed for this long is shown as stale. */
const FRESH_MS = 3000;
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

  readonly camera = signal<Camera | null>(null);
  readonly kinds = signal<readonly Kind[]>(KINDS);
  // Density asks less of the gateway: 125 KB a second for a world of two million, where a view of
  // 8,800 entities took 264 KB four times a second. It is off because it hides the entities, and a
  // screen with too many shows it anyway. Turn it on, in the legend, to see where the crowds are.
  // See journal/map.md.
  readonly wantsDensity = signal(false);
  readonly selected = signal<number | null>(null);
  /** The longitude and latitude that the camera was last sent to. */
  readonly destination = signal<Pair | null>(null);
  readonly search = new Search();

  readonly status;
  readonly log = signal<Incident[]>([]);
  /** At most one of these two is set. */
  readonly reckoning = signal<Reckoning | null>(null);
  readonly density = signal<Density | null>(null);
  readonly found = signal<Found | null>(null);
  readonly viewProblem = signal<string | null>(null);
  readonly foundProblem = signal<string | null>(null);
  /** Why `found` may lack handoffs that the servers have: they are awaited, or cannot be read. */
  readonly handoffsProblem = signal<string | null>(null);

  private readonly statusAge = new Freshness();
  private readonly viewAge = new Freshness();
  readonly inContact = computed(() => this.statusAge.isFresh.value && this.viewAge.isFresh.value);
  readonly conditions = computed(() => {
    const unheard = this.unheard.value.split(",").filter(Boolean).map(Number);
    return conditions(this.status.value, this.inContact.value, unheard);
  });
  readonly holds = computed(() => holds(this.status.value));
  readonly liars = computed(() => liars(this.status.value));
  /** As text, so that what depends on it is not redone for every view. */
  private readonly unheard = computed(() => this.reckoning.value?.view.staleRegions.join() ?? "");
  /** It changes when the selected entity's owner or state does. */
  private readonly sighting = computed(() => {
    const [id, reckoning] = [this.selected.value, this.reckoning.value];
    if (id === null) return null;
    const row = reckoning?.rowOf(id) ?? -1;
    return `${id} ${reckoning?.view.region[row]} ${reckoning?.view.state[row]}`;
  });
  private readonly showsEntities = computed(() => {
    // Density knows nothing of labels.
    if (this.search.viewQuery.value) return true;
    const box = this.camera.value?.box;
    return !box || (!this.wantsDensity.value && fitsAsEntities(this.world, this.status.value, box));
  });

  private readonly stops: (() => void)[];

  /** `earlier` is a picture of the same world with other servers, whose log goes on. */
  constructor(
    readonly world: World,
    status: Status,
    earlier?: Picture,
  ) {
    this.projection = new Projection(world);
    this.status = signal(status);
    const news = incidents(earlier?.status.peek() ?? null, status);
    this.log.value = [...news, ...(earlier?.log.peek() ?? [])].slice(0, LOG_LINES);
    this.stops = [
      this.followStatus(),
      this.logContact(),
      this.search.follow(),
      effect(() => (this.showsEntities.value ? this.followEntities() : this.followDensity())),
      this.selected.subscribe(() => {
        this.found.value = this.foundProblem.value = null;
      }),
      effect(() => this.follow(this.sighting.value)),
    ];
  }

  /** It asks for nothing more, and so soon shows everything as stale. */
  close() {
    for (const stop of this.stops) stop();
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
    const take = (status: Status) => {
      const before = this.status.peek();
      this.status.value = status;
      this.statusAge.renew();
      this.tell(incidents(before, status));
    };
    return poll({ everyMs: STATUS_EVERY_MS, ask: () => getJson<Status>("v1/status"), take });
  }

  private followEntities() {
    const ask = async (filter: string) =>
      decodeView(await (await request(`v1/view?${filter}&limit=${VIEW_LIMIT}`)).arrayBuffer());
    return this.followScreen(VIEW_EVERY_MS, ask, (view) => {
      const before = this.reckoning.peek() ?? undefined;
      this.reckoning.value = view && new Reckoning(view, performance.now(), before);
      this.density.value = null;
    });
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
    });
  }

  /** Keeps asking for the part of the world that is on the screen. `take` gets null if none is. */
  private followScreen<T>(
    everyMs: number,
    ask: (filter: string, camera: Camera) => Promise<T>,
    take: (answer: T | null) => void,
  ) {
    return poll({
      everyMs,
      ask: async () => {
        const [camera, kinds] = [this.camera.peek(), this.kinds.peek()];
        const box = camera && overlap(camera.box, boxOf(this.world.bounds));
        if (!box || box[0] === box[2] || box[1] === box[3] || kinds.length === 0) return null;
        const filter = [`bbox_m=${box}`, `kind=${kinds}`, this.search.viewQuery.peek()];
        return ask(filter.filter(Boolean).join("&"), { ...camera, box });
      },
      take: (answer) => {
        take(answer);
        this.viewProblem.value = null;
        this.viewAge.renew();
      },
      fail: (error) => {
        this.viewProblem.value = error.message;
      },
    });
  }

  /** The entity is asked for by itself, since its handoffs also need the regions that it has left. */
  private follow(sighting: string | null) {
    if (sighting === null) return;
    const id = this.selected.peek();
    const find = (handoffs: number) => getJson<Found>(`v1/entities/${id}?handoffs=${handoffs}`);
    let stopHandoffs: (() => void) | undefined;
    const take = (found: Found) => {
      const before = this.found.peek();
      const isKnown = before?.entity.hops === found.entity.hops;
      this.found.value = isKnown ? { ...found, handoffs: before.handoffs } : found;
      this.foundProblem.value = null;
      if (!isKnown) this.handoffsProblem.value = found.entity.hops > 0 ? "Looking for them…" : null;
      if (this.handoffsProblem.peek()) stopHandoffs ??= poll(handoffs);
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
      this.foundProblem.value = error.message;
    };
    const stop = poll({ everyMs: FOUND_EVERY_MS, ask: () => find(0), take, fail });
    return () => {
      stop();
      stopHandoffs?.();
    };
  }
}

/** Goes stale by itself, so that a request that hangs counts the same as one that fails. */
class Freshness {
  readonly isFresh = signal(true);
  private timer?: ReturnType<typeof setTimeout>;

  constructor() {
    this.renew();
  }

  renew() {
    clearTimeout(this.timer);
    this.isFresh.value = true;
    this.timer = setTimeout(() => {
      this.isFresh.value = false;
    }, FRESH_MS);
  }
}
