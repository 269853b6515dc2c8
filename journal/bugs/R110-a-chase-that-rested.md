# R110. A command that chased an entity rested for up to 15 ticks between tries

**State:** fixed

**Found by.** The simulator. The review of `b7cb232` listed the failing seed.

**How it showed.** In seed 1000000032879 a town's command waited 2.6 s in a calm world, with links of any size. The seed had failed so since `caebdde`.

**Cause.** The entity crossed a border as soon as it had arrived, so it was live only in every other tick. A command that keeps missing is tried in about one tick of three, chosen unevenly so that it cannot fall in step.
The choice was the remainder of a single multiplication, and those come in runs: about seven turns close together, and then none for 10 to 15 ticks. Two such rests took 1.5 s.

**Fix.** The number is mixed twice, and chooses one turn in each three ticks (`Queue::may_try`). So a try waits for four ticks at most.
Such an entity is still caught by chance, with every other try, and no bound holds for every command.

**Cost.** There are as many turns as before, but more of them are used: a chase of a frozen entity sent 490 copies in a minute, where it had sent 370.

**Tests.** `a_chase_never_rests_for_long`, which saw 18 ticks between two tries without the fix. The seed is in `seeds_that_once_failed_pass`.

**Attacked.** An entity that is frozen in both regions during a chase is tried for as long as that lasts, at about ten copies a second, and not once a second as other frozen ones are. That was so before, and every command applied afterwards
(`a_chase_does_not_flood_the_regions_of_an_entity_that_has_frozen`). With the least budget, the agency's other commands then waited 0.6 s behind one such entity, and up to 5 s behind forty. With 16,000 bytes a second they waited 0.4 s at most.
A command for an entity that does not exist was sent only twice, in spite of twenty false hints.
