# G980. Short of CPU, a group fails round after round on one heavy tick

**State:** open

**Found by.** CI, at a load of 130: `two_clients_read_on_past_one_tick_that_is_sent_in_pieces` got no block for 60 s.

**How it showed.** In that test 400,000 people run into the world's edge, which makes ticks of 10 to 14 MB.
With four copies of it on four cores, or two of its whole program on three, it failed in 2 of 33 runs. It usually passes there in 15 s.
In 73 more runs the servers were asked for their status. Five gave up after 42 s without a block, and two went on by themselves after some 30 s.
All seven were alike. Four voting replicas were at the same height, and the next block would reach the heavy ticks.
They went through a round every 1.5 to 2 s, up to round 27, and gave `NoProposal` and `TooFewVotes` by turns. The round's proposer was often unheard by its mates.
So the region halts with no server faulty. No loss or wrong answer was seen.

**Ruled out.** The reading of pieces. In each stall the client that was being read had every block that was committed.

**Cause.** This is read from the code, and not proven. A later round's proposer builds a block of its own unless one has a polka or was seconded,
and its server answers nothing while it executes that. Its mates are idle, so their measure of load need not show it.
Their wait for a proposal then grows by at most 125 ms a round.
A block that does come in time must be executed by the mates, whose wait for prevotes grows by only 25 ms a round.
Which of the two waits fails the rounds was not measured. [K49](K49-short-of-cpu.md) limits the ticks in a block, which cannot help when one tick is too slow.

**Fix.** None has been tried. Two are worth trying: add a replica's own last execution time at this height to both waits,
or keep a tick's result from one round to the next. The first must keep what `grown` relies on, that all replicas' waits grow alike.

**Tests.** The test above shows it only by chance, and is unchanged. There is none yet that is expected to fail.
