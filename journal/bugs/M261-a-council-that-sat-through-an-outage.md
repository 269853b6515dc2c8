# M261. An outage of every region was played if the council had sat through it

**State:** fixed

**Found by.** A tester of the clock, by reading rule 4, and then on real processes.

**How it showed.** A disk was replaced in a pause, another server went down, and the world was resumed. No region could commit, and the clock said `running`. With `outage_s` at 5, all 20 s of the halt were played when the server came back. A power cut in a pause can stand in for the new disk.

**Cause.** Each renewal counted the tick that was due as reached, as if a council that sits meant regions that commit. But a seat rejoins the council in a pause, and its regions only once they play. The model took the same for granted.

**Fix.** The entry keeps the furthest frontier that it has counted, and only a further one counts the due tick as reached. So does a catch-up, when its time comes. Servers pass a frontier on when it is well beyond that one, so that a region which is behind is heard too.
The model then showed that a motion in the first entry after a catch-up's time called the catch-up off. So the counting comes before the motion.

**Cost.** Four bytes in an entry, and three times the states in the model. The lease is still renewed during the `outage_s` in which nothing moves, so two of the model's bounds grew by that much: how far a crew can be ahead of the tick that was reached, and how much of an outage colluders can have played. Both now also cover a council that sits alone.

Two limits were left, until [K29](K29-a-liar-doles-out-commits.md) replaced this rule by sightings. While the council sits and every region is halted, a liar that alone holds newer commits can dole them out, one for each entry. And if the furthest region halts, and no other passes it within `outage_s`, the world is interrupted although they commit.

**Tests.** `an_outage_of_every_region_is_not_played_though_the_council_has_sat_through_it`, `a_region_that_is_far_behind_and_commits_alone_keeps_the_world_from_being_interrupted`, `a_frontier_counts_only_its_own_tick_as_reached`, `a_change_in_the_first_entry_after_a_catch_up_does_not_call_it_off`, and the model's flaw `RenewalsCountAsMovement`.
In `a_lease_is_renewed_unless_the_world_has_been_out_and_is_never_taken_back`, the first renewal now has a frontier.

**Attacked.** The council's author read the change. The two wider bounds follow from a lease that is renewed until the lapse, and they bear only on colluders and on a crew that is ahead. The bound for an outage without colluders is still nothing.
