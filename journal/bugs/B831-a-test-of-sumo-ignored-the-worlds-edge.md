# B831. A test of SUMO expected a car beyond the world's edge

**State:** fixed

**Found by.** A run of all tests, under a load of over 400.

**How it showed.** A car was 2.3 m from its expected place. Its last report was 4.5 m from the western edge, heading west.

**Cause.** The test carried each report on for up to 15 s, but an entity stops at the edge. A second reader worked out the same 2.27 m from SUMO's own output, and found the new test as strict.

**Fix.** The expected place stops there too.

**Tests.** `test_after_an_outage_the_traffic_goes_on_from_the_tick_that_was_reached`.
