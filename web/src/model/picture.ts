/** All that the page knows and has been asked to show, kept up to date from the gateway. */

import { computed, effect, signal } from "@preact/signals";
import { type Changes, decodeChanges } from "../gateway/changes";
import { getJson, getShared, poll, Refusal, request } from "../gateway/http";
import {
  type Density,
  KINDS,
  type Kind,
  type Status,
  type StatusChanges,
  type World,
} from "../gateway/types";
import type { View } from "../gateway/view";
import { changed, conditions, holds, liars, withLastWord } from "./condition";
import { fitsAsEntities, leastCellM, regionsInDetail } from "./detail";
import { Freshness } from "./freshness";
import { type Box, boxOf, overlap, type Pair, Projection } from "./geometry";
import { contact, type Incident, incidents } from "./incidents";
import { Names } from "./names";
import { atShown, type Cue, Playhead } from "./playhead";
import { Reckoning } from "./reckoning";
import { Search } from "./search";
import { Selection } from "./selection";
import { Shapes } from "./shapes";
import { Tallies } from "./tallies";
import { Tiles } from "./tiles";
import { extended, type Trail } from "./trails";

const STATUS_EVERY_MS = 500;
const VIEW_EVERY_MS = 250;
/** A grid of a large world takes 60 KB. */
const DENSITY_EVERY_MS = 1500;
const VIEW_LIMIT = 40_000;
/** A cell is 1 m wide, or 2, or 4 and so on, since the gateway keeps its sums by those. */
const DENSITY_CELL_PX_MIN = 6;
/** The gateway takes two more, for the cells at the edges. */
const DENSITY_CELLS_MAX = 510;
const DENSITY_CELL_M_MAX = 32_768;
/** That of a checkpoint. The legend says how old the counts are. */
const DENSITY_AGE_S_MAX = 60;
const LOG_LINES = 100;

export interface Camera {
  /** What is on the screen, in metres. */
  box: Box;
  metresPerPixel: number;
}

/** What a click on the map is for, while it is not for selecting. */
export interface Tool {
  advice: string;
  pick: (metres: Pair) => void;
  cancel: () => void;
}

export class Picture {
  readonly projection: Projection;
  /** Null unless the gateway replays a recording. */
  readonly playhead: Playhead | null;

  readonly camera = signal<Camera | null>(null);
  readonly kinds = signal<readonly Kind[]>(KINDS);
  // Density spares the gateway from following the regions on the screen. It is off because it hides
  // the entities, and a screen with too many shows it anyway. Turn it on, in the legend, to see where
  // the crowds are. See journal/map.md.
  readonly wantsDensity = signal(false);
  readonly wantsTrails = signal(true);
  readonly selection: Selection;
  readonly chosenRegion = signal<number | null>(null);
  readonly tool = signal<Tool | null>(null);
  /** The point or the box, in degrees, that the camera was last sent to. */
  readonly destination = signal<Pair | Box | null>(null);
  readonly search = new Search();
  readonly names = new Names();
  readonly shapes: Shapes;
  readonly tallies = new Tallies();

  readonly status;
  /** The take of a replay for which that was asked. After a jump it is of another time. */
  readonly statusTake = signal(0);
  readonly log = signal<Incident[]>([]);
  /** At most one of these two is set. */
  readonly reckoning = signal<Reckoning | null>(null);
  readonly density = signal<Density | null>(null);
  readonly trails = signal<Trail[]>([]);
  readonly viewProblem = signal<string | null>(null);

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
  private readonly showsEntities = computed(() => {
    // Density knows nothing of labels.
    if (this.search.viewQuery.value) return true;
    const box = this.camera.value?.box;
    return !box || (!this.wantsDensity.value && fitsAsEntities(this.world, this.status.value, box));
  });

  private readonly tiles: Tiles;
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
    this.selection = new Selection(this);
    this.shapes = new Shapes(world);
    this.tiles = new Tiles(world.tick_hz);
    const news = incidents(earlier?.status.peek() ?? null, status);
    this.log.value = [...news, ...(earlier?.log.peek() ?? [])].slice(0, LOG_LINES);
    this.stops = [
      this.followStatus(),
      this.logContact(),
      this.search.follow(this.playhead),
      effect(() => (this.showsEntities.value ? this.followEntities() : this.followDensity())),
      this.shapes.follow(this.playhead),
      this.tallies.follow(this.shapes, this.playhead, world.tick_hz),
      this.selection.follow(),
      this.names.follow(() => (this.reckoning.peek() ? this.tiles.shown : []), this.playhead),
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
    const take = ([askedIn, told]: [number, Status]) => {
      const [before, isAfterGap] = [this.status.peek(), !this.statusAge.isFresh.peek()];
      const status = this.playhead ? told : withLastWord(told, before);
      this.status.value = status;
      this.statusTake.value = askedIn;
      this.statusAge.renew();
      this.tell(incidents(before, status, isAfterGap));
    };
    let known = 0;
    const askForChanges = async () => {
      const camera = this.camera.peek();
      const seen = camera ? regionsInDetail(this.world, camera.box, camera.metresPerPixel) : [];
      const wanted = seen.concat(this.chosenRegion.peek() ?? []);
      const query = `known=${known}${wanted.length > 0 ? `&region=${wanted}` : ""}`;
      const told = await getJson<StatusChanges>(`v1/status/changes?${query}`);
      known = told.known;
      return changed(this.status.peek(), told);
    };
    const ask = async (): Promise<[number, Status]> => [
      this.playhead?.shown.peek().take ?? 0,
      await (this.playhead
        ? getJson<Status>(`v1/status${atShown(this.playhead, "?")}`)
        : askForChanges()),
    ];
    return poll({ everyMs: STATUS_EVERY_MS, ask, take });
  }

  private followEntities() {
    const ask = async (camera: Camera, filter: string) => {
      const query = `bbox_m=${camera.box}&${filter}&limit=${VIEW_LIMIT}&known=${this.tiles.known}`;
      return decodeChanges(await (await request(`v1/view/changes?${query}`)).arrayBuffer());
    };
    return this.followScreen(VIEW_EVERY_MS, ask, (changes: Changes | null, isContinued) => {
      const answer = changes && this.tiles.apply(changes);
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
        ? extended(before, view, view.tick / this.world.tick_hz, this.selection.id.peek())
        : [];
  }

  private followDensity() {
    const ask = ({ box, metresPerPixel }: Camera, filter: string) => {
      const longest = Math.max(box[2] - box[0], box[3] - box[1]);
      const least = Math.max(
        metresPerPixel * DENSITY_CELL_PX_MIN,
        longest / DENSITY_CELLS_MAX,
        leastCellM(this.world, this.status.peek(), box),
      );
      const cellM = Math.min(2 ** Math.ceil(Math.log2(least)), DENSITY_CELL_M_MAX);
      // In whole cells, so that pages which show the same ask the same.
      const cells = box.map((side, n) => (n < 2 ? Math.floor : Math.ceil)(side / cellM) * cellM);
      const query = `bbox_m=${cells}&${filter}&cell_m=${cellM}&max_age_s=${DENSITY_AGE_S_MAX}`;
      return getShared<Density>(`v1/density?${query}`);
    };
    return this.followScreen(DENSITY_EVERY_MS, ask, (density) => {
      this.density.value = density;
      this.reckoning.value = null;
      this.extendTrails(null, false);
    });
  }

  /** The part of the world that is on the screen, if any is, and the rest of the query for what is drawn. */
  private screen(): { camera: Camera; filter: string } | null {
    const [camera, kinds] = [this.camera.peek(), this.kinds.peek()];
    const box = camera && overlap(camera.box, boxOf(this.world.bounds));
    if (!box || box[0] === box[2] || box[1] === box[3] || kinds.length === 0) return null;
    const parts = [`kind=${kinds}`, this.search.viewQuery.peek()];
    return { camera: { ...camera, box }, filter: parts.filter(Boolean).join("&") };
  }

  /** Keeps asking for the part of the world that is on the screen. `take` gets null if none is. */
  private followScreen<T>(
    everyMs: number,
    ask: (camera: Camera, filter: string) => Promise<T>,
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
        const screen = this.screen();
        return screen && ask(screen.camera, screen.filter + (cue ? `&at=${cue.tick}` : ""));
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
}

function whyNothingIsDrawn({ code, message }: Refusal, isReplay: boolean): string | null {
  if (code === "invalid") return `Zoom in, or change the search: ${message}`;
  return isReplay && code === "out_of_range" ? "Not recorded" : null;
}
