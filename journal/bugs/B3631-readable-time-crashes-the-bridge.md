# B3631. `baton-sumo` crashes at a closure with `human-readable-time`

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** It ended with `could not convert string to float: '00:00:00'`. It ended again after a restart, though the closure had been erased, since its log replays that.

**Cause.** That option of SUMO's formats the rerouting period, which `sumo/detours.py` reads as a number.

**Proposed fix.** Parse it with `sumolib.miscutils.parseTime`.

**Tests.** `test_a_closure_works_with_human_readable_time` is expected to fail.
