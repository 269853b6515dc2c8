# G141. A branch gave up the rows that were under way when the player stopped

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A player was stopped after it had sent a spawn and before it had the answer. In a branch that row was `unknown`, and was never played even if it had not applied.
If it had, the entity was there, but every row that named it was skipped. Promise 59 says that a branch plays again just the rows that had not applied.

**Cause.** `baton branch` went by the journal alone, though the recording that it was reading had the answer.

**Fix.** It looks in the recording for the answer to each such row, and to each that the player had left `unknown` (`baton/src/injects/inheritance.rs`). One that had none by the branch's tick is played again.
A row stays `unknown` only if it was sent before the recording begins. The player's own search of a recording is the same code.
It reads only the blocks that the recording's own chain vouches for, and stops at damage. Before that, a second tester had retired keys splice in an empty chain, so that a branch played a row twice.

**Cost.** If there are such rows, the recording is read twice more for each agency that has them.

**Tests.** `a_branch_finds_in_the_recording_what_came_of_a_row_that_was_under_way`, `a_branch_plays_again_a_row_that_was_under_way_and_had_not_applied`,
`the_vouched_blocks_are_those_of_the_recordings_own_chain_as_far_as_it_is_believed`.

**Attacked.** On real processes both first cases now pass. But the search took any block with a good certificate, as in [M41](M41-decoy-in-a-recording.md). Three retired keys signed an empty chain, which was put before a true recording's genesis,
and the branch played a spawn for the second time. And if a row was older than the recording, damage after the branch's tick made the branch fail. Both are fixed, as above.
A third tester ran both again: the spawn applied once, and the damaged recording gave its branch.
