/** The entities of one kind in a view, as the arrays that the graphics card draws from. */

import { KINDS, type Kind } from "../gateway/types";
import { isSetAside, STALE, State, type View } from "../gateway/view";
import type { Condition } from "../model/condition";
import type { Pair } from "../model/geometry";
import { isWaiting, type Positions } from "../model/reckoning";
import { agencyColour, CLOSED, FIRE, HELD, LIE, PERSON, type Rgb, STALE_GREY } from "./palette";

/** An agency with no more vehicles in view than this has them drawn larger: engines among cars. */
const FEW = 120;
const FEW_SCALE = 2.1;

const PARKED_SCALE = 0.7;
const PARKED_ALPHA = 70;

/** Fire with no more than this many burning in its square and the eight around is a spot fire. */
const SPOT_MAX = 5;
const SPOT_SQUARE_M = 200;

export const FLOCK_KINDS = [...KINDS, "spot fire"] as const;
export type FlockKind = (typeof FLOCK_KINDS)[number];

export class Flock {
  readonly length: number;
  readonly attributes;
  private readonly rows: number[] = [];

  constructor(view: View, which: FlockKind, conditions: Condition[]) {
    const kind = which === "spot fire" ? "fire" : which;
    const code = KINDS.indexOf(kind) + 1;
    const heads: number[] = [];
    for (let row = 0; row < view.kind.length; row++) {
      if (view.kind[row] !== code || view.state[row] % STALE === State.aboard) continue;
      this.rows.push(row);
      heads[view.agency[row]] = (heads[view.agency[row]] ?? 0) + 1;
    }
    if (which === "spot fire") this.rows = isolated(view, this.rows);
    const isFew = (row: number) => kind === "vehicle" && heads[view.agency[row]] <= FEW;
    // The few come last, and so on top.
    this.rows = [...this.rows.filter((row) => !isFew(row)), ...this.rows.filter(isFew)];

    this.length = this.rows.length;
    const colours = new Uint8Array(4 * this.length).fill(255);
    const [angles, sizes] = [new Float32Array(this.length), new Float32Array(this.length)];
    this.rows.forEach((row, n) => {
      const isStale = view.state[row] >= STALE || conditions[view.region[row]] !== "ok";
      // Grey fire would look as if it had gone out. The hatching says that it is stale.
      colours.set(isStale && kind !== "fire" ? STALE_GREY : liveColour(view, row, kind), 4 * n);
      angles[n] = (Math.atan2(-view.vx[row], view.vy[row]) * 180) / Math.PI;
      const isParked = kind === "vehicle" && view.vx[row] === 0 && view.vy[row] === 0;
      const recedes = isParked && !isFew(row) && view.state[row] === State.free;
      sizes[n] = isFew(row) ? FEW_SCALE : recedes ? PARKED_SCALE : 1;
      if (recedes) colours[4 * n + 3] = PARKED_ALPHA;
    });
    this.attributes = {
      getPosition: { value: new Float32Array(2 * this.length), size: 2 },
      getColor: { value: colours, size: 4, normalized: true },
      getAngle: { value: angles, size: 1 },
      getSize: { value: sizes, size: 1 },
    };
  }

  /** In degrees from the world's corner: whole longitudes are too coarse in 32 bits. */
  moveTo(positions: Positions, [east, north]: Pair) {
    const { value, size } = this.attributes.getPosition;
    for (let n = 0; n < this.length; n++) {
      value[2 * n] = positions.x(this.rows[n]) * east;
      value[2 * n + 1] = positions.y(this.rows[n]) * north;
    }
    // deck.gl uploads an attribute again when its wrapper is new.
    this.attributes.getPosition = { value, size };
  }
}

function isolated({ x, y }: View, rows: number[]): number[] {
  const SQUARES_IN_ROW = 2 ** 16;
  const square = (row: number) =>
    Math.floor(y[row] / SPOT_SQUARE_M) * SQUARES_IN_ROW + Math.floor(x[row] / SPOT_SQUARE_M);
  const counts = new Map<number, number>();
  for (const row of rows) counts.set(square(row), (counts.get(square(row)) ?? 0) + 1);
  const steps = [-1, 0, 1].flatMap((up) => [-1, 0, 1].map((along) => up * SQUARES_IN_ROW + along));
  const around = (at: number) => steps.reduce((sum, step) => sum + (counts.get(at + step) ?? 0), 0);
  const lonely = new Set([...counts.keys()].filter((at) => around(at) <= SPOT_MAX));
  return rows.filter((row) => lonely.has(square(row)));
}

function liveColour(view: View, row: number, kind: Kind): Rgb {
  if (isSetAside(view.state[row])) return LIE;
  if (view.state[row] === State.refused) return CLOSED;
  if (isWaiting(view.state[row])) return HELD;
  if (kind === "person") return PERSON;
  return kind === "fire" ? FIRE : agencyColour(view.agency[row]);
}
