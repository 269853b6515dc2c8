# B708. An older packet beat a newer one, and a deleted marker came back

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** A TAK event that was 30 s older put a crew back by 372 m. A DIS state undid a later deactivation, and the other way round. After a broken link, taky's greeting brought back a deleted fire.

**Cause.** Removals had no stamps, a removed thing was forgotten, and any stamp over 5 s old was taken for a clock that had begun again.

**Fix.** Every packet has a stamp, and `order.rs` keeps the newest of at least the last 100,000 things, gone or not. A TAK event is late at any age, unless the newest was stamped ahead and this one was sent after that came. DIS keeps the rule of 5 s, now also across the hour.

**Cost.** Up to 200,000 stamps in memory. A deletion from a phone whose clock is so slow that it predates the marker is `late`. A bridge keeps nothing on disk, so after its restart taky's greeting still brings a deleted marker back.

**Tests.** `test_markers_that_were_deleted_or_dropped_stay_so_when_their_old_events_come_again`, `removals_overtake_and_are_overtaken_also_across_the_hour`, `an_older_event_is_late_if_it_is_overtaken_repeated_or_stale`. The rule for TAK has since been replaced: see [B733](B733-a-slow-phone-was-ignored.md).
