# L2142. A liar's requests to rejoin in a pause can move the lead

**State:** fixed

**Found by.** The simulator, in seed 1000000010970001640, and in 29 of 40 more takes of it. Seeds 10000000010970005155, 11000000010970006784 and 10970008719 have the same liar, and lose their leader just after a resume too. That is four in 9,000 seeds of all kinds.

**How it showed.** "Honest server 0 was deposed in calm region 0", which breaks promise 62. The first block after a resume came about 100 ms late. Nothing was lost.

**Cause.** A `grind` liar kept asking to rejoin in a pause, and cast no vote. So the group made [blocks without ticks](../blocks-without-ticks.md), each of which needed all three honest seats.
At three heights one seat refused the leader's block, presumably because it held another of the liar's requests. At the last of them, two seats refused round 1's block too, and the height stood in round 2, the liar's own, until the resume.
Round 3 then decided a block with ticks. Only a block that ends at a pause, or has no ticks, may name the leader again in a later round. So its proposer took the lead.

**Fix.** A proposer that has prevoted at this height while no tick was near names the leader again. A seat accepts that once a quorum has wanted a block without ticks there, and charges nobody for the rounds.

**Cost.** A leader that has died or lied in such a pause keeps the lead for one more height after the resume.

**Tests.** `rounds_that_have_failed_in_a_pause_cost_the_leader_nothing_at_the_resume`, and the seed's `a_liars_requests_to_rejoin_in_a_pause_depose_no_honest_leader`.
