# Judging leaders against their mates

**The problem.** A review found four faults in how a leader was judged, and distance showed two more.

- A leader that announced its blocks 16 heights early could censor for ever, since omissions were judged by when an outline arrived.
- An agency's key alone could depose honest leaders, by making a leader pay for forwarded lists in another order than their forwarder had.
- When the only clean seat of a group was the one that had just failed, the group went round to it and waited again.
- Commands that only the leader was given cost every block a round trip.
- At a round trip of 30 ms a leader could be 40 ms late for ever. The allowance was 55 ms, to cover queues that four estimates had not yet seen.
- Those estimates came from heartbeats, five a second. A delay that began at once deposed every leader before it was measured.

The last two pull against each other, as long as a replica decides from the clock alone.

## The design

[Accounts](accounts.md) have since replaced these rules. The one new idea is to **ask before blaming**. A replica whose leader is overdue
probes its mates, and does not give up while a quorum's echoes are overdue too. The probe's round trip overlaps the credit, so it adds 10 ms to a fail-over
at 30 ms. It lets the allowance fall from 55 ms to 17.5. The same echo is the receipt for a forwarded input, so no signal is needed from the sender's queue.

| before | now |
| --- | --- |
| queueing, worst queueing, lag and worst lag, each in its own sums | one delay, from heartbeats, with our own hiccups as its floor |
| `convicted`, `was_carried` | one height up to which the leader is refused |
| `missed_by`, booked at the commit | a missed deadline uses up the credit |
| an amnesty after a lap of failed rounds | a seat that has failed lately is no reason to pass over a liar |
| a forward is taken to arrive within a timeout | it has arrived when it is echoed |
| missing inputs get a round trip, whatever their size | and a second for every 2 MB of all the mates' copies |

There are three new rules: the probe, that a leader makes up for its last block's lateness, and that it sends commands unasked. So there are fewer estimates, but not much less code.

## What it costs a tick

Real nodes in made-up time, at a round trip of 30 ms, with disks and processors that take no time. A tick is usually committed 16 ms after it is due.
`cargo test -p baton-drill --test leaders each_bad -- --nocapture`:

| the leader | the latest tick, ms |
| --- | --- |
| silent, 150 ms late, or replaying | 98 |
| 40 ms late | 81 |
| equivocating | 41 |
| censoring, or announcing early | 35 |

With commands given only to the leader in every tick, the worst tick lag fell from 100 to 36 ms, and from 239 to 157 at 70 ms (`server/tests/hostile/measured.rs`).

On twelve real machines, 30 ms apart at 100 Mbit/s, `field-rogue.toml` gave this, in one run each. Other changes also lie between the two commits.

| longest stall, p99 handoff, in ms | silent | slow | censor | equivocate | replay | forge | flood | p99 of the whole run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, 0a19154 | 228, 224 | 237, 248 | 147, 195 | 157, 235 | 744, 769 | 242, 220 | 253, 304 | 197 |
| after, 9030218 | 167, 197 | 177, 204 | 129, 162 | 165, 227 | 216, 229 | 197, 191 | 177, 236 | 181 |

Each fault is within its bounds, but the whole run misses its 150 ms. Each liar's regions pass to the next seat, whose agency lies next, so a fault hits up to 88 regions of 208.

In a world of 24 regions on imitated links, with every link cut to 2 Mbit/s for 6 s, ticks fell 6 s behind and no leader changed.

## How much to allow for queues

`server/tests/servers/overload.rs` starves two servers of four, and demands no change of leader. The first design failed it. We ran it with several streams of dice, so as not to
fit one seed. We also ran the test of how late a liar can be among overloaded mates, which gave 340 and 740 ms before.

| delays in the allowance | in the credit | repaid by a good block | the delay fades by | runs without a change | a liar can be late by, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | 6 | 1 | at once | 0 of 6 | |
| 4 | 6 | 1 | at once | 6 of 6 | 410, 890 |
| 2 | 8 | 8 | at once | 4 of 6 | 340, 740 |
| 2 | 6 | 1 | 1/16 | 4 of 6 | |
| 2 | 8 | 1 | 1/32 | 8 of 8 | 340, 890 |
| **2** | **8** | **4** | **1/16** | **8 of 8** | **340, 740** |

So the wish to drop the fading was a wrong guess. Taking the greater of the delay and the probe's excuse, in place of their sum, failed six runs of six.

## What failed on the way

- **Former liars passed each other over, for 1.3 to 2 s at every height.** With real processes, three of a group's seats had lied in turn. Two had never heard of their own
  conviction, so each took itself for the one clean seat. The amnesty had hidden that, and we had removed it. A replica then stopped counting itself, and a lap that fails marks every seat as failed. The first was a mistake: see [`proven-liars.md`](proven-liars.md).
- **A block that was old on arrival deposed an honest leader** when every link became slow. The votes had been slow and not the block, so nobody had probed. A height that is overdue now probes too.
- **A flood deposed an honest leader** once commands were sent unasked. The likely cause is that they used up the share that real forwards need. They now count against the limit on forwarding, and the test passes.
- **A replica that had been paused caught up too slowly,** because its pause lengthened its retries for seconds. A pause now only moves the time from which the leader is judged.
- **Seeds 5104162, 5105082 and 5109267 deposed an honest leader in a calm world.** A leader waits for its neighbours' batches only below a certain round trip, 55 ms at ten ticks a second.
  It was just below and its mates just above, so each block came a hop later than they expected. They now expect the wait if a leader a quarter nearer would make it.
- **On links of 16 to 50 Mbit/s, one long list deposed an honest leader.** All its mates asked for the list, and each allowed the time for one copy. With such links, 4 of seeds 500 to 1699 failed
  so (834, 1003, 1115 and 1361). Allowing for every mate's copy, all of seeds 0 to 2499 passed. The price is that a liar which names large inputs is waited for longer. That took
  `field-siege.toml` from a p99 handoff of 197 ms to 208, since `bloat` kept its lead for 2.3 s. Excusing only one copy of the leader's own agency's commands gave 177 (one run each, on a loaded machine).
- Seed 519, a storm, failed just before that change: 15 s after the healing one replica, on a small link, was still fetching blocks. It passes since, but nothing that was changed explains why.
- Seed 3090814 failed once, on a version that was never merged. Its message was lost, and it passes since other changes have altered its draws. Its cause is not known.

## The simulator's new liars

`announce` proposes blocks that run up to 40 ticks ahead of the clock. With the first fault planted again, 3 of seeds 2000 to 2899 failed. `frame` withholds its prevotes and gives a leader
and one mate different lists, and in a siege the judge lets no honest leader be deposed. With a leader that ignored what its mates had forwarded, none of those seeds failed
for it. So its random strikes are weaker than the planned ones in `lab/drill/tests/leaders`, which need more regions than the simulator's worlds have.

## 83 seeds that deposed an honest leader

All 83 had links of 2 to 32 MB/s, and a liar that sent long lists. We classed them by the reason that the replicas logged as they gave up.

| cause | what changed |
| --- | --- |
| About 60: `frame` gave a leader a short list in one region and a long one in another. The short one waited behind the long one's three copies, and mates allowed only for its own size. | Missing commands get the time of the longest input. |
| A forwarded input waited more than 128 ms on the leader's link, behind other long lists, and the leader was taken for a censor. | A leader that does not echo gets that same time. |
| A replica asked again for a long list while the last of it was on the way, and got it twice. That kept the leader's link full for seconds. | It waits that same time before it repeats such a request. |
| A replica on a small link caught up just as the group needed its vote, and had dropped the proposal. | A mate that is probed shows it the proposal. |
| The same replica found the block stale, since the group had waited for it. | A block that it gets that way was fresh, if f+1 have prevoted it. |
| A replica that had restarted took a leader whose link was yet to come up for dead. One that had been far behind had its own link full. | It blames nobody for half a second. |

The first change alone would let any liar that names a missing list stall its region for 0.8 s. It could do that before only by claiming a large size, which the lab's liars do not.
So an input that a block has held already is refused at once, and so is a leader that has just been caught in a forgery. With those, `replay` and `forge` never get the longer wait.

Three designs lost.

- **Taking every block that f+1 have prevoted for fresh,** wherever it came from. A liar among overloaded mates could then be 410 ms late and not 340.
- **Waiting for the mates to repeat their votes,** after any height that we had no part in (4cd164b). Seed 2069317 failed at once: a twin leader kept each block from some mates, who then waited at
  every height. With a limit of once in 10 s it passed, but when two heights were put in flight, 11 of the 83 failed, since the next proposal had been missed too. Showing the proposal to whoever probes left 3.
- **Only naming no more of an agency's commands while a long list of its is on the way.** We tried that before we had traced a link, and it changed nothing, because of the second copies. Without those it mends
  seed 7051602. But then 1000000007164 failed: with its leader no longer deposed, a town was held up by one long list after another, and a command waited 2.2 s. So a list that holds its block up now makes the next one rest.

We first looked for a design in which a leader names only what its mates are known to hold. That costs every command a hop, and a forwarded long list would still fill the link.

## What stays, and what is left

- **`forward_limit.rs` stays,** though nothing is dropped any more. Quotas bound an agency in each region, but allow a long list in all of a leader's regions at once. Each goes to
  three mates. Only a limit for the whole server keeps that off the link.
- **A leader can delay its prevote** by up to a step, if it also keeps its block from one mate. This is reasoned, and nothing judges it.
- **A burst that fills one agency's uplink still deposes its leaders.** On real machines, `field.toml` had 11 to 24 changes. In the runs that were traced, all came after the load, when a client downloaded every checkpoint.
- [`succession.md`](succession.md) has the later work on fail-over, and on leaders that gather.
- **`postdated.rs` stays too.** It holds the commands of a client whose clock is fast, which would otherwise be dropped and sent again. We did not try removing it.
- **A censor that withholds its echoes now lasts 16 blocks, and not 3.** We could allow the longer time only while a long list is about. But a censor's own agency can supply one, so the
  worst case would be the same, and a replica cannot see the lists in its leader's other regions.
- **There are more rules than before, and not fewer.** Each of those above answers a seed that failed.
- **Why an equivocating agency stalled regions for 1 s at full size** was probably the flood of proofs ([`succession.md`](succession.md)). That is not proven.

## What outlived this design, at `066d6f8d`

[Accounts](accounts.md) replaced the judging. The wait before a round fails, and the check for censorship, stayed as follows.

**What is measured.** Heartbeats give the *round trip* to the group, and the *delay* that queues add to it (`group/src/peers.rs`). They are too few to show a sudden change, so a replica
that finds its leader overdue also sends a *probe*, which each mate echoes from behind its inputs (`group/src/probes.rs`). Each measure is that of the mate that completes a quorum.
So f liars cannot raise it, nor bring it below what some honest mate shows.

**The wait.** After a block is expected it gets an *allowance* of 10 ms, a quarter of the round trip, twice the delay, and twice the time by which probes are overdue. Then it gets a *credit*
of 30 ms, a probe's round trip or eight delays, whichever is most. So no deadline comes while a quorum's echoes are missing.

- A replica that lacks inputs adds a round trip, and a second for every 2 MB that the leader's link must carry if all its mates lack them. Missing commands count as 512 KB, or 384 KB from f = 3 on,
  since their agency can fill that link from other regions. That comes to 0.8 s, 1.5 s at f = 2, and 0.58 f seconds from f = 3 on.
- An heir that is further off than most mates gets the difference instead, up to that much.
- Our own pause starts the wait afresh, up to five times in a round. So does a restart, or being a second behind, with half a second more.
- If we have missed the proposal, any mate that has it sends it with its echo.
- A block that was built by the clock's previous schedule is waited for as long as 40 ticks last in real time. Any other that runs ahead of the clock is refused.
- Each leader that fails within 2 s of another doubles the credit, up to five times. It halves again every 2 s.
- Nobody waits for an input that an earlier block has held, nor for a leader that has been caught in a forgery.

**Unequal distances.** A leader proposes a round trip ahead, or half of one in a group of four. But a distant mate's is longer, and a liar can lengthen anybody's to that by being slow to it.
So a replica whose mates are not all equally far tells them its round trip (`group/src/distances.rs`). Round trips within an eighth of each other count as equal.

- A replica proposes and prevotes for the longest round trip that f+1 mates have, if that is longer than its own. One of those is honest.
- It expects a leader to plan only for the leader's own round trip, and for what 2f+1 of the leader's mates have. If the leader is honest, f+1 honest ones have told it that. If it lies, the other liars are too few to bring that below an honest member's.
- It lets a leader plan for as much as f of the leader's mates have, which for the same reason is no more than an honest member's.
- In round 0 it waits for votes as long as the furthest mate needs, leaving out the leader and f-1 others. Otherwise a liar's vote for no block would end the round before that mate's could come.
  This and the wait for a mate that is still getting commands add 0.8 s at most to a height (1.5 s at f = 2).

**The next seat.** The seats follow each other in a circle of more than f, so liars that let their rounds fail soon pass the lead to an honest one (`group/src/succession.rs`).
A round in which 2f+1 have prevoted for no block ends there, without waiting for precommits. The next seat does not wait even for that: it proposes as it gives up, so its block
arrives with the votes that end round 0. It never gets further ahead than that one round, so the votes that it repeats still let its mates follow.
In an heir's first 10 s, the last f seats that handed over lose their rounds of the first lap, so none gets the lead straight back by making its heir fail.
A proven liar's round is given up at once, while some seat with a clean record could lead. A seat that has itself just failed does not count, for 10 s, so it is not waited for twice.
No seat counts for 10 s once a proven liar has ended two heights within 20 s, each after a whole lap had failed.
A replica with a clean record counts itself, so a server that has lied is shown the proof with the heartbeats.

### Censorship

When a block leaves out an input that has had time to reach the leader, the replica forwards it to the group, and then probes. The leader's echo is its receipt.
A block that comes more than an allowance after that, and has room for the input but leaves it out, costs the whole budget (`group/src/mempool/wait.rs`).
A block is **unfair**, and refused at once, if it repeats commands, exceeds an agency's share, or gives a region fewer ticks than its siblings though it has room.

1. **A censor cannot choose when it is judged.** A block counts as arriving no sooner than an honest leader could have built it, and not before the previous height began.
2. **Every honest replica that votes gets the input.** And f agencies cannot use up the rate at which a replica forwards another's.
3. **It gains nothing by withholding its echo.** It is charged from a quorum's echoes on.
4. **It has no other excuse.** Each agency has its own share of a block, and the leader keeps room for what each mate forwards (`group/src/mempool/room.rs`).

So the input waits for about five blocks. An agency can also give commands to an honest leader alone, so that mates must ask for them. The leader then sends that agency's short lists with its
proposals, and its long lists rest.
