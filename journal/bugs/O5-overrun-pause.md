# O5. "Now" lacked the writes of a group that had missed a pause

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A group that was cut off ran past a pause, and acknowledged a write at tick 68. After the split had healed, "now" was tick 47 for the whole pause.

**Cause.** The tick came from the schedule alone.

**Fix.** That of [O2](O2-now-misses-writes.md): the region says how far it has got. A snapshot that also has regions which kept the pause fails at once, and names them. The live reads show those as stale.

**Cost.** No snapshot of "now" spans both kinds of region until the resume. The error gives the tick of the pause, which can be read.

**Tests.** `now_has_a_write_that_was_acknowledged_by_a_group_that_missed_a_pause`,
`a_new_client_reads_each_region_as_far_as_it_has_run_past_a_pause`.

**Attacked.** The witness's seed 10005 now holds. A gateway still called the ticks past the pause the future: [O14](O14-played-tick-yet-to-come.md).
