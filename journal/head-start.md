# A late group must not get later

## The problem

At full size most groups are late, and the typical handoff takes 130 to 170 ms. A late group gave up its previews, which cost it a hop. And it planned each tick for the fastest round trip that it had seen.
So it proposed 43 ms before a tick, and needed 75 to 100 to agree on it.

**The limit.** However long the queues are, the proposal and the prevotes can be over before a tick is due. That leaves one hop, from the precommits to the client.
A crossing between two groups also needs the second group's three hops and two syncs, which no timetable hides. Those crossings make the p99.

## How it was measured

Twenty-four servers had their full-size load, 30 ms apart, for 12 s. Their clients had four other cores. Times are in ms, and a transfer is 50 more than its handoff. Every audit passed.

| set-up | servers' cores | added to a hop |
| --- | --- | --- |
| *prompt* | four, 80 to 94% busy | 0 to 2 |
| *full* | three, 93 to 99% busy | 0 to 10 |
| *slow hosts* | six. Two lose 40% in bursts of 80 ms, and two groups have a seat on both | 0 to 25 |

## What was built

**Previews when late.** By themselves they took 21 to 40% off the median and 6 to 35% off the p99, for 5% more packets. Notices and seals are still given up.

**A head start.** Each server keeps the mean of what queues add to each mate's heartbeats, without the slowest in eight. A distant group proposes and prevotes earlier by three times that, beyond 2 ms, and by 100 ms at most.

- It goes by the mate that completes a quorum, among those that are heard. So a liar can only choose between two honest mates' figures.
- Nobody is expected or charged by the earlier times. A seat on a slow host finds all its mates slow, and would otherwise blame every leader.
- Precommits are held as before. A lock reaches as far past a pause as in a group whose round trip is 100 ms longer, and a change of the clock has 2 s of notice.
- The head start counts as lateness in `courier/haste.rs`. So notices and seals do not come back on, which cost an earlier trial 14% more packets.
- A block may leave out what came within one head start of it. Without that, commands that raced an early proposal were forwarded 15 times as often.
- A group probes up to one head start later. A busy one used to probe at every third height, on a connection that was otherwise idle. No deadline has moved.

These ran in turn on a machine of 32 cores, three set-ups at once. Its host grew quieter from each run to the next, which favours the lower rows. All rows have previews.

| handoff p50/p99 | *prompt* | *full* | *slow hosts* |
| --- | --- | --- | --- |
| no head start | 64/238, 52/193, 33/136 | 494/4,037, 291/691, 104/308 | 105/498, 104/612, 84/700 |
| twice the wait | 48/199, 46/188, 32/129 | 227/1,532, 222/1,069, 118/359 | 81/405, 87/446, 73/466 |
| 3.5 times | 42/180, 32/175, 32/120 | 213/1,376, 139/1,290, 90/378 | 86/443, 84/440, 68/393 |
| the same, with probes and deadlines later, and the last three ideas below | 35/170, 31/130, 31/148 | 201/1,440, 88/322, 92/346 | 84/392, 75/345, 65/328 |

| *slow hosts* | packets for a server and tick | changes of leader | a tick's median lag |
| --- | --- | --- | --- |
| no head start | 79, 80, 84 | 38, 30, 30 | 87, 87, 70 |
| twice the wait | 82, 79, 82 | 25, 21, 21 | 57, 62, 54 |
| 3.5 times | 78, 77, 79 | 21, 20, 17 | 48, 44, 41 |

Three times was chosen, since 4.5 made the p99 worse in one run on another machine, and three was better than two there. The later probes were not timed by themselves. Later deadlines were taken out again, since a test holds them to the fastest round trip.
On a shared machine, *slow hosts* took 63/433 and 60/386 with twice the wait, and 55/333 and 56/370 with three times, and later probes and deadlines. A server had 86 and 89 packets a tick, and then 78 and 80. The second build also had a few changes that save CPU.

## What lost

| idea | result |
| --- | --- |
| Spend a head start of 25 ms or more on blocks of two ticks | It saved up to a tenth of the packets. With *slow hosts* the median rose to 133, 132 and 133, for a p99 of 389, 356 and 360. In *full* it gave 191/715, 83/275 and 129/385. From 50 ms on it changed nothing that showed |
| Choose the heir by its usual wait | In made-up time slow hosts led 1% of the time, and not 5%. The rule of prompt precommits already finds the quick seats |
| Look at the neighbours' links every 2 ms while an input is lacking | A server asks for an input in under one tick of twenty, so there is little to gain. It was timed only in the last row above |
| Ask for the next block's batches before its height | The same |

**Wrong guesses.** We took the thousands of changes of leader for failed rounds. Nine in ten are handovers, mostly between a group's quick seats.
We expected followers to wait for batches from slow partners. A batch has a whole hop of slack, since the leader got it first.

## Stalls beside a dead seat

With half of a core taken in bursts of 120 ms, the longest stalls after a kill were 0.75 to 0.97 s. Those that were traced were the needed host's own stops, one after another. With six servers on such a core they were 2.6 and 4.9 s, as at full size. Two causes showed.

- [A split round waited for the dead leader's vote](bugs/L4051-a-split-round-awaited-a-dead-seat.md). That is mended.
- A seat that had restarted was still 10 s behind when a second kill made its vote needed. It took 3 to 4 s to catch up on its share of a core. A seat on an overloaded host can be as far behind without a restart.

A fetch from a dead seat is given up at once, and so is a dead proposer's round. Whether the stalls at full size had these causes is not known.

## What stands in the way

With two heights in flight, a leader proposes only once the block before last is committed. In *full* that takes 120 ms for two heights, so the proposal waits for the commit and not for the timetable, and a block has 1.3 ticks.
Only less CPU for each step, or a third height, would change that. In a group with two slow hosts the p99 of each step is 130 to 230 ms, which is when both are stopped at once.
Such a group's clients also had a tick 35 to 65 ms after its third precommit had left, against 30 to 35 elsewhere.

## Tests that changed

`a_late_chain_sends_only_certificates_until_it_has_long_been_punctual` and `blocks_without_ticks_do_not_make_a_paused_chain_late` asked whether the chain sends previews, to learn whether it is late. They now see whether it tells a neighbour so, at the same moments.

`commands_given_to_a_distant_leader_alone_make_ticks_late_and_do_not_depose_it` pinned a lag of 157 ms, which became 137 with twice the wait and 152 with three times. That is no gain.
At a round trip of 70 ms the lag creeps up for 17 ticks and falls again, and the first list adds a round trip to the lag of its moment. The test lengthens its links as it begins, which passes for a queue for five seconds, and so shifts that cycle.
It now pins 152, and also the least and the most over a whole cycle, 117 and 162. Forgetting a wait that none of the last eight heartbeats has had only shifted the cycle again, to 142, and was not kept.

## Whether it shelters a late leader

`a_leader_that_is_later_than_the_longest_queue_of_its_mates_is_replaced` failed with twice the wait, by one tick, and passes unchanged with three times. So its measure was taken for 41 queues from 60 to 260 ms, with a leader that is 50 ms later than the queue.

| head start | mean ticks led, of 200 | queues with 50 or more |
| --- | --- | --- |
| none | 42 | 9 |
| twice the wait | 41 | 10 |
| three times | 39 | 8 |
| three times, and the leader is charged by half of it | 41 | 10 |
| three times, and by all of it | 42 | 9 |

A head start shelters nobody, and charging by it gains nothing. With such queues every leader is late and the lead goes round, so 200 ticks hold only a few terms, and the count depends on whose they are.
The test's bound of 50 holds for its five queues and not for all: at 250 ms the late leader has 110 ticks, with a head start or without.

## The second reading

The two tests of late chains are as strict. A chain says that it is late only once in a second, but a whole second passes before the answer that must be no.
So is the distant leader's. Its old case has the same load and a lower lag, and 17 more cases must keep their leader too. Their worst lag, 162 ms, was not compared with that of a group with no head start.
The test of a late leader is unchanged, but by the table above it passes by its choice of queues.
