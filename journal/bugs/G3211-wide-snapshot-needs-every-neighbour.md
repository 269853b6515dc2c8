# G3211. A wide snapshot fails for a region that it does not read

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** A shard had halted, and nobody was crossing. `kind=aircraft` in 544 sound regions was `unavailable`, while `kind=aircraft,fire` succeeded.

**Cause.** A wide snapshot required every neighbour of its regions, in case one had a verdict to give.

**Fix.** It asks only the judges that its picture wants, first for their lists and then for their verdicts.

**Cost.** One more round trip if something is crossing out of the filter.

**Tests.** `a_wide_snapshot_does_not_wait_for_a_neighbour_that_nothing_is_entering`.
