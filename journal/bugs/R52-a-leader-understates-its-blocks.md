# R52. A leader that called its long blocks short had each sent five times

**State:** fixed

**Found by.** A second reader, attacking the fix of [R9](R9-replica-stays-behind.md).

**How it showed.** A leader told one mate, on a link of 20 Mbit/s, that its blocks' inputs had no bytes. Ten lists of 250 KB that this mate lacked crossed its link 50 times, mostly from honest mates.

**Cause.** [R9](R9-replica-stays-behind.md)'s waits apply to long blocks, and only the builder's word tells a block's size. Nothing signs it, so no other mate sees the lie.

**Fix.** At the commit a replica compares the size that it was told with the true one. From then on all outlines of a builder that has understated one count as long, as those that are passed on do (`Consensus::check_size`).

**Cost.** None for honest leaders. A liar gets the copies of about one block in each region, and again after its victim restarts.

**Tests.** `a_leader_that_understates_its_blocks_cannot_have_each_cross_a_link_many_times`.

**Attacked.** First by reading. Nobody can frame an honest leader, since an outline that is passed on counts as the longest. The mark is also lost when the victim catches up by a checkpoint, which gives the liar one more block. In runs, the liar understated by one byte, by a factor of 20, or every second block, and sent its outlines up to 130 ms late. Ten lists never came in more than 14 copies.
