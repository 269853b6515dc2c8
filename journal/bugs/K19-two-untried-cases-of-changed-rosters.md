# K19. Two cases of changed rosters had never been tried

**State:** fixed

**Found by.** The second readers of [M7](M7-forged-past.md) and [M42](M42-forged-checkpoint-kept.md).

**Every holder jumps to a checkpoint in turn.** That is no bug. Each of four servers was away for 25 s while their region awaited a newcomer, with 10 s kept. Each then served all of the last `keep_ticks`.

**A forged checkpoint that no gap covers.** That was one, in a test of the store. An empty disk took a forged checkpoint, and was restarted before any block. When a true block later vouched for that height, the file passed for the true checkpoint.
The server served chunks that their receivers would take for lies, and never fetched the true one.

**Cause.** A file is known by its height alone, and a read checked it only against itself.

**Fix.** A read of its first chunk also checks it against the certified hash, and a mismatch counts as rot. Each download and [each scrub](K5-rot-waits-for-a-reader.md) reads that chunk.

**Cost.** One more hash of one chunk for each download.

**Tests.** `the_last_ticks_are_kept_though_every_holder_in_turn_jumps_to_a_checkpoint_during_a_change` and `a_forged_checkpoint_does_not_pass_for_the_true_one_of_its_height_after_a_restart`.
