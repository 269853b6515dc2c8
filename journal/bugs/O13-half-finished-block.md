# O13. After a late pause, reads of "now" timed out until the resume

**State:** fixed

**Found by.** A second reader, attacking the fixes of [M6](M6-liar-picks-now.md) and [O2](O2-now-misses-writes.md).

**How it showed.** Two replicas of four sent their precommits just before they heard of a pause, and two heard just before. Or all had locked the block, and were restarted in the pause. Or one had precommitted, and a liar said that it had too.
The region's ceiling was then a tick that it would not commit before the resume. No fault is needed for the first two, only a group that runs past a pause.

**Cause.** Since [O2](O2-now-misses-writes.md) a read waits for every block that may have been certified. But a pause held the remaining precommits, and the repeating of votes, for as long as it lasted.

**Fix.** A precommit waits for its tick for about a second at most. The block has a polka, so f+1 honest replicas found its tick all but due, and only a late schedule can have put it off.
A replica that has sent a precommit repeats the round's votes until the block is committed, in a pause too.

**Cost.** A pause that reaches a group in the few milliseconds between its prevotes and the tick is now overrun by that block, as one that comes a moment later always was.

**Tests.** `a_block_that_half_the_group_precommitted_before_it_heard_of_a_pause_is_committed`,
`a_block_that_was_locked_before_a_pause_and_a_restart_is_committed`,
`a_block_that_half_the_group_had_locked_before_a_pause_and_a_restart_is_committed`,
`a_block_that_one_replica_precommitted_before_it_heard_of_a_pause_is_committed`.

**Attacked.** Every polka has f+1 honest prevotes that waited for their time, so neither a liar nor a slow speed gets a tick past a pause that came in time. The hold was too short for the most distant groups: [O17](O17-hold-shorter-than-the-lead.md).
Nothing is repeated once the block is committed (`a_group_that_has_finished_a_block_in_a_late_pause_falls_silent`), but a round that failed still waited for the resume: [O16](O16-failed-round-in-a-late-pause.md).
