# B733. A deletion or a move from a TAK phone with a slow clock was lost

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** A phone that was 30 s slow deleted one fire and moved another, 10 s after they were placed. The first stayed, and the second was 372 m off.

**Cause.** The fix of [B708](B708-an-older-packet-won.md) compared stamps from different phones' clocks, at any age.

**Fix.** A deletion always counts. A live event with an earlier stamp is late only within 5 s of the last, which leaves [B742](B742-a-slow-phones-quick-move-is-lost.md). A repeated event is known by a digest of what it says. The manual's "The event with the latest `time` counts" is gone.

**Cost.** Four digests for each thing. An event that a network holds back for over 5 s is taken.

**Tests.** `a_phone_whose_clock_is_slow_moves_and_deletes_anothers_marker`. `an_older_event_is_late_if_it_is_overtaken_repeated_or_stale` replaces a test that demanded this bug.

**Attacked.** A tester showed that an event which was 1 s older won again after 6 s, and that four deletions made the bridge forget the marker. Both are mended:
`an_event_that_is_a_little_older_is_late_however_long_it_was_held_up` restores the case that the replaced test lost, and `a_marker_that_was_deleted_many_times_is_late_when_it_is_repeated` is new.
