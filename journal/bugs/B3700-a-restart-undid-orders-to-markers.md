# B3700. A TAK bridge's restart undid confirmed orders to markers

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** Staff drove 20 markers 30 m, and the bridge was restarted. About half jumped back, and all of those that had been placed in a pause.

**Cause.** The fix of B3150 guessed from ticks whether the world had had a place, and reported it whenever it could not tell. An event that the server repeated was reported again too, in format 11 as well.

**Fix.** A bridge writes only what its source has newly said. Each record has the tick of the first row that left with its place, which is synced before that row. The next bridge reports the place only if no row has left, or the entity's last report is older than that tick. So a branch is given only the moves that came after it parted. A record of format 11 is taken to have left at the tick at which it came.

**Other options.** A flag that is saved once the world has confirmed the row is wrong after a kill between the two, and says nothing of a branch.

**Left.** A row that the world takes after a `drive` undoes it, as any report does. That includes a move from a pause which is reported only after a restart.

**Cost.** Up to 8 bytes a record, and most events are written twice. No report waits for another sync.

**Tests.** Both cases of `test_a_restart_undoes_no_order_to_a_marker` failed without the fix. `a_place_is_reported_again_only_to_a_world_that_lacks_it` has the bounds. `test_a_deleted_marker_stays_so_when_the_bridge_is_restarted` and `test_a_restart_changes_nothing_for_events_that_came_out_of_order` waited for the rows of repeated events, which were this bug. They now wait until the bridge has adopted what it found, and then for a later row.
