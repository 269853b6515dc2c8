# M10. Restarts one at a time interrupted a world that was behind the clock

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A world that was more than `outage_s` behind, and still committing, was interrupted after a rolling restart.

**Cause.** A server that starts does not know when the world last moved, and noted no movement while it was interrupted.

**Fix.** Servers tell each other when they last saw the world move, and believe the latest time that f+1 agencies give.

**Cost.** `ClockNews` has a new field.

**Tests.** `restarts_one_at_a_time_are_no_outage_in_a_world_that_is_behind`, `one_agency_cannot_end_an_interruption_by_saying_that_the_world_moves`.

**Attacked.** Restarting all the servers at once still interrupted such a world, which is M28.
Since that fix a short restart needs no witnesses, so `long_absences_one_at_a_time_are_no_outage_in_a_world_that_is_behind` tests them.
