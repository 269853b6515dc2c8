# L8. A replica that was slow itself found the leader's next block late

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** One slow replica, and a liar that withheld its vote, deposed an honest leader. Seeds 40125774 and 40197248 showed this.

**Cause.** A block counts as arriving no sooner than our own last height began. It was then blamed for lacking the ticks that were due by that time.

**Fix.** A block that came while we were behind counts as fresh if f+1 have prevoted it, as one that we missed already did (`Consensus::review`).
One of those is honest, and has judged it.

**Cost.** None.

**Tests.** `a_replica_that_was_slow_to_get_one_block_does_not_find_a_later_one_late`.
