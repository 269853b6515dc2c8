# M801. `baton status` passed a group that played through a pause

**State:** fixed

**Found by.** Reading the fix of M703.

**Cause.** A reader judged a replica by the schedule in force only if that had its next tick earlier ([M703](M703-status-passes-a-stopped-region.md)).

**Fix.** It also finds how long a replica has played beyond that schedule. From two seconds on, that is a trouble, so the world is not called whole.

**Cost.** None.

**Test.** `a_replica_that_has_missed_a_pause_and_plays_on_is_in_trouble`.
