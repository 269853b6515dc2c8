# B732. A deleted TAK marker comes back when the bridge is restarted

**State:** fixed for a deletion that a bridge has heard, and open for one while none runs

**Found by.** A tester of the bridges.

**How it showed.** A fire that had been deleted with `t-x-d-d` was in the world again after a restart of the bridge. It stays until it is stale or deleted again.

**Cause.** taky keeps a marker until it is stale, whatever is deleted, and greets each new link with it. A running bridge remembers the deletion ([B708](B708-an-older-packet-won.md)). A new one cannot tell this marker from one that was placed while it was down.

**Fix.** The world remembers. A deleted marker's last event gets a key of its own, from a hash, and the bridge removes that key. Its home keeps a tombstone for 12,000 ticks, which the bridge renews every 1,000 until the event is stale.
A new bridge asks about each greeting with a removal from tick 0, which only such a tombstone supersedes. No phone's clock decides that a marker is deleted, and one that was placed anew is another event.
With no answer in a second, the marker is shown, and an answer that comes later removes it.

| weighed, and not built | why not |
| --- | --- |
| A file of deletions. | A bridge is promised to need no disk. |
| Dating the greeting by its own time, so that the removal of the marker's own key wins. | A marker that was placed anew in a pause, or by a slow phone, would be lost. |
| Sending the server a stale event for the marker. | It speaks in another's name, and `--only in` forbids it. |

**What is left.** Take two histories. In one a marker is placed while the bridge is down. In the other it is placed and deleted then. taky greets the new bridge with the same bytes, and the world has seen neither.
So any bridge is wrong in one of them, as is every phone that connects.

The marker also comes back if no bridge has run for 11,000 ticks, if the bridge was killed before the world took the tombstone, as in a pause, or if the tombstone's home does not answer within `--timeout`.
So it may beyond 4,096 deleted markers or greetings, or while its `time` is still ahead.

**Cost.** A greeting of an unknown thing waits for one round trip, or at most a second. It leaves a record under `records_max`, and so does each renewal.

**Checks.** Of 2,000 fires on taky, 200 were deleted. Without the fix a restart brought all back. With it none showed, and the others kept their ids, through four restarts: one of them in a pause, and one 13,000 ticks later.

**Tests.** `test_a_deleted_marker_stays_so_when_the_bridge_is_restarted`, `a_greeting_that_the_world_knows_as_deleted_is_kept_so_until_it_is_stale`, `a_greeting_is_taken_if_no_answer_comes_and_a_later_event_whatever_the_answer`.
`test_a_marker_that_was_deleted_while_the_bridge_was_down_stays_so` is expected to fail.

**Attacked.** No live marker of 4,502 was lost in three restarts. But if a marker's last move was `late`, the tombstone is for another event than the one that taky repeats, and the marker comes back. That case has no test.
