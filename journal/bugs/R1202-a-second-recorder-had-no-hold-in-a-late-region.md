# R1202. A second recorder had no hold in a region that was far behind

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), by reading the code.

**How it showed.** When a group returned after more than a hold, its servers kept only what the fastest recorder lacked. Another that was away for a moment could get a gap. A run on real processes wrote too little for the servers to trim.

**Cause.** The hold was counted back from the clock's tick, and not from the region's.

**Fix.** It is counted from the earlier of the two.

**Tests.** `a_slower_recorder_has_its_whole_hold_in_a_region_that_is_far_behind_the_clock`.
