# B744. A TAK deletion that was held up removes a marker that was placed anew

**State:** open, and no rule can close it without losing deletions

**Found by.** A tester of the bridges, on real processes.

**How it showed.** A deletion that was 1 s older than the marker came 6 s after it, and removed it. `066d6f8d` does that too.

**Cause.** It looks like the deletion of a phone whose clock is slow, which must count.

**Tried.** A deletion that had taken 3 to 15 s longer than the marker was called late. That lost the deletion of a phone that was slow by as much ([B820](B820-a-slow-phones-deletion-was-lost.md)), and was undone.

**Why no rule has both.** [The proof](../tak-order.md#no-rule-is-always-right) has a pair of histories that the bridge cannot tell apart. The manual promises the other of the two: "A deletion counts whatever its `time`".

**Tests.** `a_deletion_that_was_held_up_leaves_a_marker_that_was_placed_anew` and `deeds_on_a_link_that_stalls_never_beat_later_ones`, which are expected to fail.
