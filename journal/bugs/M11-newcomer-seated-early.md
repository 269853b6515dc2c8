# M11. A newcomer was seated before it could start, and the group stopped

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A clerk that had been stalled enacted a bill in an old tick. Another region took the newcomer's time for spent, and one silent agency then stopped that group.

**Cause.** The wait was counted from the clerk's tick, and only in ticks, which at ten times the speed pass in a tenth of the time.

**Fix.** Each replica also waits that long by its own clock, from when it hears of the amendment.

**Cost.** A restart begins that replica's wait again, so a newcomer that never comes may be seated later.

**Tests.** `a_newcomer_has_its_whole_time_though_the_clerk_was_behind`, `a_restart_during_the_wait_for_a_newcomer_that_never_comes_stops_no_group`.

**Attacked.** By reading, and by the sweep of [R1](R1-batches-of-a-closed-roster.md). Nothing was found.
