# The whole exercise, from twelve sites

`scenarios/cinderline-field.toml`: 40.7 million entities on 800 servers for five minutes, through a stampede, a 30% split and an agency that equivocates.

**The set-up.** 36 virtual machines of 8 cores for the servers, three for each agency, with 20 for the drivers and one for the judge. All are 30 ms apart with 4 of jitter.
Each server machine is capped at 333 Mbit/s each way. That is stricter than 1 Gbit/s for the three together, since none can use what another leaves.
The network is a tunnel that runs on the machines' own cores. The judge needed about 30 of its 32 GB.

## At `cd7c24d`

Every promise held: 89 million handoffs and 118 million commands, with none lost, open or unanswered.

| | five minutes, capped | 25 calm seconds, uncapped |
| --- | --- | --- |
| handoff when calm: p50, p99 (transfer is 50 more) | 145, about 215 | 103, 190 |
| the stampede's p99 | 1,055 | |
| longest stall with a quorum: in the split, and when the agency lies | 530, **3,632** | |
| leader changes | 4,962 | 677 |
| the busiest agency, Mbit/s | 690 | 710 |
| cores | 132 | 122 |

**What stopped it.**

1. *Groups were late all the time.* The machines were three quarters busy, a third of it in the kernel, and a ping took 37 ms and not 32. That is past the edge of the cliff that
   [two heights in flight](two-heights.md) then removed.
2. *Links.* Blocks to clients were 571 of 1,056 MB/s. They leave in a burst at each commit, just before the next votes, and a machine's link was two thirds full.
3. *Evidence.* Every server passed the proof against each of 67 liars to each of its contacts, which by count is two million messages. A second run, uncapped, stalled for 1.6 s at the same moment.

## At `caebdde`: worse

A second run, on other and slower machines, also kept every promise. The stall under equivocation fell to 1.1 s. But the calm p99 was about 400 ms, the stampede's 10 s, and there were 11,213 leader changes.
So six builds were run on those same machines, once each: 14 calm seconds, and then six of the stampede. The calm figures are medians over the seconds.

| build | calm p50, p99 | the stampede's p99 | cores | between servers, MB/s |
| --- | --- | --- | --- | --- |
| `4349f8a` | 177, 297 | 854 | 134 | 360 |
| that, with two heights in flight and nothing else | 172, 332 | **4,269** | **146** | **418** |
| `0449b98`: the new fail-over, and heavy frames | 179, 292 | 1,579 | 129 | 361 |
| `77034df` with summaries for clients and one pace for bulk | 164, 264 | 554 | 130 | 371 |
| `24f25ec`: all of those | 159, 353 | 2,001 | 141 | 412 |
| `caebdde` | 177, 400 | 4,866 | 145 | 445 |

Three of the drivers were still busy with other work during the first.

**Two heights in flight makes machines that are short of CPU worse.** I had expected it to be the cure here. It is one where hops are slow and the machines have time to spare.
My explanation, which is not proven: a late group used to put more ticks in each block, which saved signatures, syncs and packets just when they were scarce. Now it makes more blocks, and sends a sixth more.
The hardening of the pacer after `24f25ec` may account for the rest, since it cannot tell a busy machine from a full link.

**To try next.** Go ahead only while the group's measured queueing delay is zero, or only with a block of one tick. Neither is built. The leader changes were not traced at this size.
In small runs they came from machines that were held up for 40 ms or more.
