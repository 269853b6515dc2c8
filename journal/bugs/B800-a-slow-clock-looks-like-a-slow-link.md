# B800. A TAK phone with a slow clock cannot be told from one with a slow link

**State:** open, and no rule can close it

**Found by.** It is what remains of B742 and B744.

**How it showed.** A phone that is 30 s slow moves a marker 25 to 30 s after another placed it, and the move is `late`. The other way round, an event that was held up and is over 5 s older than the last is taken. `066d6f8d` does both too.
A marker that a library sends with `how="m-g"` counts as a machine's report, so a slow phone's move within 5 s of its last event is `late`. A slow phone that has sent only one event has its next misdated, if that is a greeting.

**Cause.** The two give the same bytes at the same times: see [the proof](../tak-order.md#no-rule-is-always-right).

**Tests.** `a_slow_phone_moves_a_marker_just_as_its_clock_nears_the_markers_time`, `a_move_of_a_marker_that_was_held_up_for_long_is_late`, `a_slow_phone_moves_a_marker_whose_events_say_that_a_machine_sent_them` and `a_single_event_shows_its_clock`, which are expected to fail.
