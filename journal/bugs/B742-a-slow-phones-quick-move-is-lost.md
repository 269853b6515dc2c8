# B742. A move from a TAK phone with a slow clock is lost within 5 s of another phone's event

**State:** open

**Found by.** A tester of the bridges' fixes.

**How it showed.** It is what remains of B733. The move is counted as `late`. So is an event with an earlier `time` that cancels a track by being stale, at any distance.

**Cause.** An event does not say which phone sent it, so this one looks like an older event that a newer one has overtaken.

**Fix.** None. Taking every event in the order of its coming would bring back [B708](B708-an-older-packet-won.md).

**Cost.** None.

**Tests.** `a_phone_whose_clock_is_slow_moves_a_marker_that_another_has_just_placed`, which is expected to fail.
