# G3352. Crews in a cut-off area locked out crews elsewhere

**State:** fixed in part

**Found by.** A tester who played an exercise, on real processes.

**How it showed.** One group was down, and 24 crews there each gave an order. Another person's order, for a unit in a sound region, failed after 10 s as `exhausted`.

**Cause.** A unit's name is checked by a find. Eight searches run at once, and one for an entity in a silent region keeps its thread for the whole timeout.

**Fix.** A find that has had no answer for half a second also asks the servers once, which needs no thread. Up to 64 may do so at a time.

**Cost.** Such an order takes half a second longer than usual, and a slow search asks once more.

**What is left.** One person's batch is still checked eight units at a time, before any order is issued. So its units in a silent region delay its others. No test shows that.

**Tests.** `test_crews_in_a_halted_region_lock_out_no_crew_elsewhere` fails without the fix.
