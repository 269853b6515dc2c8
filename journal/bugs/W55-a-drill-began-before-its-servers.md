# W55. On a slow disk a drill began before its servers did

**State:** fixed

**Found by.** Four drills that failed together on a busy machine.

**How it showed.** Every region of four separate worlds stood still for the first 4 to 5 s. So a leader that lied for 5 s seemed to be replaced too late, and a split was over before anything had crossed.
On a machine with ten times as much work as cores, 13 drills of 32 failed in each of two runs, most of them after such a start.

**Cause.** A world's start is chosen before its keys and disks are written, and the head start allowed only for the processor's work. But over 50 syncs follow one another before the first tick, 24 of them for the keys of twelve agencies.
At 100 ms each they outlast the head start and the warm-up together. With `strace` adding that to every sync, a drill's first fault began 1.8 s late, at tick 0 with 76 due, which is what the failed runs show.

**Fix.** The drill times a few syncs in its folder, and adds 60 times their median to the head start. With 100 or 200 ms added to every sync, the first fault now begins within 0.1 s of its time, in a world that is ticking.

**Cost.** A drill starts later by those 60 syncs. Only the lab changed, and no test's faults, limits or workload did.
The two in `drills/machines.rs` still choose their own start, 3 s ahead and with 5 s of warm-up, so a very slow disk can fail them.
The drills still need a disk that is quick at times: a region counts as healed only within 3 ticks of the clock, and at 100 ms a sync it stays about 12 behind.

**Tests.** The drills. No lasting test slows the disk at just that point.

**Attacked.** A second reader found that only the time before tick 0 changed. Faults and limits are still counted from the start.
