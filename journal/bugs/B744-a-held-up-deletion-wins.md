# B744. A TAK deletion that was held up removes a marker that was placed anew

**State:** open

**Found by.** A tester of the bridges, on real processes.

**How it showed.** A deletion that was 1 s older than the marker came 6 s after it, and removed it. `066d6f8d` does that too.

**Cause.** It looks like the deletion of a phone whose clock is slow, which must count.

**Tests.** `a_deletion_that_was_held_up_leaves_a_marker_that_was_placed_anew`, which is expected to fail.
