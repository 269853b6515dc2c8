# Five failing seeds of format 10

**The question.** Five of 4,220 new seeds failed at `e46d6d56`. Was any of them a loss or a wrong answer? They were traced at that commit, since seeds drift when the code moves.

**None was.** Each is a delay that an open bug already describes.

| seed | the judge said | what happened | bug |
| --- | --- | --- | --- |
| 550438551 | an honest server handed a calm region over | The agency of a `wedge` liar had an input that only the leader held. All three peers asked for it, the height took 190 ms, and they complained. The seed passes with `--demanded-links`. | [R30](bugs/R30-links-below-the-least.md), by the way of [S1030](bugs/S1030-one-long-list-moves-the-lead.md) |
| 550439087 | the same | The same, with a `frame` liar. It too passes with `--demanded-links`. | the same |
| 550439092 | three commands are unanswered 44 s after the healing | All three are for one person, who boarded a vehicle at tick 84. That vehicle then crossed between regions 1 and 2 in nearly every tick, 390 times. Each copy was answered `Crossing` or `Missed`, and none was called applied or expired. | [G1103](bugs/G1103-a-far-command-misses-a-shuttling-rider.md) |
| 3000550438024 | a server is still rejoining 28 s after the healing | An amendment had given a seat on the council to server 0, which stayed dead. The council waited its 30 s for that newcomer, and then enacted the next amendment. That gave server 5 a seat 35 ms before the judge looked. | [M717](bugs/M717-a-bill-ends-the-councils-wait.md)'s wait |
| 3000550438091 | the world is running at 3.85 times 15 s after the healing | The council needed 13.7 s after the healing to decide an entry that it had begun in the storm. The world then went on at the last speed that had been signed for, and the judge looked 0.14 s later, before the change back to real time. | [S1002](bugs/S1002-overlooking-is-slow-after-a-storm.md) |

**Wrong guesses.** The last seed looked like a speed that nobody had asked for. It is the simulator's own limit for a long storm: 3,000 ticks divided by the storm's 779.
The third looked like a client that had stopped sending, since its log is silent for 40 s. The blocks' events showed a copy every few ticks.

**What it adds.** G1103 needs no distant gateway: the latency there was 5 ms. It is enough that a stay is one tick. Forwarding by the regions would end it.
