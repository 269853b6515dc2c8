# S12. Blocks were trimmed straight after an outage, before a client could read them

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 2000093001543 all servers lose power again and again. The observer, which is never cut off, was then
told that a region keeps nothing from before tick 158.

**Cause.** A first fix of [S10](S10-restarts-never-trim.md) took the age of the log from the wall clock. So the time for which
every server was down counted as time in which clients could read. The group then committed `keep_ticks` in a moment, and trimmed
the blocks from just before the outage.

**Fix.** Only the time for which the server has run counts.

**Cost.** That of S10.

**Tests.** `the_time_for_which_a_server_was_down_ages_no_block`.

**Attacked.** By reading: a frozen process counts as running. A freeze of `keep_ticks` is by default longer than `outage_s`, so
the world then waits and does not rush ahead.
