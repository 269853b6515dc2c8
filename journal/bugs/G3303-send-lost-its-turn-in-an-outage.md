# G3303. After an outage, a dead program's command undid the next `baton send`

**State:** fixed

**Found by.** A tester who checked histories of writes that are given up.

**How it showed.** `baton send` waited for a killed program's last tick, 370. After the resume it was confirmed at tick 11, and the old command then undid it.

**Cause.** It waited until that tick was due, and then sent with no first tick. So its command was dated back with the clock.

**Fix.** Commands and drawings have the tick after that one as their first.

**Cost.** After an outage, such a command waits for that tick to come round again.

**Tests.** `test_baton_send_keeps_behind_a_dead_program_when_an_outage_sets_the_clock_back`.
