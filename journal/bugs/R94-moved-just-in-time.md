# R94. A world that moved again just in time was interrupted

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** In seed 3000085004019 a catch-up came into force with a second of its `outage_s` left. Regions committed hundreds of ticks in that second, and then two servers stopped their clocks.
A client was told that the clock had been set back.

**Cause.** A server notes each further block that it locks, and looks for an outage at each heartbeat. It went by the time of that review, so it threw away the locks of up to 193 ms before the limit.

**Fix.** A lock counts if it was made before the limit, whenever it is reviewed (`Outage::review`). One that is made after the limit still does not.

**Cost.** None.

**Tests.** `a_world_that_moves_again_just_in_time_is_not_interrupted_by_the_next_review`, and the seed.

**Attacked.** A liar that keeps a vote back gains no more than before: a lock puts an outage off from when it was made, however late it is reviewed, and the same ticks locked again count for nothing
(`a_lock_that_is_reviewed_late_puts_an_outage_off_only_from_when_it_was_made`). The simulator's judge takes one commit for movement, where a server that has just started needs two locks. That errs on the strict side, and was left.
