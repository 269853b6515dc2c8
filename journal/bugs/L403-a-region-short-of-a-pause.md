# L403. A region whose part ended early never got to a pause

**State:** fixed

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** Three regions stood at a pause at tick 34, and the fourth at tick 23, until the resume. That broke promise 41.

**Cause.** A part could end before the others: if it was full, or if a liar proposed it after round 0, where nothing is reviewed for fairness. Each block needs a tick of every region, and those at the pause had none left.

**Fix.** Parts that begin with the latest must end at the same tick, or the block is false. If one is full, the proposer builds the others again with fewer ticks, and so executes them twice. Letting regions sit a block out would also have done, but then a region's height no longer follows from the chain's.

**Test.** `a_region_whose_parts_are_full_reaches_a_pause_with_its_siblings` and `a_proposer_cannot_leave_one_region_short_of_a_pause`, in `crates/server/tests/node/chains`.
