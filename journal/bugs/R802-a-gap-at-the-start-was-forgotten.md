# R802. A gap before a recording's first block was forgotten

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A recorder died before the first tick, and was run again too late. It marked the gap and exited with 3. The next run and the audit exited with 0.

**Cause.** A gap was looked for only after a run of ticks.

**Fix.** A mark before the first run is a gap too.

**Tests.** `a_gap_that_is_marked_before_a_regions_first_state_is_not_forgotten`.
