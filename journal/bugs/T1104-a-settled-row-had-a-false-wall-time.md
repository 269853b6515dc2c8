# T1104. A row that was settled from a recording had a false wall time

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A player was killed with a row under way, and the servers were switched off. `baton inject --recording` settled the row, with a wall time in the year 9999, or one that left out the pauses before it.
The journal kept that for good. A spawn was not settled at all while the world was paused, though the recording had its answer.

**Cause.** Each answer was dated by the client's schedule, which is the charter's until a server is heard. And a spawn was sent again, and the recording read only after that had been answered.

**Fix.** The recording's schedule counts if the client has heard of no entry of the clock, or if it is the newer. A tick that the schedule does not have gets no wall time.
The recording is read while a repeat is under way, and a success in it ends the row.

**Cost.** With `--recording`, a player reads the recording for the rows that it takes up, on two cores at most. A row that the recording shows to have been rejected still waits for its repeat, and so for the world to play.

**Tests.** `a_row_is_settled_and_dated_by_a_recording_while_no_server_answers`. It was seen to fail with each half of the fix taken out.

**Attacked.** At first each row read the recording on a thread of its own. With 930 rows that took 330 MB and 266 threads, and in 1.5 GB of address space the player aborted at every start. If the rows had applied, it did so before the fix too.
A semaphore of four readings left 43 s of CPU in a debug build, since each row still read from the beginning. Now one thread reads once for all the rows that wait (`Reader`), which takes 0.3 s and 47 MB.
That still aborted on 32 cores: the recording is read with a thread for each core, and glibc reserves 64 MiB of addresses for each. So `baton inject` now reads with two.
The test is `rows_that_wait_share_one_reading_and_a_fault_fails_only_its_own_row`, which was seen to fail with a reading for each row. The number of threads has no test, and was checked on real processes.
