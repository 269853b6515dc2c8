# G132. After one stall, a gateway on a fast clock or a long link called its regions stale for good

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** The world ran at 10x, the gateway was 30 ms from the servers, and they all stood still for a second. 25 s later every region was healthy, but open watches, GeoJSON and the map still
named them all as stale, each 7 ticks behind. A watch gave no cursor any more.

**Cause.** A region that has been late is not waited for until it has nearly caught up. That meant five ticks, which at 10x are 25 ms. A block that is not waited for is always as late as its way is long,
so a region that was further away never came close enough (`gateway/src/live/pump.rs`).

**Fix.** A region is waited for again once it is less than half a second behind by the wall clock. That is how long a region that was never late is waited for, so a stall leaves no trace.

**Cost.** A region that is between a quarter and half a second late can hold up the picture again sooner. No wait is longer than before.

**Tests.** `a_region_that_has_stalled_once_is_waited_for_again_at_any_speed`. A planted bug in `lab/planted/pictures.toml`.
