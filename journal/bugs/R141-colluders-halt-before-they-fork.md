# R141. The simulator failed a seed whose colluders had halted their own region

**State:** fixed

**Found by.** A sweep of the simulator's fork seeds, by the author of the fix of R135.

**How it showed.** In seeds 91004900 and 10092001387 the roaming client was told "timed out waiting for region 0", and the seed failed. That was true: f+1 colluders had held the region still for two seconds.

**Cause.** The judge excused a client's errors once the colluders' region had forked, but not while they were still trying. Nothing promises that a region with more than f colluders goes on.

**Fix.** It also excuses the roaming client's timeout if that names the colluders' region and no other. Both seeds then run to their ends, and pass every other check.

**Cost.** None.

**Tests.** `a_region_that_its_colluders_halt_before_they_fork_it_fails_no_seed`.
