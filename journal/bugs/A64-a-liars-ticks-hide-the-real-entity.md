# A64. One liar's ticks made a retired forgery hide the real entity again

**State:** fixed

**Found by.** A second reader, attacking the fix of [A60](A60-a-forgerys-retirement-hides-the-real-entity.md).

**How it showed.** By attacking [A60](A60-a-forgerys-retirement-hides-the-real-entity.md). One server answered a search early and truly, but dated the real entity at tick 0, or the forgery's retirement far ahead.
The search then said that the id was retired. A colluder often has a seat in a neighbour's group.

**Cause.** Whether two sightings were equally recent was judged by the extreme ticks of their first f+1 witnesses, and a liar could be one of those (`client/src/locate.rs`).

**Fix.** Every witness counts, and the f most extreme ticks are left out. So an honest witness stands behind each of the two ticks that are compared.
A liar still has its way if only f honest replicas of the region answer, which is the silent region of [A21](A21-an-id-that-two-entities-have.md).

**Cost.** None.

**Tests.** `a_liar_cannot_pass_an_entity_off_as_retired_by_the_ticks_that_it_gives`, and for the other way round `a_liar_cannot_pass_a_retired_entity_off_as_live_by_the_ticks_that_it_gives`.

**Attacked.** A test tries 350 searches: the liar gives ticks from 0 to the largest, at every place among two or three honest answers, for a live entity and for a retired one. None is turned
(`no_ticks_and_no_order_let_a_liar_turn_a_search_that_two_honest_replicas_answer`). By reading, a liar can still lower the tick of the sighting that is passed on, which at worst makes a retirement wait for its region's next block.
Only a live entity counts as a rival, so one that is frozen at a border is hidden by its forgery's retirement until it arrives. That takes no liar, and is part of A21.
