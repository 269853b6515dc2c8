# S17. A newcomer said `ok` before it had its seat

**State:** fixed

**Found by.** Not recorded.

**How it showed.** Two servers of seven were replaced at once, and the regions waited for the second newcomer. The first said `ok`
for all that time, though it could not vote. If its leaver was dead, an operator who then stopped another server spent a fault
that the group did not have.

**Cause.** `/healthz` went by the replica's standing, which is `voting` as soon as it is ready to.

**Fix.** The status says whether the replica holds its seat, and health requires that. The test below used to wait for the false
`ok`, and now waits for the true answer.

**Cost.** A new field in the status.

**Tests.** `a_newcomer_does_not_count_as_voting_until_it_has_its_seat`,
`health_takes_a_seat_a_quorum_within_reach_and_the_history`.

**Attacked.** A second reader saw its test fail with every replica calling itself seated. The test waits for an exact answer, and
so is stricter than it was.
