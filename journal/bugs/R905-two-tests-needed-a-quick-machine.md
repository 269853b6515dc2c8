# R905. Two tests needed a quick machine

**State:** the first test is fixed. The second is open, in the tests alone

**Found by.** A run of all tests under a load of over 400. Both were then run at a low priority, on one core with two busy loops.

| test | how it showed | cause | fix |
| --- | --- | --- | --- |
| `a_row_that_falls_due_in_an_outage_is_played_after_the_resume` | In 7 runs of 14, row 2 was never sent | It started `inject --cue` after the halt, and the player holds back a cue from over 5 s into one | The cue is given before the halt, while the player is stopped |
| `a_dead_recorder_is_warned_of_beside_one_with_its_path_and_marks_its_gap_without_its_parts` | In 1 of 2, no segment was filled | It asked for 3,840 flushes in 300 s | None. Every replica must now also commit within each minute, and no segment may reach twice its size |

The worlds of `late_recorders.rs` also allow an outage of an hour, as most do, so that a restart does not interrupt them.

A second reader found the first test wrong, and both of those changes as strict as before. The second test's wait is shared by three others.

**Withdrawn.** For a while that wait had no limit but those two. Another reader showed that it was less strict: if ticks go on and no third segment comes, it never ends. So the 300 s are back. A bound in blocks would need no quick machine, but the status gives only ticks.
A third reader found the wait, with its deadline, as strict as at first.
