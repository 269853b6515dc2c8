# B703. A restarted bridge dropped the deletion of a marker that it had not heard

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** After a restart in a pause, a deleted fire stayed for five minutes.

**Cause.** The removal of an unknown key was ignored, and the bridge learns of an earlier one's keys only after the clock has run for 3 s.

**Fix.** Until it has seen every region, it sends the removal of an unknown key too.

**Cost.** A few needless removals in that time.

**Tests.** `an_unknown_thing_is_removed_only_while_an_earlier_bridge_may_have_left_it`.
