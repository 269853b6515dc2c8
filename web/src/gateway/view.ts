/** The entities on the screen at one tick, in columns. */

export const State = { free: 1, crossing: 2, held: 3, refused: 4, aboard: 5, setAside: 6 } as const;
/** Added to the state of an entity whose region is not being heard from. */
export const STALE = 128;

/** Colluders have given its id to another entity, whose row comes earlier. */
export function isSetAside(state: number): boolean {
  return state % STALE === State.setAside;
}

export interface View {
  tick: number;
  dueUnixMs: number;
  /** Exercise seconds in a second of wall time; 0 while the clock stands still. */
  speed: number;
  /** Exercise seconds from `tick` to the next pause. */
  leftS: number;
  /** How many are in the box. The columns hold a sample if that is too many. */
  matched: number;
  id: Float64Array;
  x: Float32Array;
  y: Float32Array;
  vx: Float32Array;
  vy: Float32Array;
  /** The borrower, if it is lent. */
  agency: Uint16Array;
  region: Uint16Array;
  staleRegions: Uint16Array;
  loadingRegions: Uint16Array;
  /** One more than its place in `KINDS`. */
  kind: Uint8Array;
  state: Uint8Array;
}
