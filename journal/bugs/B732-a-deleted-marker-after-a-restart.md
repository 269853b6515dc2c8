# B732. A deleted TAK marker comes back when the bridge is restarted

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** A fire that had been deleted with `t-x-d-d` was in the world again after a restart of the bridge. It stays until it is stale or deleted again.

**Cause.** taky keeps a marker until it is stale, whatever is deleted, and greets each new link with it. A running bridge remembers the deletion ([B708](B708-an-older-packet-won.md)). A new one cannot tell this marker from one that was placed while it was down.

**Fix in format 10.** The world remembers. The last event of a thing that goes before that is stale gets a key of its own, from a hash, and the bridge removes that key. Its home keeps a tombstone for 12,000 ticks, which the bridge renews every 1,000 until the event is stale.
So does an event that came late, since taky repeats the last that came.
A bridge asks about each thing's first event with a removal from tick 0, which only such a tombstone supersedes. No phone's clock decides that a marker is deleted, and one that was placed anew is another event.
A marker with no entity waits for the answer, however long that takes. The event's key is chosen to have the marker's home, without which it could get no entity anyway.

| weighed, and not built | why not |
| --- | --- |
| A file of deletions. | A bridge is promised to need no disk. |
| Dating the greeting by its own time, so that the removal of the marker's own key wins. | A marker that was placed anew in a pause, or by a slow phone, would be lost. |
| Sending the server a stale event for the marker. | It speaks in another's name, and `--only in` forbids it. |

**What is left.** Take two histories. In one a marker is placed while the bridge is down. In the other it is placed and deleted then. taky greets the new bridge with the same bytes, and the world has seen neither.
So any bridge is wrong in one of them, as is every phone that connects.

The same goes for a deletion in a pause, or in a halt of the marker's home, if the bridge is killed before that ends. The world takes nothing then, and a bridge keeps nothing on disk, so the next has the same inputs as if there had been none.
A server that forgets deleted markers closes both cases.

A second reader checked both arguments. They hold for a bridge that keeps nothing on disk, and stores nothing at the TAK server, where every phone would get it.

Two limits have no such proof. The marker comes back if no bridge has run for 11,000 ticks, since a region keeps no record for longer. Only an entity lasts, and everyone would see it.
So it does in a branch, as a tester of the clients found, since a branch has no tombstones from before its tick. Carrying them over [would give recordings different ids](R708-branch-revives-removed-key.md), unless a new format's events told of them.

A third limit, of 20,000 deleted markers, is gone. Up to 100,000 are kept, as many as the things that a bridge follows. Each further 20,000 add 1,000 ticks between renewals, so they take no more of the quotas, and a bridge may be down for that much less.

**Cost.** A new TAK thing appears one round trip later. Its question leaves a record under `records_max`, and so does each renewal. Finding the key takes about as many hashes as the world has regions.

**Checks.** Of 2,000 fires on taky, 200 were deleted. Without the fix a restart brought all back. With it none showed, and the others kept their ids, through four restarts: one of them in a pause, and one 13,000 ticks later.
For the second fix, a stand-in for taky had 6,000 fires, of which 5,000 were deleted. The bridge was restarted four times, once just before a pause and once in a halt. With the first fix 1,587 to 3,271 came back, and with the second none. No live one was lost.
With 30,000 of 30,100 deleted, none came back in a restart, and none was lost.

**Tests in format 10.** `test_a_deleted_marker_stays_so_when_the_bridge_is_restarted`, which was seen to fail without the second fix. In `tracks/tests.rs`, the six from `a_greeting_that_the_world_knows_as_deleted_is_kept_so_until_it_is_stale` on.
The first runs at the default tick rate and at 1 Hz. `many_tombstones_are_all_kept_and_are_renewed_less_often` was seen to fail with the limit of 20,000.
`test_a_marker_that_was_deleted_while_the_bridge_was_down_stays_so` and `test_a_marker_that_was_deleted_stays_so_in_a_branch` are expected to fail.

**Attacked.** No live marker of 4,502 was lost in three restarts. A second reader found the first fix's test less strict than the one that it replaced: a marker could come back, if it went again. The test now looks at every tick.
That fix had five gaps, which a second has closed. A marker came back if its last move was `late`, if its `time` was still ahead, if a newer event that was stale had removed it, or if its tombstone had failed once.
And it was shown if the answer took over a second, for good if a pause or a long halt overtook the question. A tester of the clients found the two cases with halts too, and those scripts now pass.

**Fix in format 11.** The tombstones are gone, and the bridge has a file: see [the bridge's memory](../tak-memory.md). That mends a deletion in a pause, a long stop and a branch.
A deletion while no bridge had a link is a limit, so a marker that has had no event since is tagged `unconfirmed`.

**Tests.** `test_a_deletion_in_a_pause_outlasts_a_kill`, `test_a_marker_that_was_deleted_stays_so_in_a_branch` and `test_a_marker_that_may_have_been_deleted_while_the_bridge_was_down_is_unconfirmed`.
