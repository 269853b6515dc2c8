# What feeds an overload

**The problem.** Short of CPU, Baton deposed thousands of honest leaders, and commands waited 20 s while handoffs took a third of one.
Both were reproduced on ten cores or fewer, with counters on each reason for giving up on a leader and on each empty budget.
The rest of the machine was busy with other work, on the same disk, so **every time here is noisy**.

| case | cores | `baton run`, with `--set` before each key |
| --- | --- | --- |
| starved | 4 | `evacuation.toml duration_s=8` |
| crossings | 10 | `evacuation.toml duration_s=4 crowd.cars.speed_mps=[160,400]` |
| commands | 10 | `evacuation.toml duration_s=5 world.regions=[24,20] world.servers=12 world.patches_per_server=1 crowd.residents.count=10000 crowd.cars.count=200000 crowd.cars.zipf=0.1 commands.0.per_s=60000 commands.0.zipf=0.1 watchers.count=1` |
| dense: a quarter of the whole exercise | 10 | `cinderline.toml duration_s=4 world.regions=[32,32] world.servers=12 crowd.residents.count=3200000 crowd.cars.count=3445000 crowd.engines.count=49000 crowd.tankers.count=2000 crowd.fronts.count=100000 commands.0.per_s=78000 commands.1.per_s=20000 watchers.count=250` |

## Three causes

**1. A replica judged its leader by its own lag.** The allowance was 1.5 of its own steps, but a block waits for four or five steps on two servers,
and the one that judges is often the least busy. So nearly every block added to the debt, and a punctual one paid back 2 ms.
The same allowance times every retry, so votes, batches and commands that were only queued were sent again too.

Pulses already go through the same queues. Each mate's *queueing* is its second slowest round trip of the last eight, less its fastest. The group's
**strain** is the (f+1)th highest of these, beyond 25 ms, and four times it is added to the allowance (67dc121). So:

- Among servers that keep up it is zero, and the allowance is what it was.
- A leader is judged against its mates. A liar that delays its pulses, or fakes quick ones, cannot move the strain outside what honest mates show.
- A replica that is itself behind finds every mate slow, and so blames nobody.
- It is gone 1.5 s after the overload is.

Asking for a block's proofs was also taken to cost a bare round trip, however busy the servers. Allowing for them took 438 changes to 293 in one pair of runs of
*commands* at 110,000 a second (8989b7f).

**2. Commands shut out their own answers.** An agency's commands and its reading shared one budget, and a follower that has fallen behind is served only
while that is half full. With enough commands it never was. In *commands* the servers were within 0.2 s of the clock while the clients were 8 s behind.
Commands now have an account of their own, so an agency that sends too many loses commands, which it sends again, and keeps its blocks (ceb2f1a).
That change alone took the median handoff from 10 s to 76 ms, in one pair of runs.
The drill made it worse: all twelve agencies' commands went through the first one's connections. Each lane of commanders now connects as its own (5374efd).

**3. A client with a backlog had no time to read.** Each flush looked into every waiting command, which with 100,000 took longer than a tick. They now take turns,
and a crossing of an entity with no command waiting costs one look-up (9aab8e8). In *dense* the commanders' CPU went from 76-91 s to 55-60 s, with all three mended.

## Before and after

9aab8e8, against itself with those five commits reverted, alternately, both without link-time optimisation. Times are in seconds.

| case | | leader changes | p50 handoff | p99 handoff | p99 command | unanswered after 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| starved | before | 421, 441, 996 | 0.43, 0.43, 1.11 | 2.3, 1.6, 5.5 | 3.4, 4.2, 15.3 | 0 |
| | after | 72, 80, 86 | 0.43, 0.65, 0.63 | 1.9, 2.2, 2.4 | 1.7, 3.8, 2.8 | 0 |
| starved: servers alone on 3 cores | before | 293, 481, 445 | 0.57, 0.49, 1.36 | 2.3, 2.6, 7.1 | 1.5, 1.8, 4.9 | 0 |
| | after | 76, 26, 49 | 0.50, 0.45, 0.99 | 1.5, 1.3, 3.5 | 1.0, 0.8, 2.1 | 0 |
| crossings | before | 1,911, 1,924, 1,620 | 2.2, 1.4, 1.1 | 9.7, 4.4, 4.8 | 38, 38, 37 | 57,021, 21,288, 29,002 |
| | after | 79, 105, 86 | 0.9, 0.8, 1.1 | 2.3, 2.3, 2.5 | 36, 34, 36 | 28,946, 2,345, 14,564 |
| commands | before | 0, 40, 43 | 0.06, 0.07, 3.33 | 2.4, 5.1, 8.8 | 2.3, 5.1, 14.3 | 0 |
| | after | 40, 0, 80 | 0.07, 0.06, 0.13 | 0.17, 0.08, 0.46 | 0.18, 0.13, 0.36 | 0 |
| dense | before | 5,730, 6,070, 5,940 | 14.5, 12.1, 11.6 | 28, 33, 22 | 44, 39, 43 | 69,884, 31,057, 27,553 |
| | after | 512, 508, 814 | 9.5, 10.1, 8.3 | 15, 19, 15 | 28, 25, 27 | 0 |

Before, *dense* exited 2 each time; after, 0. *Crossings* did 154,000 to 189,000 handoffs a second before, and 210,000 to 214,000 after.
In the runs that were traced, most of the changes that remain came in the first two seconds, before there is a strain to measure.

**Recovery is no faster.** The evacuation ran on 3 cores for 15 s, and was then given 10. Blocks were within 0.3 s of the clock again after 1 s in all five runs before,
and after 5, 3, 1, 1 and 1 s since. Whether the two slow runs were noise was not settled; both sent a quarter more over the network.

**Fail-over.** With the stampede at full rate in a world small enough for five cores (`world.regions=[10,8]`, 16 servers, a tenth of the residents, cars, commands and watchers), in ms:

| | slow leader replaced | censor replaced | forger replaced | longest stall |
| --- | --- | --- | --- | --- |
| before | 228, 190, 159 | 173, 170, 170 | 188, 76, 70 | 123, 177, 398 |
| after | 236, 165, 170 | 197, 180, 174 | 121, 88, 77 | 117, 140, 352 |

Each pair ran at the same time. One run of rogue-agency.toml with a fifth of the crowd, at 5374efd, stalled for at most 114 ms under ten kinds of lie, and 271 ms under the flood.

**The price.** The whole of stampede.toml overloads ten cores. There the leader that is 70 ms late hides in the strain: it was replaced after 5.6, 2.4 and 0.2 s, against
1.1, 0.9 and 0.5 s before. The p99 handoff was 4.3, 0.7 and 0.9 s, against 6.2, 1.8 and 1.8.

## What gives out first

- **Under crossings, the commanding client's thread.** It reads every event of every region that it commands in, whatever its share of the commands.
  In *crossings* it got 0.3 of a core and fell 5 to 25 s behind, so it sent each command to where the entity had been. With the clients on cores of their own,
  the median command took 1.9 s and not 38, though the servers were then further behind. At a rough 3 µs a crossing, one thread is full at 300,000 to 400,000 a second.
- **Under commands, it was the first agency's budget,** in *commands* and *dense*. Now it is CPU. A command costs its client a rough 15 µs, so twelve threads are full near
  800,000 a second. Both of these ceilings are extrapolated from ten cores, and **the first was a wrong guess**: on 32, commands kept a p99 of 163 to 270 ms
  at 520,000 crossings a second (`ae8a1e2`).
- **In *dense*, the servers' CPU.** Blocks hold 20 to 40 ticks, and signatures and consensus are 3% of the profile. The rest is executing, encoding and copying,
  which no batching saves.

## What lost

- **Resting.** A strained leader waited for every 2nd, 4th or 8th tick, to make longer blocks. Median handoffs were 0.47 to 0.71 s with it, and 2.1 s at the longest setting,
  against 0.53 to 0.92 s without. A group that is behind makes long blocks anyway.
- **Remembering the strain** for 3 s. It saved no changes that showed above the noise (56 to 103, against 42 to 87), and simulator seed 939 took 12 s to recover, not 1,
  because its retries stayed slow.
- **Less racing.** A client that is itself behind finds every replica late, and follows several. In *dense* it was sent each block 3.4 times. Allowing for long blocks,
  and following all four only after 2 s, made that 2.6, and no time improved. It is 2.3 since daccb3d, and is the largest waste left.
