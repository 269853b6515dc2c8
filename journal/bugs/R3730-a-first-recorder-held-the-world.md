# R3730. A world's first recorder with `--from` holds the world

**State:** fixed

**Found by.** A tester of the fixes, on real processes.

**How it showed.** In a running world with no named recorder, `baton record kept --from NOW` recorded every tick, but signed for one early tick for ever. The world was held when the hold ended, and a restart did not help.

**Cause.** The fix of [R3101](R3101-a-late-recorder-signed-for-ticks-it-lacked.md). What is recorded falls from the tick of the naming to that of the first receipt. That could be before another region's start, which then never joined on.

**Fix.** A recorder joins on to [the furthest tick that it has seen to be recorded](../recorded-ticks.md), which `recorder.place` keeps.

**Cost.** One more tick for each region in `recorder.place`.

**Tests.** `no_tick_is_deleted_that_no_recording_has_unless_operators_dropped_the_last_recorder` now has staggered starts and groups that give no checkpoint before the first receipt, and asks that a recorder which skipped nothing that was owed signs for all that it has. Staggered starts alone did not catch the bug, since the model's servers delete all that they may.
