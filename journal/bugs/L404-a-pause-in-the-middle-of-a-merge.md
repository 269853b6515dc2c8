# L404. A pause in the middle of a merge leaves some regions short of it

**State:** open in part

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** Three regions stood at tick 84, and the fourth at the pause at tick 88. All went on at the resume, and nothing was lost.

**Cause.** Each region adopts the merge on its own chain, and then waits for its siblings. If the last adopts it only in the tick of the pause, or not by then, the shared chain has no block that could bring the others there.

**Fix.** In part. The block that adopts a merge goes no further than its first tick, or the tick at which the merge was enacted. A region that was cut off used to play all its ticks up to the pause in that block. Now it leaves them to the shared chain.
A block of one tick, always, was built first. By reading, it left a region short that had missed the last ticks before a pause in which the merge was enacted.

**What is left.** A region can still adopt the merge before a pause at which a sibling stands that has not. That takes a block in which some regions sit out, or one with no tick, as [K48](K48-no-seat-changes-in-a-pause.md) does.
A world merges once, after its upgrade, and the next step or resume ends the wait.

**Tests.** In `crates/server/tests/node/chains`, `a_pause_in_the_middle_of_a_merge_stops_every_region_at_the_same_tick` and `a_region_that_merges_within_a_block_of_a_pause_gets_there`.
`a_region_that_merges_far_short_of_a_pause_gets_there` is expected to fail.
