# B707. Cursor-on-Target's way to cancel a track was ignored

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** A newer event whose `stale` was not after its `start` counted as `late`, and the fire stayed for the hour that the older one had asked for.

**Cause.** The decoder dropped every event with no lifetime.

**Fix.** Such an event ends its thing, if it is the newest.

**Cost.** None.

**Tests.** `test_markers_that_were_deleted_or_dropped_stay_so_when_their_old_events_come_again`.
