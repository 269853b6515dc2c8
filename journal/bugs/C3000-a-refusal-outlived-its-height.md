# C3000. One liar halted its group with a part that it showed a height early

**State:** fixed

**Found by.** A tester of the servers' consensus, on real processes, with a program that held one server's key.

**How it showed.** A liar that led in a pause showed one mate a false block, which held a true part of the next height. It helped the others to commit that height, and fell silent. The mate never committed it, logged that the group had forked, and the group stood still after the resume.

**Cause.** A liar can foresee [blocks without ticks](../blocks-without-ticks.md), and they share one parent. Only the first part's height was checked, so the part was executed too early and found false. The chain remembered that for good.

**Fix.** A block's place is its region, height and parent (`group/src/place.rs`). No part is executed unless every part is in the place after its region's tip, and a refusal ends with the next commit.
Sketches, blocks that go ahead, fetched blocks and blocks from the log make the same comparison. Bets and notices name streams and hashes, and did not have the mistake.

**Cost.** Each proposal keeps 40 bytes more for each region. A leader that keeps proposing in the wrong place is no longer given as the reason `InvalidProposal` for a stall, since its block is not executed.

**Tests.** `a_part_that_a_liar_has_shown_a_height_early_is_committed_at_its_own`.
