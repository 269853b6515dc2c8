# B800. A TAK phone with a slow clock cannot be told from one with a slow link

**State:** open, and no rule can close it

**Found by.** It is what remains of B742 and B744.

**How it showed.** A phone that is 30 s slow moves a marker 25 to 30 s after another placed it, and the move is `late`. The other way round, an event that was held up and is over 5 s older than the last is taken. `066d6f8d` does both too.

**Cause.** The two give the same bytes at the same times: see [the rule of order](../tak-order.md).

**Tests.** `a_slow_phone_moves_a_marker_just_as_its_clock_nears_the_markers_time`, which is expected to fail.
