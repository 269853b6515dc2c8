# M20. A change of the clock interrupted a world that was behind

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in a test: slowing down a world that was more than `outage_s` behind interrupted it, though it was committing.

**Cause.** Every new schedule made a server forget that the world had been moving.

**Fix.** It forgets that only if the schedule makes the next tick due sooner.

**Cost.** None.

**Tests.** `slowing_down_a_world_that_is_behind_does_not_interrupt_it`.

**Attacked.** By reading only. Nothing was found.
