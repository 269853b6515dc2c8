# M716. A paused, sound world is called stalled

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** The network was down for longer than `outage_s`, and the agencies then paused the world. `baton status` said `STALLED` for all of the pause, and exited with 1.

**Cause.** Only a commit ended a stall.

**Fix.** A stall also ends when the agencies change the clock so that the next tick is no longer due. An interruption alone does not end it, since operators need the reasons then.

**Cost.** None.

**Test.** `a_stall_outlasts_an_interruption_and_ends_with_a_pause`.
