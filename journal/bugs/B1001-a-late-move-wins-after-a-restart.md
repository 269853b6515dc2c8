# B1001. After a restart, a TAK marker takes a move that came late

**State:** open

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A fire got two events, of which the second was stamped 1 s earlier, and was `late`. The bridge was restarted, and the fire took the second. It stays so until its next event.

**Cause.** taky greets a new link with the last event that came, and not with the newest. So it shows a phone that connects then the same place. The world does not keep an event's time.

**Weighed, and not built.** The world could remember the late event by a tombstone, as for [B732](B732-a-deleted-marker-after-a-restart.md).
With the same key, a new bridge must stop removing what has a tombstone, and a marker whose entity was never made would then be lost.
With a second key, each new marker needs two questions, and its first report must also wait until the bridge has seen whether it has an entity, in every region.
Either risks a lost or delayed fire, to mend a place that is under 5 s older, and that [may be the right one](B800-a-slow-clock-looks-like-a-slow-link.md).

**Tests.** `test_a_move_that_came_late_stays_so_when_the_bridge_is_restarted` is expected to fail.
