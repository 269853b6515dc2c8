# G165. A Python watch called living entities `gone` when it began again while their region was stale

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A region's group was down, and the gateway was restarted. The watch's next update listed every entity of that region in `gone`, which means retired or out of the area. They came back with the region.

**Cause.** A gateway that has just started knows nothing of a region that is down, and says so in `stale`. The package took all that a new snapshot lacked for gone (`python/src/baton/watch.py`).

**Fix.** It follows the gateway's own rule: an entity that may be in a stale region is gone only once no region is stale. Meanwhile it stays in the table while the gateway knows nothing of its region, and is otherwise left out.
The entities of another world, such as a branch's parent, are gone at once.

**Cost.** An entity that really went while the gateway was away is listed in `gone` only when no region of the watch is stale.

**Tests.** `test_nobody_is_gone_because_a_new_snapshot_lacks_a_stale_region`, `test_those_that_never_turn_up_leave_the_table_and_are_gone_once_no_region_is_stale`, and for the other side `test_a_stale_region_that_is_known_as_of_a_tick_has_only_the_entities_of_that_tick` and `test_the_entities_of_another_world_are_gone_at_once`.

**Attacked.** The first case passes. But the first fix kept an entity that had been retired while the gateway was away, though its stale region was known as of a later tick. That is fixed, as above, and the case passes.
A second tester found that it now drops such an entity, and calls none gone while the gateway knows nothing of the region.
