# C1000. After a pause had moved up, the world took a speed that was called off

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** One group heard a pause late, so the clock leapt to its tick. A resume at 10x was planned for an hour later. `baton clock step 20` said that it called that off, and played at 10x. So did the next plain resume, for good.
The last release did the same.

**Cause.** A change that names no speed takes that of the tick at which the clock stands. A leap has no speed, and `Schedule::speed_at` gave that of the span after it, which was the planned resume's.

**Fix.** Such a change takes the speed of the last span that was played before that tick. The other callers of `speed_at` ask about ticks that are to be played, or only pace themselves by it.

**Cost.** None. Entries that are stored keep their schedules.

**Test.** `a_resume_that_is_called_off_does_not_leave_its_speed_to_a_pause_that_has_leapt`, which was seen to fail without the fix. The tester's script passes on real processes.
