# R722. A recorder that was run again denied its gap

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It marked a gap, was killed and was run again. It said that ticks 0 to 5454 were recorded, and exited with 0.

**Cause.** It counted only the gaps of its own run.

**Fix.** It counts those of the folder too.

**Tests.** `a_recorder_marks_the_ticks_that_it_has_lost_and_another_recording_fills_them_in`.
