# M81. The simulator took a clock that was about to hurry for restored

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000076006026, at `82b7887`, "a snapshot of the whole world has not come" 16 s after the healing. Nothing hung: the snapshot had been asked for at that very inspection.

**Cause.** The director was wrong. A region was 772 ticks ahead, so it signed for five times real time. In the 0.6 s of notice it found its schedule in force and the clock at real time, and called that restored.
The time for the recovery ran from then, though nothing is demanded or asked for while the clock hurries, which took 16 s.

**Fix.** A clock is restored only if no other speed is on its way. The recovery then has the same time as after any other hurry.

**Cost.** None.

**Tests.** `a_clock_that_is_about_to_hurry_is_not_restored`. At `82b7887` the seed passes once that early restoration is discounted. Later changes have altered its course.
