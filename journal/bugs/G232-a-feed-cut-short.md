# G232. TAK was cut short in silence, and lost the few among the many

**State:** fixed

**How it showed.** Among 24,000 cars, TAK showed 4 of 50 engines. Neither the feed nor the log said that it had reached its limit.

**Fix.** Each agency's entities of each kind take turns at a sample's places, for up to 1,000 turns. A stream that is a sample has a marker that says so, a document has `left_out`, and the log has a line.
The cap keeps a large sample even, so that the map still shows where the crowds are, and bounds what a scan keeps.

**The limit.** Engines are still crowded out by cars of their own agency that have names too. The feed says that it is a sample.

**Test.** `test_a_feed_that_is_cut_short_keeps_the_few_and_says_so`.

**Attacked.** The first trial's own script still showed 5 of 50 engines, since its nameless cars were of the same agency. Those with attributes are now a class as well:
`test_a_sample_keeps_named_engines_among_their_own_agencys_nameless_cars`, and for the limit `test_a_feed_says_that_it_is_cut_short_though_all_are_of_one_class`.
