# S31. A server that keeps dying never trims its disk if a region is halted, or it has lost a seat

**State:** fixed

**Found by.** A second reader, attacking the fix of [S22](S22-too-short-a-run-to-trim.md).

**How it showed.** By attacking the fix of [S22](S22-too-short-a-run-to-trim.md). With one of two regions halted, a minute of restarts left seven times as much on the disk as a mate had.

**Cause.** The start moved on to the next segment without a flush. So it trimmed before any compaction, and every old segment still seemed to be needed by the halted region.
And it could not move on at all if an entry was waiting for a flush. One always is on a server that has lost a seat.

**Fix.** Such a start uses ordinary flushes: first until all that is overdue has been copied, and then until the log has moved on. So the usual rules say what may be deleted, and when.

**Cost.** A start that follows a short run and finds its segment full takes a few more syncs, and copies what its halted regions need.

**Tests.** `a_server_that_dies_before_any_job_is_done_trims_its_disk_past_a_halted_region`, `a_server_that_has_lost_a_seat_and_dies_before_any_job_is_done_still_trims_its_disk`.

**Attacked.** A second reader cut the power at every write of 400 such starts beside a halted region (`a_power_loss_at_any_moment_of_a_start_that_trims_loses_no_vote_lock_or_block`). Nothing was lost.
By reading, both loops end: the overdue horizon does not move during a start, and a job that fails ends it with an error.
Its changed test is [as strict](../changed-tests-exit-codes.md) as before.
