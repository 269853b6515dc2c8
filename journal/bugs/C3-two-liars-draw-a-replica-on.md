# C3. Two liars halt a group of seven for good

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

The proposer of round 1 entered it alone. Two liars sent another replica votes for round 900, so that it counted f+1 seats ahead and leapt without voting in round 0.
Neither round then had a quorum, no timeout began, and restarts did not help.

## Cause

The paper leaps on f+1 votes in one round, which a replica can show its mates. Baton leapt on f+1 seats at that round or beyond, and did not keep the far votes.
That is sound only if some honest replica reached the round by a quorum, and rounds 1 and 2 can be entered without one.

## Fix

Rounds 1 and 2 follow the paper: a leap needs f+1 seats' votes in that very round, and otherwise stops one round short (`VoteSet::note_round`).
`docs/liveness.md`, "Every height ends", has the argument.

## Cost

None that was measured. A replica that is behind may vote in one more round.

## Tests

`two_liars_cannot_halt_a_group_of_seven_by_drawing_one_replica_into_round_1`, and the same `_into_round_2`

**Attacked.** In random long heights at f = 1 to 3 (see [C6](C6-a-halt-takes-ever-more.md)), liars sent single replicas votes for rounds far ahead. Every group committed once they fell silent.
