# B3704. A callsign or kind that changed in a pause was lost if the TAK bridge restarted

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** After four more events that said `Engine 9` and a fire, the world still had `Engine 7` and a vehicle.

**Cause.** The memory had the change, so the next bridge saw none. That the world was still owed it was not saved.

**Fix.** The parts that are owed are saved with the event, and cleared once the world has them.

**Left.** The clearing is saved up to 50 ms later. After a kill in that time the part is given again, over any name given since.

**Cost.** One more record for each change.

**Tests.** `test_a_callsign_and_a_kind_that_change_in_a_pause_outlast_a_kill` failed without the fix.
