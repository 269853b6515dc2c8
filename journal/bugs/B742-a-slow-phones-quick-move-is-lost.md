# B742. A move from a TAK phone with a slow clock is lost within 5 s of another phone's event

**State:** fixed, but for B800

**Found by.** A tester of the bridges' fixes.

**How it showed.** It is what remains of B733. The move is counted as `late`. So is an event with an earlier `time` that cancels a track by being stale, at any distance.

**Cause.** An event does not say which phone sent it, so this one looks like an older event that a newer one has overtaken.

**Fix.** Under [the rule of order](../tak-order.md), only a machine's report is late for coming straight after another. An event that cancels a track is a removal, as `t-x-d-d` is.

**What is left.** [B800](B800-a-slow-clock-looks-like-a-slow-link.md).

**Cost.** A move of a marker that is 5 s or more older than the last is taken, as in `066d6f8d`.

**Tests.** `a_phone_whose_clock_is_slow_moves_a_marker_that_another_has_just_placed`, `an_event_tells_whether_any_phone_may_have_sent_it`, `phones_with_wrong_clocks_move_and_delete_a_marker_straight_after_each_other`.
