# L1462. Two liars of seven censored for good by naming each other

**State:** fixed

**Found by.** A reading of the design for one-block terms, and then the lie `relay`.

**How it showed.** In made-up time, at a round trip of 70 ms, two liars named each other in every block and left a border out. None of 300 ticks' crossings was accepted, the lead moved 318 times, and no round failed. Nothing was lost.

**Cause.** At that distance every block is prevoted before its height begins. It was then judged by the term of its parent's leader, in which naming that leader is no handover. Each term was too short for complaints to count.

**Fix.** Such a block is judged by the predecessors that its own builder will have (`Tenure::heirs_of`).

**Tests.** `two_liars_cannot_name_each_other_by_proposing_ahead`, `two_liars_that_name_each_other_in_every_block_lose_the_lead`, and a planted bug.
