# S1891. Syncs that followed each other could starve a sketch

**State:** fixed

**Found by.** A second reading of [sketches](../sketches.md#a-second-reading). It was not seen in a run.

**Cause.** No slice was executed in the first 5 ms of a sync. If a server's other chains kept its disk busy with shorter syncs, that was all the time. The round's timeout waits for the sketch too.

**Fix.** A slice waits for one sync at most.

**Tests.** `a_slice_waits_for_one_sync_however_closely_the_next_follow`.
