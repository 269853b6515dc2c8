# R3101. A recorder with `--from` signs for ticks that it never had

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** The only recorder stopped at tick 200, and a second was named with `--from 1200`. The world was never held, and ticks 204 to 1,200 were deleted. `baton recorders` said that another recording had them.

**Cause.** Servers take a receipt to cover every earlier tick, and the recorder signed for its last tick wherever it had begun.

**Fix.** A recorder that is to have a name begins no later than [what the world has recorded](../recorded-ticks.md), and says so. `recorder.place` notes what `--from` left out. One that began late while it had no name signs for nothing more until it joins on, and warns.

**Cost.** With `--from`, a recorder first waits for the control plane, for at most `--timeout`. `recorder.place` has a new field, and the old layouts are still read.

**Tests.** `a_recorder_with_a_late_from_neither_skips_nor_signs_for_ticks_that_no_recording_has`, on real processes, and the seeded test of [R3100](R3100-a-drop-gave-up-unrecorded-ticks.md).
