# S15. Rot in a checkpoint or a logged block was never mended

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** A running server whose checkpoint had rotted went on offering it, and then gave no chunk. It called itself
healthy, so its mates' sound copies could be replaced. A block that had rotted in the log was likewise only not served.

**Cause.** Only a start checked a checkpoint, and only the newest. Only rot in events led to a fetch.

**Fix.** A read that finds rot warns, and makes a gap for the backfill. The checkpoint is no longer offered meanwhile, and nothing
older is trimmed in favour of it. A request for a chunk that does not exist is no sign of rot. What is never read is still not
checked: it is deleted after a few minutes.

**Cost.** None.

**Tests.** `an_older_checkpoint_that_has_rotted_is_no_longer_offered_and_is_fetched_again`,
`a_block_that_has_rotted_in_the_log_is_fetched_again`.

**Attacked.** Rot that only compaction or a mate's catching up met was still not fetched again: [S43](S43-rot-that-no-client-has-met.md).
