# G1001. A command misses the rider of a vehicle that a slow neighbour keeps refusing

**State:** open

**Found by.** A tester of the core, on real processes.

**How it showed.** A bus stood at a closed border, at speed 10, and the neighbour's servers were paused for up to 0.4 s at a time. With a timeout of 3 s, about half the commands for its rider ended as `unknown`, and none for the bus. They applied later, once each. Format 9 has it too.

**Cause.** A summary names the vehicle that leaves, and the vehicle that is back from a refusal, but in neither case its riders. So a client hears of a rider's return only by a search, and never sends a copy to wait for the next. Each copy races the 20 ticks for which the rider is live.

**Tried.** Taking an answer that the rider is crossing as a dated release, so that its next sighting at the source counts as a refusal. On real processes, 13 of 60 commands were still `unknown`, against 6 of 20.
A notice of such riders would treat them as their vehicle is, but summaries are hashed into blocks.

**Tests.** `the_rider_of_such_a_vehicle_is_commanded_in_time` is expected to fail. `a_vehicle_that_a_slow_neighbour_keeps_refusing_is_commanded_in_time` is its control.
