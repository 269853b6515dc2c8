# T712. One halted region holds up the rows for all the others

**State:** open

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** 300 rows fell due for a halted region. A later one, for a sound region, waited until the halt ended. With 200 it applied at once.

**Cause.** Each row that is under way has a thread, and `UNDER_WAY_MAX` allows 256 for the whole world.

**To try.** A row needs a thread only to look for its entity or its answer. Poll the replies, and count for each region. A higher limit alone would only move the bug. No fix has been built.

**Tests.** `hundreds_of_rows_for_a_halted_region_hold_up_none_for_a_sound_one`, which is expected to fail.
