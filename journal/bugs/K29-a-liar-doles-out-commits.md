# K29. A liar that doles out commits has an outage played

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Any new frontier counts the tick that is due as reached, however old it is.

**Fix.** None was built. The way to try is to count only a frontier's own tick, and leave the rest to sightings. That changes the fourth rule, and the clock's model with it.

**Test.** `a_liar_that_doles_out_old_commits_does_not_have_an_outage_played` is expected to fail.
