# R723. `baton custody` denied an entity that had lived in a gap

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It exited with 2, and said nothing of the gap.

**Cause.** The error dropped the gaps and the cut.

**Fix.** It lists both, and with a gap exits with 3.

**Tests.** `a_recorder_marks_the_ticks_that_it_has_lost_and_another_recording_fills_them_in`.
