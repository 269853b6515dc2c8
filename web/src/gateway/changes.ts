/** The answer of `/v1/view/changes`, laid out in crates/gateway/src/screens/wire.rs. */

export interface Head {
  tick: number;
  due_unix_ms: number;
  speed: number;
  left_s: number;
  box_mm: Area;
  /** Null unless the entities are a sample. */
  sample_of: number | null;
  stale: number[];
  loading: number[];
  /** To be given with the next request. */
  known: string;
}

/** West, south, east and north, in millimetres. */
export type Area = [number, number, number, number];

/** `changes` are to the tile that the page holds. A `loose` part is for this answer alone. */
const FORMS = ["changes", "whole", "loose"] as const;

const LEG = ["id", "state", "x", "y", "vx", "vy", "since", "until"] as const;
const ENTITY = [...LEG, "kind", "agency", "commander", "priority", "hops", "nameBytes"] as const;

/** Its place is a step from another, and its ticks are steps from its part's. */
export type Legs = Record<(typeof LEG)[number], Float64Array>;
export type Entities = Record<(typeof ENTITY)[number], Float64Array>;

export interface Part {
  region: number;
  tick: number;
  form: (typeof FORMS)[number];
  area: Area;
  gone: Float64Array;
  moved: Legs;
  added: Entities;
  /** Of those that are added. */
  names: string[];
}

export interface Changes {
  head: Head;
  parts: Part[];
}

const text = new TextDecoder();

class Reader {
  constructor(
    private readonly bytes: Uint8Array,
    private at: number,
  ) {}

  hasMore() {
    return this.at < this.bytes.length;
  }

  private skip(count: number): number {
    if (this.at + count > this.bytes.length) throw new RangeError("the view is cut short");
    this.at += count;
    return this.at - count;
  }

  /** Ids have more bits than JavaScript's shifts. */
  number(): number {
    let [sum, scale, byte] = [0, 1, 128];
    for (; byte >= 128; scale *= 128) {
      byte = this.bytes[this.skip(1)];
      sum += (byte & 127) * scale;
    }
    return sum % 2 === 0 ? sum / 2 : -(sum + 1) / 2;
  }

  table<Name extends string>(names: readonly ["id", ...Name[]]) {
    const count = this.number();
    const column = () => new Float64Array(count).map(() => this.number());
    const table = Object.fromEntries(names.map((name) => [name, column()]));
    for (let row = 1; row < count; row++) table.id[row] += table.id[row - 1];
    return table as Record<Name | "id", Float64Array>;
  }

  text(length: number): string {
    return length === 0 ? "" : text.decode(this.bytes.subarray(this.skip(length), this.at));
  }
}

export function decodeChanges(buffer: ArrayBuffer): Changes {
  const bytes = new Uint8Array(buffer);
  const headBytes = bytes.indexOf(10) + 1;
  const head: Head = JSON.parse(text.decode(bytes.subarray(0, headBytes)));
  const [reader, parts] = [new Reader(bytes, headBytes), [] as Part[]];
  while (reader.hasMore()) {
    const [region, tick, form, ...area] = Array.from({ length: 7 }, () => reader.number());
    const [gone, moved, added] = [reader.table(["id"]).id, reader.table(LEG), reader.table(ENTITY)];
    const names = Array.from(added.nameBytes, (length) => reader.text(length));
    parts.push({ region, tick, form: FORMS[form], area: area as Area, gone, moved, added, names });
  }
  return { head, parts };
}
