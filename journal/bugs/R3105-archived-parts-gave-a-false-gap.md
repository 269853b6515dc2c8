# R3105. Archiving parts can make a recorder report a gap that is not there

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** The older parts were archived, and the recorder was restarted before its next checkpoint. It ended with 3 and "it has left gaps", though the folder and its archive had every tick.

**Cause.** A checkpoint comes late, so a part can hold one from before its first block. The ticks after that checkpoint counted as a gap.

**Fix.** At a restart, a gap that begins before the folder's first block counts only if a recorder has marked it.

**Tests.** `a_checkpoint_from_before_the_folders_first_block_makes_no_gap`.
