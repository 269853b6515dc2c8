# B3320. A TAK bridge's restart brings back markers that staff have retired

**State:** fixed in part

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** All five came back, with no new event. Format 11 does the same.

**Cause.** A thing that has no entity is reported, even at a place that this world has had.

**Fix.** A record says in which world, and by which tick, an entity has had its place. That is noted when a row is confirmed, or when such an entity is adopted. A new event clears it, and so does the bridge's own removal, before that leaves.
A thing with no entity is then given none if this world has had it, or its parent had before they parted.

**Left.** A marker still comes back if the bridge is killed within 50 ms of its report's confirmation, and the marker is retired before the next bridge starts. That looks like a row which never arrived.
So does one that was retired under a bridge of format 11, or in a world that is neither this one nor its parent.

**Cost.** 37 bytes a record, and a third write of most events. No report waits for another sync.

**Tests.** `test_a_restart_brings_back_no_marker_that_staff_have_retired`, `a_marker_that_was_retired_comes_back_only_with_a_new_event` and `a_marker_whose_entity_the_bridge_was_replacing_gets_its_next_after_a_kill`.
