# L39. A liar that seems distant keeps a slow leader in its seat, and its region behind

**State:** open

**How it showed.** In a group of four, an honest leader's frames take 150 ms to one mate, and a liar's take 300 ms to the leader and the other mate. The region stays 1.3 s behind, and the leader is not replaced.
With other delays it is up to 2 s. That ends when the link mends ([L37](L37-a-refusal-that-renewed-itself.md)). It breaks the promise that a slow leader is replaced, and [the bound](../../docs/liveness.md#judging-leaders).

**Cause.** The one mate refuses the leader's blocks, so each needs the liar's vote, and since [L35](L35-a-refusal-outran-a-distant-vote.md) the other two wait for that.
To them the liar's distance explains the lag, so they charge nothing to the loan. One refusal deposes nobody.

**Fix.** None. The leader and the other mate see just the same if it is the liar that refuses and an honest mate that is distant. There they must wait, or one liar could depose every honest leader, which was L35.
That needed no second failure, as this does, so its fix stays.

**Cost.** Up to 0.8 s at each height, for as long as the link is slow.

**Tests.** `a_liar_that_seems_distant_cannot_keep_a_slow_leader_in_its_seat_and_its_region_behind` is expected to fail.
