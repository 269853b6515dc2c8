# R141. The simulator failed a seed whose colluders had halted their own region

**State:** fixed

**Found by.** A sweep of the simulator's fork seeds, by the author of the fix of R135.

**How it showed.** In seeds 91004900 and 10092001387 the roaming client was told "timed out waiting for region 0", and the seed failed. That was true: f+1 colluders had held the region still for two seconds.

**Cause.** The judge excused a client's errors once the colluders' region had forked, but not while they were still trying. Nothing promises that a region with more than f colluders goes on.

**Fix.** It also excuses the roaming client's timeout if that names the colluders' region and no other. Both seeds then run to their ends, and pass every other check.

**Cost.** None.

**Tests.** `a_region_that_its_colluders_halt_before_they_fork_it_fails_no_seed`.

**Attacked.** A second reader traced both seeds, and agrees that the judge was wrong. In each, f is 2. The three colluders restart at once, just after one of them has proposed, and the four honest members are cut in two, so every quorum needs all three.
The proposer has lost its block, and the other two ask it for the inputs, since each sees only f other prevotes. The restart takes 0.9 s and the wait for inputs 1.5 s, and the region commits again by itself within 3 s.
So the halt needs no lie: it is what those crashes and that cut cost, and a storm's timeouts were always excused. With only f restarted and no cut, the others would have held the block and been a quorum.
By reading, the new excuse covers only the roaming client, in a fork seed, for a timeout that names the colluders' region alone. The other clients' errors, every check of an answer and the checks of recovery are unchanged.
