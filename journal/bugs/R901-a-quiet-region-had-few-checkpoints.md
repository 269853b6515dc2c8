# R901. A large, quiet region had a checkpoint only every 16 minutes

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** 100,000 entities stood still. With the first hour's part lost, the five minutes of the second could not be audited or branched.

**Cause.** A checkpoint was kept only once the blocks since the last outweighed it.

**Fix.** The first of each minute is always kept, as the manual says.

**Cost.** A quiet region's recording grows by a checkpoint each minute. [Sizing](../../docs/sizing.md) already allowed for fetching that.

**Tests.** `a_checkpoint_is_kept_once_the_blocks_since_the_last_outweigh_it`, in its last line. It was seen to fail without the fix.
