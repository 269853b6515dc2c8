# L404. A pause in the middle of a merge leaves some regions short of it

**State:** open

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** Three regions stood at tick 84, and the fourth at the pause at tick 88. All went on at the resume, and nothing was lost.

**Cause.** Each region adopts the merge on its own chain, and then waits for its siblings. If the last adopts it only in the tick of the pause, or not by then, the shared chain has no block that could bring the others there.

**Fix.** None. It takes a block in which some regions sit out. A world merges once, after its upgrade, and the next step or resume ends the wait.

**Test.** `a_pause_in_the_middle_of_a_merge_stops_every_region_at_the_same_tick`, which is expected to fail, in `crates/server/tests/node/chains`.
