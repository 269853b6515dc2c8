# C1. One liar stops a group of four if one replica is far away

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

With one honest replica 30 ms from the other two, a liar kept its prevote back until the near two had left a round, and then gave it to the far one.
That one locked and refused their next proposal. In its own round they gave up before it had arrived. Nothing was committed, and nothing convicted the liar.

## Cause

Each replica multiplied its own measured timeout by the round. The far replica's steps therefore stayed longer than its mates' whole wait for a proposer, however high the round.

## Fix

After three multiples, timeouts grow by a constant that is the same everywhere: 50 ms for a step and 100 ms for a proposer (`grown`).
The wait for a proposer no longer stops growing at round 1,000, where the steps would have overtaken it. `docs/liveness.md`, "Every height ends", has the argument.

## Cost

Between near servers, rounds after the third are longer. Rounds 0 to 2 are unchanged.

## Tests

`one_liar_cannot_keep_a_group_from_committing_because_one_replica_is_far_away`, `every_timeout_grows_with_the_round`

**Attacked.** Random long heights with liars, losses and restarts (see [C6](C6-a-halt-takes-ever-more.md)) always committed once the links had healed. They had no distant replica, so the argument for unequal distances was only read.
