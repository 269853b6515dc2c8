# G128. A reader waited for a source that said it was far behind

**State:** fixed

**Found by.** The simulator: seed 3000084012032, whose course the fix of [G125](G125-a-region-left-behind.md) had changed.

**How it showed.** The commander was told that a region keeps nothing from before tick 797, and so lost a command's answer. It needed tick 667, in a world that kept 37 ticks.
Its source had restarted, two replicas refused it, and it turned to the fourth, which was cut off at tick 118 and said so. The first was back and said that it had the block, but had deleted it before it was asked.

**Cause.** A replica that no others bear out was asked for a block only once it had said ten times that it had it, whatever the source said of itself.

**Fix.** One answer is enough if the source says that it is more than ten ticks behind the stream (`Inquiry::lone_claim`). The oldest claim is tried first, so a liar's cannot be the one every time.

**Cost.** While its source is that far behind, a stream may ask another replica for a block a second sooner. It still loses its place if it can reach no replica that has the block for `keep_ticks`.

**Tests.** `a_reader_whose_source_says_that_it_is_far_behind_soon_tries_a_replica_that_has_more`. The seed is in `seeds_that_once_failed_pass`.

**Attacked.** By reading, and not on real processes. A liar that claims to be ahead gains only a request beside the source's, and its blocks are still checked. The seed passes, as do 30 new ones.
