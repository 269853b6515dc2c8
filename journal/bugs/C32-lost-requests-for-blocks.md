# C32. A group waited for a replica whose requests for blocks were lost

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** It was one of [the review's suspicions](../suspicions.md). In a script, a replica was behind, a liar was silent, and what the replica asked for was lost for a while, though it still heard its mates.
After the losses had ended it waited up to 3 s before it asked again, with no distance at all. That is 16 timeouts, or 10 s at a round trip of 70 ms. Its group waited with it.
A connection loses nothing while it is up, so outside a test it takes a mate that drops requests, as one does that is ignoring the sender or has yet to take up its seat.

**Cause.** When more than f mates are late with an answer, the replica takes its own link for the cause, and waits up to 16 timeouts so as not to fill it with copies. A lost request looks the same.

**Fix.** While its group is held up, it repeats its unanswered requests every four timeouts, for blocks and for chunks (`Requester::repeats`). It asks no further mate sooner than before.
A mate ignores a repeat while its answer has yet to leave. While the group goes on without the replica it keeps its patience, since new blocks then need its link too.

**Cost.** In a group that is held up, an answer that has left its sender and takes over four timeouts to arrive may be sent again.

**Tests.** `a_replica_whose_requests_were_lost_soon_asks_again`.

**Attacked.** On a slow link with a long queue the repeats did bring copies. That was [C34](C34-repeats-on-a-slow-link.md).
After longer losses than its test plays, a replica still waited 3 s: see [W44](W44-waiting-for-blocks-already-had.md).
