# S47. Blocks that had rotted side by side were not fetched again

**State:** fixed

**Found by.** A second reader, attacking the fix of [S43](S43-rot-that-no-client-has-met.md).

**How it showed.** Three blocks in a row rotted in a server's log, as one bad sector makes them. A mate or a client asked for the first, and the server found that it could not read it.
But it fetched nothing, and went on saying that it lacked no history. So its mates' disks could be replaced, and the last copies with them.

**Cause.** A rotted block is asked for by the hash that its child names. When the child could not be read either, the server did nothing. A reader turns to another server at the first block that fails, so it never met the last.

**Fix.** A read that finds rot goes on to the first block that is sound, and the backfill begins below that (`server/src/store/reading.rs`). Each block that comes back has its parent read, which finds the next.
Rot in a region's newest block still waits for a child, and then for the next read.

**Cost.** A read that meets rot also reads the rotted blocks after it. Whoever asked pays for that.

**Tests.** `blocks_that_have_rotted_side_by_side_are_all_fetched_again`.

**Attacked.** Compaction still looked only at the next block: [S48](S48-compaction-beside-rot.md). With up to 40 bad sectors in a row, compaction and a power cut, every block came back and stayed
(`whatever_sectors_go_bad_the_blocks_that_readers_miss_come_back_and_stay`). The first test fails if a fetched block's parent is not read.
