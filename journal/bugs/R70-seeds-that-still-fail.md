# R70. A few simulator seeds failed for causes that were not all known

**State:** fixed

**Found by.** The simulator.

**How it showed.** Four seeds failed. In none of them did the audit find a breach.

**Cause.** Three were traced to other bugs: 1000077010030 to [L30](L30-batches-forwarded-again-and-again.md), 1000000031835 to [L32](L32-a-long-wait-in-a-group-of-ten.md),
and 1000000007338 to [R30](R30-links-below-the-least.md).

In 3000077015006 a reader is told, truly, that a tick is no longer kept. That world keeps 49 ticks, and for 11 s its servers never serve for longer than a few tenths of a second between power cuts.
[R84](R84-delays-cut-off-the-observer.md) spares the reader delays then, but has two gaps. The simulator forgets the peril while all servers are down, and frames that are delayed already hold up those behind them.
Yet the reader also missed several such spells on links with no delay. It left a replica that was catching up alone for up to 400 ms, even after a restart. A test in made-up time showed that this alone loses a reader its place.

**Fix.** See those bugs. For the last, a rest begins at 50 ms again on each new connection, and grows by a quarter where it doubled. Asking every 50 ms for good was tried, and would be eight times the load.
The simulator's two gaps are left, so a storm may still cut off a reader that the judge holds to be connected.

**Cost.** A client asks a replica that is catching up about seven more times in the first two seconds of each connection.

**Tests.** Theirs, and `a_reader_keeps_its_place_while_its_servers_restart_several_times_a_second`, which replaces `the_seeds_that_are_not_yet_explained_pass`.
It is now a test of the client in made-up time, since any change steers the seed. That is in `seeds_that_once_failed_pass`.

**Attacked.** A second reader finds the new test at least as strict. It fails if rests double as they did, and the seed that it replaces must now pass, where it had to fail.

The seed failed once more on a later build, with the observer told of tick 761, and was traced frame by frame. The cause was the simulator's second gap, and not [R88](R88-a-region-further-ahead-than-it-keeps.md): no command was involved.
For 27 s the observer asked each of the four replicas for its next block, 143 times in all, over links that were delayed for longer than they lasted. It was 29 ticks behind at the healing, so not in peril, and its last requests were still 0.6 s from arriving.
By then the group had caught up with the clock and trimmed that block. The client could have done nothing else, and any change to the servers may steer the seed there again.

It did so on one build of format 9, for the commander, 1.1 s after the healing. That was not traced. Its round trips to all eleven servers had been 1.4 to 3.7 s until then, which fits the second gap.
Unrelated changes then steered the seed away, so the gap is still open.

It failed again after [direct sending](../direct-sending.md) dropped the fixed wait: a client is told of tick 600, after 68 starts of servers in about 3 s.
The observer was 133 to 233 ticks behind, yet counted as safe in each blackout, and was given new delays then. That first gap is now closed, and the seed passes.
The mend also steers the seed, so that proves little, and the second gap is still open.

It failed again after the fixes of bugs in format 9, and was traced. The client was 39 ticks behind, which is just safe. Its region then played 100 ticks in 0.7 s, while up to 2.3 s of delayed frames stood on its links.
That is the second gap, and it is now narrower: when a client begins to be spared delays, those under way end too, in order. The judge and the seed are unchanged, and so is the condition for sparing.
`frames_that_were_delayed_before_a_peril_hold_up_none_after_it` tests it. This steers the seed too, and the storm is milder for a client in peril.
A second reader found the old test wrong, by this trace, and the new one as strict about the promise. Delayed frames still stand if the peril came first, or the delay had just ended.
