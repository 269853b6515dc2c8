/** The binary answer of `/v1/view`, laid out in docs/gateway.md. The columns are not copied. */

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
  /** The borrower, if it is lent: the map asks with `by_commander`. */
  agency: Uint16Array;
  region: Uint16Array;
  staleRegions: Uint16Array;
  loadingRegions: Uint16Array;
  /** One more than its place in `KINDS`. */
  kind: Uint8Array;
  state: Uint8Array;
}

const HEADER_BYTES = 40;

interface Column<T> {
  new (buffer: ArrayBuffer, offset: number, length: number): T;
  BYTES_PER_ELEMENT: number;
}

export function decodeView(buffer: ArrayBuffer): View {
  if (new TextDecoder().decode(buffer.slice(0, 4)) !== "BTV2") {
    throw new Error("the gateway's view is in a format that this map does not know");
  }
  const header = new DataView(buffer, 0, HEADER_BYTES);
  const u32 = (at: number) => header.getUint32(at, true);
  let offset = HEADER_BYTES;
  const next = <T>(column: Column<T>, length = u32(8)): T => {
    const start = offset;
    offset += length * column.BYTES_PER_ELEMENT;
    return new column(buffer, start, length);
  };
  return {
    tick: u32(4),
    matched: u32(12),
    dueUnixMs: header.getFloat64(16, true),
    speed: header.getFloat32(32, true),
    leftS: header.getFloat32(36, true),
    id: next(Float64Array),
    x: next(Float32Array),
    y: next(Float32Array),
    vx: next(Float32Array),
    vy: next(Float32Array),
    agency: next(Uint16Array),
    region: next(Uint16Array),
    staleRegions: next(Uint16Array, u32(24)),
    loadingRegions: next(Uint16Array, u32(28)),
    kind: next(Uint8Array),
    state: next(Uint8Array),
  };
}
