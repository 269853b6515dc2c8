# S48. Compaction dropped rotted blocks, and the server said that it lacked none

**State:** fixed

**Found by.** A second reader, attacking the fix of [S47](S47-rot-side-by-side.md).

**How it showed.** By attacking the fix of [S47](S47-rot-side-by-side.md). Three blocks in a row of a halted region had rotted, and the last lay in the next segment.
Compaction dropped the first two, and the server called itself healthy until that segment was overdue too. Meanwhile its mates' disks could be replaced, and the last copies with them.

**Cause.** Only a reader went on to the first sound block. Compaction looked at the next block alone, and once it had dropped a block no reader could meet the rot there.

**Fix.** Both now go on to the first sound block (`Store::warn_of_lost_block`).

**Cost.** Compaction reads the rotted blocks that follow one which it drops.

**Tests.** `rotted_blocks_are_all_fetched_again_as_soon_as_compaction_drops_the_first`.

**Attacked.** That cost grew with the square of their number, and rot that reached the newest block still went unnoticed: [S49](S49-a-row-of-rot-dropped-one-by-one.md).
After a power cut at any write of such a compaction, the server misses the blocks and gets them all back (`a_power_loss_at_any_moment_of_a_compaction_beside_rot_hides_no_missing_block`).
