# B3625. Jammed cars are teleported into a closure

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** A car that had queued for SUMO's default 300 s appeared on the closed street.

**Cause.** The gate is only a stop, and a teleport skips stops.

**Proposed fix.** Check each barred vehicle's real route at every step, and name any that got in. Ending a waiting vehicle's route at the gate may not do, since SUMO probably removes a car that teleports past its route's end.

**Tests.** `test_jammed_cars_are_not_teleported_into_a_closure` is expected to fail.
