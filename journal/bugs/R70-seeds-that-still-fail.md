# R70. A few simulator seeds failed for causes that were not all known

**State:** fixed in part

**How it showed.** Four seeds failed. In none of them did the audit find a breach.

**Cause.** Three were traced to other bugs: 1000077010030 to [L30](L30-batches-forwarded-again-and-again.md), 1000000031835 to [L32](L32-a-long-wait-in-a-group-of-ten.md),
and 1000000007338 to [R30](R30-links-below-the-least.md).

In 3000077015006 a reader is told, truly, that a tick is no longer kept. That world keeps 49 ticks, and for 11 s its servers never serve for longer than a few tenths of a second between power cuts.
[R84](R84-delays-cut-off-the-observer.md) spares the reader delays then, but has two gaps. The simulator forgets the peril while all servers are down, and frames that are delayed already hold up those behind them.
Yet the reader also missed several such spells on links with no delay. It leaves a replica that was catching up alone for up to 400 ms, which is the likely reason.

**Fix.** See those bugs. R84's was meant for the last seed, which passed with it only until the next change to the servers.
Two more were tried, from the moment of peril on: the simulator remembers the peril, and the client asks every 50 ms. The seed fails with either alone and passes with both.
They were not kept, since every client would then ask a replica that is catching up eight times as often, and one seed is too little to show that this is enough.

**Cost.** None.

**Tests.** Theirs. `a_reader_keeps_its_place_while_its_servers_restart_several_times_a_second` is expected to fail, and replaces `the_seeds_that_are_not_yet_explained_pass`.
