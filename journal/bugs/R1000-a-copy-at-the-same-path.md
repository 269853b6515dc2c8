# R1000. A copy at the same path hid its original's death

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A recorder's folder was copied to the same path on a second machine, which recorded another share. The first was killed and lost thousands of ticks, and `baton status` said nothing.

**Cause.** A folder with the stored path was never taken for a copy, so it kept its original's id, or ended it each second.

**Fix.** It is a copy unless it, or the folder above it, has the stored inode and time of birth.

**Cost.** A recording that is restored to its path on a new disk leaves its old place, as in [R902](R902-a-moved-recording-was-called-at-risk.md).

**What is left.** A clone of a whole volume keeps those, and a file system with no times of birth has none. Such a copy should be given another path.

**Tried again.** To the folder, a clone's first run is the same as its original's next, which must keep the place or end it.

| thought through | why not |
| --- | --- |
| Add the machine's id to the identity | A cloned machine often keeps it, and a container has none or a new one each time. A volume that follows its recorder to another machine would get a false warning at each move. |
| Draw a new id at each start, and end the last | The clone then ends its original's place, which hides the death of one that died first. |
| Draw a new id, and end none | Each restart leaves a place of which `baton status` warns. |
| Servers keep the run that spoke last, and split a place that two runs share | It needs a change of the protocol, and misses an original that died first. |

**Tests.** `a_copy_at_the_same_path_on_another_machine_leaves_its_original_its_place`. It was seen to fail without the fix.
`a_clone_of_a_whole_volume_leaves_its_original_its_place` is expected to fail.

**Fixed in format 11.** [A recorder is known by its name](../named-recorders.md), and a clone is that recorder: what it signs for is on its disk. One with other regions is refused, and so is a new folder that merely has the same name.
The test is `a_named_recorder_leaves_no_gap_whatever_the_budget_and_no_namesake_speaks_for_it`.
