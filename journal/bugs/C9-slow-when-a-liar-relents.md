# C9. A halted group is slow to go on when its liar relents

**State:** fixed

**Found by.** A second reader, attacking the fix of [C7](C7-slow-to-resume.md).

**How it showed.** One server of four was down, and a liar voted against every block for an hour. Then the liar began to vote for blocks. The group committed 31 s later, where it took under 3 s if the missing server returned.

**Cause.** Every timeout grew with the round, and [started again](C7-slow-to-resume.md) only when a seat voted after a lap of silence. The liar was never silent.

**Fix.** The liar's votes do look like those of an honest mate that got the proposal too late. But that mate's own wait is the one that must grow, and ours need not once we have its vote.
So while a seat has been absent for a lap, two waits stay as short as in round 7 (`agreement/vote_set/waiting.rs`): that for votes, once every other seat has cast its own, and that for a proposer which has prevoted for no block in its own round.
[The argument](../rate-limits.md#a-halt-for-want-of-a-vote) shows that an honest replica is in the end always waited for in full.

A replica may now leave the wait for prevotes early while a mate uses all of it. So the wait for precommits must outgrow that one alone: the three grow by 25, 75 and 125 ms a round, where they grew by 50, 50 and 100.
A server that is connected and never votes was still waited for: [C11](C11-a-connected-server-that-never-votes.md).

**Cost.** A halted group goes through about two rounds a second, each with its syncs, where it used to slow down. So that this does not make the full waits far longer, they grow with the square root of the round from round 64.
A network that needs waits of more than some seconds, beyond what was measured, takes more rounds to get them. From round 2, votes for no block beyond the quorum are checked and kept.

**Tests.** `a_group_that_is_halted_for_an_hour_goes_on_within_three_seconds_when_its_liar_relents`, `a_group_of_seven_goes_on_within_three_seconds_when_its_liars_relent`,
and against waits that are too short, `a_liar_cannot_hurry_a_group_past_a_replica_that_is_slower_than_any_short_timeout`.

**Attacked.** A second reader found no gap in the argument. At f = 2, with one liar absent and the other hurrying the near replicas and showing a slow one its prevotes, the group commits at unmeasured round trips of 1 and 3 s (`two_liars_cannot_use_short_waits_to_hide_the_locks_of_a_slow_replica`). No case was played at f = 3.
