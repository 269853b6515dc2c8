# R902. A recording that had been moved was called at risk

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A stopped recorder's folder was renamed, and it went on there. `baton status` warned of its old place, and the `--until` that it advised did not help.

**Cause.** The fix of [R700](R700-recorders-with-one-path.md) took every folder with a new path for a copy, whose original may need its place.

**Fix.** `recorder.place` keeps the path, and the inode and time of birth of the folder and of the one above it. A folder that was renamed, or is seen to have left its last place, ends its old place.

**Weighed.** A move to another machine, or on a file system with no times of birth, still counts as a copy. To end an original's place would silence a true warning.

**Tests.** `a_recording_that_has_moved_ends_its_former_place`. It was seen to fail without the fix.

**Tried again.** On the new machine a move and a copy are the same files. A server cannot tell either, since an original that has died and one that has moved are both silent.
Ending the old place only at `--until` would still silence a dead original whose copy was merely brought up to date. A false warning ends by itself once the old ticks are gone, and a missing one loses ticks, so it stays.
`a_recording_that_has_moved_to_another_machine_ends_its_former_place` is expected to fail.

**Fixed in format 11.** [A recorder's name](../named-recorders.md) is in its folder, and moves with it. The test is `a_named_recorder_leaves_no_gap_whatever_the_budget_and_no_namesake_speaks_for_it`.
