# L404. A pause in the middle of a merge leaves some regions short of it

**State:** fixed, but for a region that adopts only in the pause's own tick

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** Three regions stood at tick 84, and the fourth at the pause at tick 88. All went on at the resume, and nothing was lost.

**Cause.** Each region adopts the merge on its own chain, and then waits for its siblings. If the last adopts it only in the tick of the pause, or not by then, the shared chain has no block that could bring the others there.

**Fix.** The block that adopts a merge has one tick. A region that was cut off used to play all its ticks up to the pause in that block. Now it leaves them to the shared chain.
If the pause's own tick is the first in which a region can adopt, its siblings still stop short. That takes a block in which some regions sit out. A world merges once, after its upgrade, and the next step or resume ends the wait.

**Test.** `a_pause_in_the_middle_of_a_merge_stops_every_region_at_the_same_tick`, in `crates/server/tests/node/chains`.
