/**
 * From an id to its row in a view. A `Map` boxes every key above 2^31, as most ids are, and at four
 * views a second that drops frames: see journal/map.md.
 */
export class Rows {
  /** Open addressing, at most half full. Each slot is one more than a row, or zero. */
  private readonly slots: Int32Array;
  private readonly shift: number;

  constructor(private readonly ids: Float64Array) {
    this.shift = Math.clz32(2 * ids.length + 1);
    this.slots = new Int32Array(2 ** (32 - this.shift));
    // Backwards, so that of two rows with one id the first is found. The other is set aside.
    for (let row = ids.length - 1; row >= 0; row--) this.slots[this.slotOf(ids[row])] = row + 1;
  }

  of(id: number): number | undefined {
    const entry = this.slots[this.slotOf(id)];
    return entry === 0 ? undefined : entry - 1;
  }

  private slotOf(id: number): number {
    const { ids, slots } = this;
    let slot = Math.imul(id + Math.imul(id / 2 ** 32, 0x85ebca6b), 0x9e3779b1) >>> this.shift;
    while (slots[slot] !== 0 && ids[slots[slot] - 1] !== id) slot = (slot + 1) & (slots.length - 1);
    return slot;
  }
}
