# G980. Short of CPU, a group fails round after round on one heavy tick

**State:** fixed

**Found by.** CI, at a load of 130: `two_clients_read_on_past_one_tick_that_is_sent_in_pieces` got no block for 60 s.

**How it showed.** In that test 400,000 people run into the world's edge, which makes ticks of 10 to 14 MB.
With four copies of it on four cores, or two of its whole program on three, it failed in 2 of 33 runs. It usually passes there in 15 s.
In 73 more runs the servers were asked for their status. Five gave up after 42 s without a block, and two went on by themselves after some 30 s.
All seven were alike. Four voting replicas were at the same height, and the next block would reach the heavy ticks.
They went through a round every 1.5 to 2 s, up to round 27, and gave `NoProposal` and `TooFewVotes` by turns. The round's proposer was often unheard by its mates.
So the region halts with no server faulty. No loss or wrong answer was seen.

**Ruled out.** The reading of pieces. In each stall the client that was being read had every block that was committed.

**Cause.** A server sends nothing while it builds a block, not even heartbeats. Its mates gave up at once on a proposer that they had not heard for 0.8 s, in every round, so the growth of their timeouts never came into play.
They are idle meanwhile, so no measure of load lengthened that silence. Any tick that took longer to execute could halt a region for good.
A group of four often escaped, because a silence counts only while a quorum is heard, and two of its servers were often busy at once. With one liar, or among seven, it did not.

The first guess was that the waits for a proposal and for prevotes grew too slowly. The first does matter once the silence is allowed for. The second does not, since it begins only after a quorum has prevoted.

**Fix.** A server times the block that it builds itself (`consensus/own_build.rs`). If that took over 0.3 s and the height goes on, each later proposer may be silent, and late, for twice as long.
It may have been stopped as it built, so that time is also held to 2 s in round 1, and twice as much in each round after.

A liar cannot bring this about or lengthen it. Executing another's block does not count, nor does anything at an earlier height. So an honest proposer's own round must have failed first.
Each replica's waits change by a bounded amount, which the [argument for progress](../rate-limits.md) allows.

**Not built.** Keeping a block from one round to the next would spare its builder the work. But that block may be a lap old, and reach past a pause that has come since.

**Cost.** A heavy height still loses a round or more, until a quorum has learnt what it costs. After that, a silent proposer at that height is waited for as long as a slow one.
Where servers differ, the group may wait for a slow one instead of passing on to a fast one. These are in made-up time, until the tick is committed.
They are of a first form, whose limit grew by a second a round. With a tick of 8 s and a liar that took over a minute, so the limit now doubles.

| the tick takes each server | before | after |
| --- | --- | --- |
| 2 s, among four | 6 s | 6 s |
| the same, with a leader that withholds its proposals | never | 8 s |
| 2 s, among seven | never | 12 s |
| 1, 4, 2 and 3 s | 11 s | 20 s |

**Tests.** In `crates/server/tests/node/heavy_ticks.rs`, `an_honest_group_gets_past_a_tick_that_keeps_each_proposer_silent_for_seconds` and `a_liar_cannot_keep_a_group_from_getting_past_a_heavy_tick` were seen to fail without the fix.
`a_heavy_block_of_one_liars_gains_the_next_no_time` passes with and without it. The test that first showed it is unchanged.
With two copies of it on one core of a busy machine, it failed in one of six runs before, and in none of six with the first form. With the fix as it is, it passed 40 of 40 runs with a core each, in 13 to 20 s. 318 new seeds passed.
