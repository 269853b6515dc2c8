# K29. A liar that doles out commits has an outage played

**State:** fixed

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Any new frontier counted the tick that was due as reached, however old it was.

**Fix.** A frontier counts only its own tick. A world that is behind shows that it moves by sightings, which have a time and f+1 signers, as it already did while the council was silent.
Servers now sign one once they are a quarter of a renewal period behind, and not a whole one.

The model had the same blind spot: it took any new frontier for a sign of life. It no longer does unless there are colluders, and the old rule is its flaw `FrontiersCountAsMovement`.

**Cost.** A world that is behind passes one proof round in each renewal period. Its outage can count as up to 12.5 s longer than it was, by default, where that was 10 s.

**Tests.** `a_liar_that_doles_out_old_commits_does_not_have_an_outage_played` failed without the fix. These rested on the old rule, and were restated:

| test | now |
| --- | --- |
| `a_frontier_counts_only_its_own_tick_as_reached` | It replaces the test of the opposite rule. |
| `a_lease_is_renewed_unless_the_world_has_been_out_and_is_never_taken_back` | Its first frontier is the tick that is due. |
| `the_councils_word_alone_keeps_a_world_that_is_behind_from_being_interrupted` | Sightings reach the seats, and no other server. With none at all, the run is just what the liar shows. It checks every server, and not one. |
| the model's flaw `NoLapse` | It takes colluders to show it, since a lease alone no longer has an outage played. |
