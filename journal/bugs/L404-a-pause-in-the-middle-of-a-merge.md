# L404. A pause in the middle of a merge leaves some regions short of it

**State:** open in part

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** Three regions stood at tick 84, and the fourth at the pause at tick 88. All went on at the resume, and nothing was lost.

**Cause.** Each region adopts the merge on its own chain, and then waits for its siblings. If the last adopts it only in the tick of the pause, or not by then, the shared chain has no block that could bring the others there.

**Fix.** An honest leader adopts a merge in the block that reaches the tick at which it was enacted, or else in a block of one tick. So a region that is behind plays up to that tick on its own chain, and leaves the rest to the shared one.
Its leader is not blamed for leaving the merge out until then.

A block of one tick, always, was built first. It left a region short that had missed the last ticks before a pause in which the merge was enacted. A block that went as far as it could towards that tick left it short if it had missed over 40.

**Cost.** A region that is behind takes later amendments only once it has reached that tick.

**What is left.** A pause can come after one region has adopted the merge and before a sibling has. That takes a pause within a moment of the merge, or a lying leader. To end it there would take a block in which some regions sit out, or one with no tick, as [K48](K48-no-seat-changes-in-a-pause.md) does.
A world merges once, after its upgrade, and the next step or resume ends the wait.

**Tests.** In `crates/server/tests/node/chains`, `a_pause_in_the_middle_of_a_merge_stops_every_region_at_the_same_tick`, `a_region_that_merges_within_a_block_of_a_pause_gets_there` and `a_region_that_merges_far_short_of_a_pause_gets_there`. The last failed without the fix.
`regions_that_have_merged_reach_a_pause_at_which_a_sibling_has_not` is expected to fail.
`regions_that_adopt_many_ticks_apart_come_level_and_depose_nobody` keeps its assertions, but now needs a lying leader to open the gap.
`an_honest_leader_that_puts_off_a_merge_is_not_taken_for_a_censor` was seen to fail once the leader's excuse was taken out.
It does not demand that the lead stays. A region that is 40 s behind changes leaders three times as it catches up, for lateness, with or without that excuse.
