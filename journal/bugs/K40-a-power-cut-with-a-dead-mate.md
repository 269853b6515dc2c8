# K40. A power cut while one mate is dead halts a group of four until operators act

**State:** open

**Found by.** The author of [the rule for old disks](../old-disks.md).

**How it shows.** The three that come back are doubtful, and doubtful votes count only among four. Nothing is lost.

**Why no fix exists without a second store.** Suppose that A, B and C could go on. In another history D is only slow. It has committed a block with A, which lies, and with C, whose disk was then put back.
B never saw it. B and C hold the same in both histories, and A can act the same, so they certify another block. Promise 217 forbids that fork.
This does not hold for a mate that is up on an empty disk, which could abstain as in [O30](O30-an-old-disk-in-a-power-cut-of-all.md).

**Why a second store is not the default.** It needs a volume that no snapshot of the data includes, and a server cannot tell whether it has one. See [O30](O30-an-old-disk-in-a-power-cut-of-all.md).

**Tests.** `a_power_cut_while_a_mate_is_dead_needs_no_operator`, which is expected to fail. The model's flaw `VoteWhenNeeded` is this fork.
`with_second_stores_a_power_cut_needs_no_operator_beside_an_old_disk_or_a_dead_mate` passes.
