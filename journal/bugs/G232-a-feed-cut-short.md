# G232. TAK was cut short in silence, and lost the few among the many

**State:** fixed

**How it showed.** Among 24,000 cars, TAK showed 4 of 50 engines. Neither the feed nor the log said that it had reached its limit.

**Fix.** Each agency's entities of each kind take turns at a sample's places, for up to 1,000 turns. A stream that is a sample has a marker that says so, a document has `left_out`, and the log has a line.
The cap keeps a large sample even, so that the map still shows where the crowds are, and bounds what a scan keeps.

**The limit.** Engines that belong to the same agency as the cars share their class. They need an agency of their own, or a filter.

**Test.** `test_a_feed_that_is_cut_short_keeps_the_few_and_says_so`.
