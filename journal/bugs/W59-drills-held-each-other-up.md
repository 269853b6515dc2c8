# W59. The drills held each other up on a machine with many cores

**State:** fixed

**Found by.** Drills that failed on a busy machine, even with the head start of [W55](W55-a-drill-began-before-its-servers.md).

**How it showed.** On 32 cores that had other work, from 2 to 12 of the 32 drills failed in five runs of six. Their worlds were seconds behind the clock, so a fault was over before they had answered it.

**Cause.** Cargo runs as many tests at once as there are cores, so all the drills began together. Their servers, well over a hundred, share one disk, and each syncs many times a second.
The head start cannot allow for that, since the disk is still quick when they all time it.

**Fix.** At most eight drills are under way at once. In two pairs of runs, made by turns, the typical drill's median tick lag was 626 and 508 ms with all at once, and 24 and 4 ms with eight.

**Cost.** On 32 cores the drills take about 70 s, where they took 43. With eight cores or fewer nothing changes. No drill's faults, limits, workload or seed changed.

**Tests.** The drills.

**Attacked.** A second reader found no drill changed, and no deadlock: no test holds two places, and a panic frees its place.
