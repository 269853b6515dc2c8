# L40. A leader that keeps its mates waiting in turns is not charged for it

**State:** open

**How it showed.** In a group of four, a lying leader hid each block and its commands from one mate, a different one at each height, and delayed its votes to the other two.
It led for all the 25 s of the test, with its region up to 1.9 s behind throughout. [The bound](../../docs/liveness.md#judging-leaders) allows it 8 s at most. It is the same without the fix of [L37](L37-a-refusal-that-renewed-itself.md).

**Cause.** `review_outcome` charges the loan only at a replica that is voting at that height, and the mate that was left out commits it without voting. So the longest waits are never charged.
And a replica that has been left out and is a second behind blames nobody for the next half second, which the leader can bring about at each mate in turn.

**Fix.** Tried: charge the loan whether the replica was voting or not, by dropping `self.voting.is_none()` from `review_outcome`. The test's two leaders then fall after 4.8 and 6.9 s, the second still 0.7 s beyond the bound.
It is not kept, since a replica that lags for reasons of its own would then charge an honest leader, and no long sweep of the simulator has shown that to be harmless.

**Cost.** The region goes on committing, but late.

**Tests.** `a_leader_that_keeps_its_mates_waiting_in_turns_is_replaced_within_the_bound` is expected to fail.
