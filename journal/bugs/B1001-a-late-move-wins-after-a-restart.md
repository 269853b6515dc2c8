# B1001. After a restart, a TAK marker takes a move that came late

**State:** fixed, within the limits of [B732](B732-a-deleted-marker-after-a-restart.md)

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A fire got two events, of which the second was stamped 1 s earlier, and was `late`. The bridge was restarted, and the fire took the second. It stayed so until its next event.

**Cause.** taky greets a new link with the last event that came, and not with the newest. The world does not keep an event's time.

**Fix.** The world remembers the late move by a tombstone, as for B732, under a second key. It is written only once the world has confirmed the newer event.
A bridge asks about a marker's first event if the marker may have an entity, and withholds it until it has the answer, or for good if there is a tombstone. Any later event ends that.
So that no fire is lost, a marker that turns out to have no entity gets one all the same, once the bridge has seen every region. The key's home is the region that the move leads to, so no other region's halt holds up the answer.

With B732's own key, a new bridge could not remove what has a tombstone, so that was not built.

**What is left.** As for a deleted marker, the world has no tombstone in a branch, after 11,000 ticks with no bridge, or if the move came while no bridge ran, or in a pause or halt that the bridge did not outlive.
A machine's report gets none, since its next report mends it.

**Cost.** A restart takes two questions for each marker, and not one, and each leaves a record under `records_max`. Late moves count among the 100,000 tombstones.

**Checks.** Of 3,000 fires on taky, 1,800 had a late move. Some were then deleted, moved or placed while the bridge was down, or had their entities removed.
All were right after each of five restarts, of which one was in a pause, and one had its greeting after the bridge had adopted the entities.
With 20,000 fires, a restart took 23 s against 22 before, in one run of each.

**Tests.** `test_a_move_that_came_late_stays_so_when_the_bridge_is_restarted`, which was seen to fail without the fix. It used to send both events at once, so a slow handshake could leave the bridge with only the second.
`a_late_move_gets_a_tombstone_once_the_world_has_the_newer_one`, `a_greeting_that_was_late_is_withheld_only_from_a_marker_that_has_an_entity` and `a_marker_whose_greeting_is_withheld_is_still_moved_and_deleted`.
