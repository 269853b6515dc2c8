# R110. A command that chased an entity rested for up to 15 ticks between tries

**State:** fixed

**How it showed.** In seed 1000000032879 a town's command waited 2.6 s in a calm world, with links of any size. The seed had failed so since `caebdde`.

**Cause.** The entity crossed a border as soon as it had arrived, so it was live only in every other tick. A command that keeps missing is tried in about one tick of three, chosen unevenly so that it cannot fall in step.
The choice was the remainder of a single multiplication, and those come in runs: about seven turns close together, and then none for 10 to 15 ticks. Two such rests took 1.5 s.

**Fix.** The number is mixed twice, and chooses one turn in each three ticks (`Queue::may_try`). So a try waits for four ticks at most.
Such an entity is still caught by chance, with every other try, and no bound holds for every command.

**Cost.** None. There are as many turns as before.

**Tests.** `a_chase_never_rests_for_long`, which saw 18 ticks between two tries without the fix. The seed is in `seeds_that_once_failed_pass`.
