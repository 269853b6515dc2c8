# S43. A rotted block was not fetched again unless a client had asked for it

**State:** fixed

**Found by.** A second reader, attacking the fix of [S15](S15-rot-never-mended.md).

**How it showed.** A block of a halted region rotted in the log. Compaction found that and dropped the block, and the server went on saying that it lacked no history. So its mates' disks could be replaced, and the last copy with them.
It was the same when a mate that was catching up had asked for the block.

**Cause.** [S15](S15-rot-never-mended.md) made a gap for the backfill in only one of the three places that read blocks.

**Fix.** All three do.

**Cost.** None.

**Tests.** `rot_that_compaction_or_a_mate_meets_is_fetched_again` and `a_rotted_block_is_missed_as_soon_as_compaction_drops_it`.

**Attacked.** Rot in adjacent blocks was still not fetched again: [S47](S47-rot-side-by-side.md). No way was found for a liar to have a good block dropped.
Only a block that cannot be read back counts as rotten, and the store's limit on unpacking is far above any block that a liar can have committed.
What a mate then sends is asked for by the hash in the block's child, and a block that can be read keeps its inputs.
The store's tests now share their short runs (`Rig::after_short_run`). A second reader found the two that changed to have the same steps, times and assertions.
