# B744. A TAK deletion that was held up removes a marker that was placed anew

**State:** limit

**Found by.** A tester of the bridges, on real processes.

**How it showed.** A deletion that was 1 s older than the marker came 6 s after it, and removed it. `066d6f8d` does that too.

**Cause.** It looks like the deletion of a phone whose clock is slow, which must count.

**Tried.** A deletion that had taken 3 to 15 s longer than the marker was called late. That lost the deletion of a phone that was slow by as much ([B820](B820-a-slow-phones-deletion-was-lost.md)), and was undone.

**Why no rule has both.** [The proof](../tak-order.md#no-rule-is-always-right) has a pair of histories that the bridge cannot tell apart. The manual promises the other of the two: "A deletion counts whatever its `time`".

**The answer.** The deletion counts, and the log names the marker. Nothing is left to tag.

**Tests.** `a_deletion_counts_whatever_its_time` and `deeds_that_are_held_up_never_beat_later_ones_unnoticed`.
