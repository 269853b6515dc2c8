# S49. Compaction dropped a row of rotted blocks one by one

**State:** fixed

**Found by.** A second reader, attacking the fix of [S48](S48-compaction-beside-rot.md).

**How it showed.** By attacking the fix of [S48](S48-compaction-beside-rot.md), in two ways. With 400 rotted blocks in a row, compaction made 86,000 reads, and the votes of every region on the server wait for it.
A real segment holds thousands of blocks. And if the row ended in a halted region's newest block, in a later segment, the server said that it lacked nothing, even after the region had gone on.

**Cause.** For each block that it dropped, compaction read all the rotted ones after it. Where no sound one followed, it could ask for none. The newest stayed in the index, so the next commit did not miss its parent.

**Fix.** Compaction drops the whole row at once, in whatever segments it lies (`Store::drop_rotted`). An error from the disk on the way stops the server before anything is dropped.

**Cost.** None.

**Tests.** `compaction_does_not_read_a_row_of_rotted_blocks_again_for_each_of_them`, `newest_blocks_that_compaction_has_dropped_are_fetched_again_when_the_halt_ends`.

**Attacked.** Under 100 random patterns of rot, compaction kept every sound block, also across a power cut (`whichever_blocks_rot_compaction_drops_no_other`).
A row that ends at a file which cannot be read stops the server and loses nothing (`a_row_of_rot_that_ends_at_a_file_that_cannot_be_read_stops_the_server_and_is_not_dropped`).
