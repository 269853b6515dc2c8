# T712. One halted region holds up the rows for all the others

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** 300 rows fell due for a halted region. A later one, for a sound region, waited until the halt ended. With 200 it applied at once.

**Cause.** Each row that is under way has a thread, and `UNDER_WAY_MAX` allows 256 for the whole world.

**Fix.** A row waits in a task, so the limit is gone. Only a search for an entity and the reading of a recording take a thread, and each ends by itself. The client paces the commands, as it does a gateway's.
A count for each region was tried on paper: a row for an entity has no region until its copy leaves.

**Tests.** `hundreds_of_rows_for_a_halted_region_hold_up_none_for_a_sound_one`.
