# B3622. `--load-state` gives other traffic, and is not refused

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** With 500 plain trips, 51 of 183 cars leapt at a restart, by up to 389 m, and 16 appeared. With no world, 20 of 32 states ended over 100 m off, whatever their precision.

**Cause.** `_why_inexact` checks only random draws, but SUMO's saved state is inexact in busy traffic too.

**Proposed fix.** Withdraw the promise of an exact `--load-state`, so that a restart replays from the beginning. A digest of each step would show the departure only after the wrong traffic had been played.

**Tests.** `test_a_saved_state_of_busy_traffic_gives_the_same_traffic_or_is_refused` is expected to fail.
