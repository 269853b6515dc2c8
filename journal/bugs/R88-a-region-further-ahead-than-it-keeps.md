# R88. A region that is further ahead than it keeps blocks leaves a command's outcome unknown

**State:** fixed

**Since format 9.** A command has [one copy outstanding](../one-copy.md), which is dated by a tick that its region has shown. So no gap can come before its first copy. The rest of this file is of format 8.

**Found by.** The simulator.

**How it showed.** In seed 3000000000077, on one build, the commander was told that a region keeps nothing from before some tick.
The region had run to tick 186, past a pause at 105, and kept 35 ticks. After the resume, a new command was aimed at tick 111.

**Cause.** A client reads a region from the tick at which its list is aimed, by the clock. If those blocks are gone, it cannot tell that they were made before it sent the list, and it gave the command up.
With the default `keep_ticks`, a group must have run two minutes past a pause.

**Fix.** The region's dedup counters know what the blocks would have said. So the command is sent again while it is valid, and its answer is passed on (`commands/trimmed.rs`).
Only `Replayed`, `Retired` and `Expired` may hide a success in the gap, and those end it as unknown, as does giving it up. That also helps a client that was cut off before its list arrived.
A retirement is not sent again, since it could go on to a forged entity with the same id. But it already waited for a sign of life from its region.
And now a region that was ahead of the clock when the client last heard of it is read before it is sent any command, so there is no gap (`RegionWatches::note_lead`). Seed 3000086001940 showed the need for that.

**What is left.** A client that has no word of the region's lead still has a gap. Its command stays unknown if it has expired there, if its entity has been retired, or if it is a retirement and the last word was from the very ticks of the pause.
Only asking the region before each first command would settle those, and that round trip would delay ordinary commands.

**Cost.** None to ordinary commands. After a gap, a command that did apply is told as unknown one round trip later, and one that did not now takes effect, within its validity. The first command for a region that is ahead of the clock waits for one of its blocks, or for 20 ticks.

**Tests.** `a_command_is_answered_by_a_region_that_is_further_ahead_than_it_keeps_blocks` was expected to fail, and passes. `a_retirement_is_answered_by_a_region_that_is_further_ahead_than_it_keeps_blocks` and the four of `client/tests/session/trimmed.rs` are new.
`a_command_that_had_expired_in_a_region_far_ahead_when_it_was_signed_is_told_so` is expected to fail.
Two tests had servers that called ticks gone and then sent no block at all, and they now wait for the second copy's answer. So `an_answer_that_was_trimmed_away_is_reported_as_unknown` shows the kept blocks,
and `history_that_is_gone_in_one_region_leaves_the_commands_for_another_alone` lets its lost command expire. Their assertions are as they were, and the second has one more.

**Attacked.** Of 8,000 commands of several kinds under random sleeps, lost lists, hidden blocks and gaps, none applied twice or was told falsely (`under_random_faults_and_gaps_each_command_gets_one_true_last_word` keeps 12 of the 200 runs).
Every other rejection either comes after the check for a replay, or would have met the first copy too. That holds for one entity: a second copy that goes to a forgery is part of [A67](A67-a-rejected-command-reaches-the-other-entity.md).
A second reader finds the two changed tests as strict. The first still demands one `Unknown` and nothing else. It only shows the kept blocks earlier, as real servers do, so a client that sent the command again and told `Replayed` as a failure would fail it.
In the second, the other region's commands must now outlast the gap both when valid and when expired, and the shorter validity only makes the lost one end.
The fake servers now also end an open subscription whose next block is trimmed, as real ones do, which hides nothing from a test.
