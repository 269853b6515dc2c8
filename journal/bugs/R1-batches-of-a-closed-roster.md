# R1. A group halted for good on batches that only a closed roster had proven

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Seed 2000000106586 was still halted 315 s after the healing, and 2000000115416 stalled for 25 s. Nobody lied.

**Cause.** A replica took a neighbour's batch before that neighbour's old roster was closed, and never replaced the proof. A mate that had seen the closing refused it,
and asked only the proposer again.

**Fix.** A replica that sees a closing drops such batches, and asks the neighbour for them ([M3](M3-closed-roster-reopened.md)). One that is offered such a proof by a mate that has yet to see it asks the neighbour too.

**Cost.** A round trip, for a batch that is in flight at the closing.

**Tests.** `a_group_goes_on_though_its_replicas_hold_batches_that_only_closed_rosters_have_proven`.

**Attacked.** A second reader swept 1,400 new seeds with a council, from 2000088000000, and no group halted. One failed: in 2000088000314 a backlog of commands drained steadily through a mempool of 1,064 bytes, but later than the judge allows.
