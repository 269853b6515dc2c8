# S11. Checkpoints that waited for the disk piled up without limit

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With large states the queue of the disk's thread grew for ever. Each job held a region's state in memory, and a
new disk could not rejoin, since the newest checkpoint was on no disk.

**Cause.** Every checkpoint was queued, and the thread's rests allowed only 52 MB a second.

**Fix.** A checkpoint is written without rests if the region's last still waits. If the disk itself is too slow, three of a region
have jobs, and one more waits and gives way to any newer one (`store/checkpoint_queue.rs`). The checkpoint before one that is left
out is kept instead, with the blocks after it.

**Cost.** A server with such a disk keeps more log, and has fewer checkpoints to offer. A new disk could not catch up while all its
mates were too slow to write the newest: that was [S20](S20-no-mate-writes-the-newest-checkpoint.md).

**Tests.** `large_checkpoints_do_not_pile_up_or_keep_a_new_disk_from_rejoining`,
`a_disk_that_writes_nothing_for_long_holds_few_checkpoints_and_then_catches_up`.

**Attacked.** A second reader traced each order in which captures and installs can meet in the queue, and found no block or event
that is lost. The new disk that could not catch up now has a test.
