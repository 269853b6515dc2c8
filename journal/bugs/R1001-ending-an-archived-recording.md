# R1001. Ending a recording whose parts were archived put a gap in it

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** The `--until` that `baton status` advises was run after the servers had trimmed. It recorded ticks far beyond that, marked a gap and exited with 3.

**Cause.** Only the parts in the folder counted towards `--until`.

**Fix.** A region is done if its place is at `--until` or later, and the servers' oldest checkpoint is too. Ticks that they still have are recorded again, since a part may have been moved away for damage.

A folder whose notes had been archived too was refused as in use. It is now known by its `recorder.place`.
A new recording whose `--until` the servers have dropped still begins at their oldest checkpoint and exits with 0, but now says so.

**Tests.** `ending_a_recording_whose_parts_are_in_an_archive_makes_no_gap`. It was seen to fail without the fix.
