# R1201. A world that was behind the clock was blamed on its recorder

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes.

**How it showed.** After an outage that was longer than the hold, a catch-up with a healthy recorder said `RECORDING AT RISK` and `HELD`, and the clock was interrupted again. A region that is too slow for the clock would do the same.

**Cause.** A recorder was measured against the clock, and excused only in a region that was silent.

**Fix.** It is also excused in a region that is late by a sixteenth of the hold, if it has all that the region's servers told of in the last ten seconds. Without that word a recorder on a slow link would always be excused.

**Tests.** `a_recorder_is_not_blamed_for_a_region_that_is_known_to_be_far_behind_the_clock`.
