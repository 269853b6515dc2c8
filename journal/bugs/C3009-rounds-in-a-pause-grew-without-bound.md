# C3009. In a long pause, a dead proposer's round grew longer with every round that had failed

**State:** fixed

**Found by.** A tester of the servers' consensus, by reading.

**How it showed.** In made-up time, a group wanted a [block without ticks](../blocks-without-ticks.md) and could not decide one for ten minutes. It then waited 13 s for a dead proposer, and longer in each lap.

**Cause.** That wait grew with the round's number. The wait for a block with ticks stops growing for a proposer that casts no votes.

**Fix.** Both waits are timed by the same rule.

**Cost.** None.

**Tests.** `a_dead_proposer_is_not_awaited_the_longer_for_rounds_that_have_failed_all_night`.
