# T1104. A row that was settled from a recording had a false wall time

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A player was killed with a row under way, and the servers were switched off. `baton inject --recording` settled the row, with a wall time in the year 9999, or one that left out the pauses before it.
The journal kept that for good. A spawn was not settled at all while the world was paused, though the recording had its answer.

**Cause.** Each answer was dated by the client's schedule, which is the charter's until a server is heard. And a spawn was sent again, and the recording read only after that had been answered.

**Fix.** The recording's schedule counts if the client has heard of no entry of the clock, or if it is the newer. A tick that the schedule does not have gets no wall time.
The recording is read while a repeat is under way, and a success in it ends the row.

**Cost.** With `--recording`, a player reads the recording for each row that it takes up. A row that the recording shows to have been rejected still waits for its repeat, and so for the world to play.

**Tests.** `a_row_is_settled_and_dated_by_a_recording_while_no_server_answers`. It was seen to fail with each half of the fix taken out.
