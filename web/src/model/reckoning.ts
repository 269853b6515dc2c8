/**
 * Dead reckoning. Views come a few times a second; in between, each entity goes on at its
 * velocity. When the next view shows that it has turned, the error is eased out, not jumped.
 */

import { KINDS, type Region } from "../gateway/types";
import { isSetAside, State, type View } from "../gateway/view";
import { secondsToBorders } from "./borders";
import type { Pair } from "./geometry";
import { Rows } from "./rows";

/** Nothing is guessed further ahead than this. */
export const HORIZON_MS = 1000;
export const EASE_MS = 400;
/** An error of more than this many seconds' travel is a real jump, such as after a stall. */
const JUMP_S = 3;
/** How fast the estimate of the clocks' offset gives way, if views keep coming later than it. */
const DRIFT = 0.05;
/** As shares of a click's reach: an aircraft or an engine can be picked from a crowd. */
const HANDICAPS = { aircraft: 0, vehicle: 0.3, person: 0.9, fire: 0.9 };

export class Reckoning {
  /** This page's clock less the world's, plus the quickest delivery. The clocks need not agree. */
  private readonly offsetMs: number;
  /** For each row, the most exercise seconds for which it may go on. */
  readonly limitsS: Float32Array;
  readonly errorX: Float32Array;
  readonly errorY: Float32Array;
  /** Where each row that is eased was drawn when the view came. */
  readonly fromX: Float32Array;
  readonly fromY: Float32Array;
  private readonly rows: Rows;

  constructor(
    readonly view: View,
    readonly arrivedMs: number,
    readonly regions: Region[],
    before?: Reckoning,
  ) {
    this.limitsS = secondsToBorders(view, regions);
    const seenMs = arrivedMs - view.dueUnixMs;
    const knownMs = before?.offsetMs ?? seenMs;
    this.offsetMs = Math.min(seenMs, knownMs + DRIFT * (seenMs - knownMs));
    this.errorX = new Float32Array(view.id.length);
    this.errorY = new Float32Array(view.id.length);
    this.fromX = new Float32Array(view.id.length);
    this.fromY = new Float32Array(view.id.length);
    this.rows = new Rows(view.id);
    if (before) this.easeFrom(before);
  }

  private easeFrom(before: Reckoning) {
    const { id, vx, vy } = this.view;
    const [old, fresh] = [before.at(this.arrivedMs), this.at(this.arrivedMs)];
    const jumpS = JUMP_S * Math.max(1, before.view.speed);
    for (let row = 0; row < id.length; row++) {
      const was = before.rowOf(id[row]);
      if (was === undefined || isSetAside(this.view.state[row])) continue;
      const dx = old.x(was) - fresh.x(row);
      const dy = old.y(was) - fresh.y(row);
      const speed2 =
        vx[row] ** 2 + vy[row] ** 2 + before.view.vx[was] ** 2 + before.view.vy[was] ** 2;
      if (dx * dx + dy * dy > speed2 * jumpS ** 2) continue;
      this.errorX[row] = dx;
      this.errorY[row] = dy;
      this.fromX[row] = old.x(was);
      this.fromY[row] = old.y(was);
    }
  }

  rowOf(id: number): number | undefined {
    return this.rows.of(id);
  }

  /** Where to draw each row at this time, in metres. */
  at(nowMs: number): Positions {
    const { dueUnixMs, speed, leftS } = this.view;
    const wallS = Math.min(nowMs - this.offsetMs - dueUnixMs, HORIZON_MS) / 1000;
    const aheadS = Math.min(wallS * speed, leftS);
    const errorLeft = Math.max(0, 1 - (nowMs - this.arrivedMs) / EASE_MS);
    return new Positions(this, aheadS, errorLeft);
  }

  /** Where an entity is drawn, if it is in view. */
  placeOf(id: number | null, nowMs: number): Pair | undefined {
    const [row, positions] = [this.rowOf(id ?? -1), this.at(nowMs)];
    return row === undefined ? undefined : [positions.x(row), positions.y(row)];
  }

  /** The id of the entity that is drawn nearest this point, if any is within reach. */
  nearest([x, y]: Pair, reachM: number, nowMs: number): number | null {
    const positions = this.at(nowMs);
    let [found, nearestM] = [null as number | null, Number.POSITIVE_INFINITY];
    for (const [row, id] of this.view.id.entries()) {
      if (this.view.state[row] === State.aboard || isSetAside(this.view.state[row])) continue;
      const distanceM = Math.hypot(positions.x(row) - x, positions.y(row) - y);
      const countedM = distanceM + reachM * HANDICAPS[KINDS[this.view.kind[row] - 1]];
      if (distanceM < reachM && countedM < nearestM) [found, nearestM] = [id, countedM];
    }
    return found;
  }
}

/** Methods, because closures made anew for each frame are not inlined into the loops that call them. */
export class Positions {
  constructor(
    private readonly of: Reckoning,
    private readonly aheadS: number,
    private readonly errorLeft: number,
  ) {}

  x(row: number): number {
    const { view, regions, errorX, fromX } = this.of;
    const { south_west: low, north_east: high } = regions[view.region[row]].bounds;
    const guess = view.x[row] + view.vx[row] * this.seconds(row);
    return eased(guess, errorX[row] * this.errorLeft, fromX[row], low.x_m, high.x_m);
  }

  y(row: number): number {
    const { view, regions, errorY, fromY } = this.of;
    const { south_west: low, north_east: high } = regions[view.region[row]].bounds;
    const guess = view.y[row] + view.vy[row] * this.seconds(row);
    return eased(guess, errorY[row] * this.errorLeft, fromY[row], low.y_m, high.y_m);
  }

  private seconds(row: number): number {
    return isWaiting(this.of.view.state[row]) ? 0 : Math.min(this.aheadS, this.of.limitsS[row]);
  }
}

/** An error takes nothing further out of its region than it was drawn already, as after a crossing. */
function eased(guess: number, error: number, from: number, low: number, high: number): number {
  return Math.min(Math.max(guess + error, Math.min(low, from, guess)), Math.max(high, from, guess));
}

export function isWaiting(state: number): boolean {
  return state === State.held || state === State.refused || isSetAside(state);
}
