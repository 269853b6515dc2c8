# R713. One bad bit in the old history of two servers halted their group

**State:** fixed, but for the newest segment

**Found by.** A tester of long and heavy runs.

**How it showed.** The bits were 4,000 ticks old. After a clean restart of all, both servers stayed `rejoining`.

**Cause.** Damage anywhere in the log counted as lost votes, and the budget has made the log 1 GiB.

**Fix.** Damage costs no vote if a later segment has restated the fences and the council's votes, and each region has since reached a checkpoint and voted at three heights. Trimming would have been free to delete such a flush.

**Tests.** `damage_costs_no_vote_if_it_lies_before_all_that_any_region_needs` damages each flush in turn, beside a region that is halted on an old lock.
In the model, `rot_in_old_history_loses_no_vote` finds a lost vote with two heights, and a lost fence with no later segment.

**Left.** Rot in the newest segment of more than f logs halts their group until `baton trust-disk`. The lost flush may have held the only copy of a fence or of the council's votes, and the model's `NoLaterSegment` loses one.
Restating those more often would narrow that. It cannot end it, since more than f logs without their last votes are more than f lost disks. `rot_in_the_newest_segment_of_two_logs_needs_no_operator` is expected to fail.

**Words.** `promises.md` said: "If its disk was empty, damaged or shown to be old, it also waits until its groups have let it rejoin." It now says which damage.
