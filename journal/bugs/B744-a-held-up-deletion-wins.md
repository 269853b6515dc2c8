# B744. A TAK deletion that was held up removes a marker that was placed anew

**State:** fixed for a delay of 3 to 15 s

**Found by.** A tester of the bridges, on real processes.

**How it showed.** A deletion that was 1 s older than the marker came 6 s after it, and removed it. `066d6f8d` does that too.

**Cause.** It looks like the deletion of a phone whose clock is slow, which must count.

**Fix.** Under [the rule of order](../tak-order.md), such a deletion is late.

**What is left.** [B800](B800-a-slow-clock-looks-like-a-slow-link.md).

**Cost.** A phone that is slow by as much loses a deletion that it makes within seconds of the marker's last event. The manual had said: "A deletion counts whatever its `time`".

**Tests.** `a_deletion_that_was_held_up_leaves_a_marker_that_was_placed_anew`, `deeds_on_a_link_that_stalls_never_beat_later_ones`.
