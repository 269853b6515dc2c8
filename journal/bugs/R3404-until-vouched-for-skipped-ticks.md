# R3404. `record --until` exited with 0 though ticks were in no part

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Ticks 0 to 200 were recorded and archived, and a later session was recorded in the same folder with `--from 900`. `baton record kept --until 1200` then exited with 0, though ticks 201 to 886 were nowhere.

**Cause.** A later `--from` forgets the archived ticks and marks no gap, but the folder went on saying that it began at tick 0.

**Fix.** A run that begins a region anew forgets where the recording began. The command then says that it begins only at the later tick, and exits with 3.

**Cost.** None.

**Tests.** `ticks_that_were_skipped_after_an_archived_session_do_not_count_as_recorded`.
