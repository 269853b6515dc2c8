# G132. After one stall, a gateway on a fast clock or a long link called its regions stale for good

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** The world ran at 10x, the gateway was 30 ms from the servers, and they all stood still for a second. 25 s later every region was healthy, but open watches, GeoJSON and the map still
named them all as stale, each 7 ticks behind. A watch gave no cursor any more.

**Cause.** A region that has been late is not waited for until it has nearly caught up. That meant five ticks, which at 10x are 25 ms. A block that is not waited for is always as late as its way is long,
so a region that was further away never came close enough (`gateway/src/live/pump.rs`).

**Fix.** A region is waited for again once it is less than half a second behind by the wall clock. That is how long a region that was never late is waited for, so a stall leaves no trace.

**Cost.** A region that is between a quarter and half a second late can hold up the picture again sooner. No wait is longer than before.
Polling readers share one picture. So while anybody polls a region that is 0.4 s late, GeoJSON of a sound region takes 0.67 s instead of 0.02 s, and at worst 1 s.

**Tests.** `a_region_that_has_stalled_once_is_waited_for_again_at_any_speed`. A planted bug in `lab/planted/pictures.toml`.

**Attacked.** The first cases were run again on real processes, at 10x and 30 ms, 5x and 60 ms, and 1x and 300 ms, and pass. Then one region's blocks were delayed after a stall. At 0.6 s and 1.2 s it stayed stale and held up nothing.
At 0.4 s it is waited for, so GeoJSON of its sound neighbour took 0.7 s instead of 0.02 s, and at most 1 s. The neighbour was never called stale.
An older fault was found: the half second is counted anew for each tick, so a region whose blocks come ever later holds back a whole watch, with nothing named stale. Over a link that was too thin, that reached 15 s before the fix and 11 s after it.
Since the fix, a region that has stalled and come back to within half a second could do so too. Both are fixed: [G161](G161-a-slow-region-drags-a-watch.md).
