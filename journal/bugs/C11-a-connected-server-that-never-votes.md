# C11. A halted group waits out the round of a server that is connected and never votes

**State:** fixed

**Found by.** The author of the fix of [C9](C9-slow-when-a-liar-relents.md), as what that fix left.

**How it showed.** In a script, as what was left of [C9](C9-slow-when-a-liar-relents.md). One server sent heartbeats and no votes, and a liar voted against every block. When the liar relented in the mute server's round, the group waited that round out: up to half a minute after an hour.

**Cause.** The wait for that server's proposal grew with the round, in case it was honest and slow.

It was thought that no fix exists, since its mates cannot tell a mute server from a slow one until a vote comes. That is true, but they need not wait for that vote in its own round.
A slow server's votes come in the end, for rounds that are long over. A mute server's never do.

**Fix.** The wait for an absent proposer stays as short as an idle one, and grows by that much for each round in which it has voted late (`Stragglers` in `agreement/vote_set/waiting.rs`).
So a vote that is too old to count is still checked, once for each round, if its seat is absent. A replica that only ever leapt after its mates would look mute, so one that has not voted for a lap prevotes for no block in the round that it leaves.
A renewed driver therefore goes back to the round that it was in, and not just to that of its last vote.

A server that does keep sending late votes is waited for ever longer. That cannot be helped, since it may be honest, and its group then has had a quorum all along.

**Cost.** One more vote from a replica that leaps a lap or more. None in recovery: with one server 4 or 10 s away and liars that never relent, the group commits as soon as it did before, to within 3%.

**Tests.** `a_group_with_a_connected_server_that_never_votes_goes_on_within_three_seconds_when_its_liar_relents`, which was the expected failure.
Against waits that are too short: `a_server_that_is_far_slower_than_an_idle_round_is_waited_for_in_the_end`, `a_replica_that_leaps_after_its_mates_without_a_vote_lets_them_hear_of_it`.

**Attacked.** In 340 further random heights with liars and restarts nobody voted twice or broke a lock. The new prevote is cast only where the log has none, and a prevote that was cast ahead is in that log.
Nor did liars keep the waits short: at random distances of up to 12 s, 45 groups with f = 1, ten with f = 2 and two with f = 3 committed no later than with full waits. One, with every link 12 s long, had not committed after two hours either way.
