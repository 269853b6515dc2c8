# G3209. One wide watch fills a gateway's link for good

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** Nothing moved among 217,600 named residents. On a link of 100 Mbit/s, after 75 s and 940 MB, all 1,088 sound regions were stale, and commands took 3 s. Wide snapshots failed there too.

**Cause.** Every chain was asked for its whole lists at once, and another replica every 100 ms. Answers that came after the deadline were dropped. Servers give changes only from their last 40 ticks, so whatever did come was soon too old, and was sent whole again. Each watch did all of that by itself.

**Fix.** A client has no more bytes of whole lists on their way than have come in the last 300 ms, or 512 KiB. It asks another replica only once an answer has had its time at 1 MB/s, so a liar that trickles is passed over. It waits up to 1.5 s for those that are on their way at the deadline.
All watches of the same classes share one poller, and look at every fourth tick by number. A wide snapshot whose lists do not come in time reads the regions whole. The tester's watch was whole after 4 s and 33 MB.

**Cost.** A cold wide read takes a few more round trips, which was not timed. A silent replica holds up a chain's first lists for up to 1.5 s. A link of under 1 MB/s can still be filled, and so can one at a speed at which 40 ticks pass before an answer.

**Tests.** `lists_that_take_seconds_on_the_link_are_all_had_in_the_end_and_kept_current`, and `many_wide_watches_have_each_regions_lists_sent_once_for_all`, in which 40 watches had 8,870 lists sent. Both failed without the fix.
