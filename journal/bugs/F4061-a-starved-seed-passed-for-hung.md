# F4061. A seed that waited for a core could pass for hung

**State:** fixed

**Found by.** CI, on a machine with ten threads to a core.

**How it showed.** `bets_are_lost_beside_liars_pauses_amendments_and_lost_disks` failed, and the same program then passed it with the same seeds.

**Cause.** A sweep gave a seed up after 300 s by the clock, which is the simulator's only use of real time. That test takes a minute by itself, nearly all of it on one core.

**Fix.** The time for which the seed's thread waits for a core does not count. A seed that spins or is blocked is given up as before.

**Cost.** None.

**Tests.** `a_seed_that_waits_for_a_core_is_not`, and the two beside it.
