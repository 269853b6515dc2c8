# B732. A deleted TAK marker comes back when the bridge is restarted

**State:** open

**Found by.** A tester of the bridges.

**How it showed.** A fire that had been deleted with `t-x-d-d` was in the world again after a restart of the bridge. It stays until it is stale or deleted again.

**Cause.** taky keeps a marker until it is stale, whatever is deleted, and greets each new link with it. A running bridge remembers the deletion ([B708](B708-an-older-packet-won.md)). A new one cannot tell this marker from one that was placed while it was down.

**Fix.** None. These were weighed, and not built. A file of deletions breaks the promise that a bridge keeps nothing on disk. Dating the greeting by its own time lets the world's removal win, but only for 6,000 ticks, and loses every older marker that is live. Sending the server a stale event for the marker speaks in another's name, and `--only in` forbids it.

**Why none is whole.** Take two histories. In one a marker is placed while the bridge is down. In the other it is placed and deleted then. taky greets the new bridge with the same bytes, the world has seen neither,
and no file of the bridge's could differ. So any bridge is wrong in one of them, as is every phone that connects. A deletion that the earlier bridge heard could be kept, but only on disk, or in the world for 6,000 ticks.

**Cost.** None.

**Tests.** `test_a_deleted_marker_stays_so_when_the_bridge_is_restarted`, which is expected to fail.
