# Terms of one block

## The problem

By [the traces](stampedes.md), a stampede's p99 is the length of a bad leader's term. A censor must be forwarded the input, echo it, be complained of and then be refused, which takes four blocks.
And a world that was short of CPU changed its leaders about every fifteen heights: 542 times in one run of `evacuation.toml` on four cores. Only 15 rounds failed in it, and the first height's were the commonest in a sample of the log.

## Liars first

Four lies plan for the order in which seats lead (`lab/drill/src/lies/succession.rs`). The simulator's seeds from 3×10^13 play them, in worlds where one entity is a crowd.

| lie | what it does | what it did to `3ecdd37c`'s rules |
| --- | --- | --- |
| `relay` | two of seven censor, and name each other in every block | At a round trip of 70 ms **they led for good** ([L1462](bugs/L1462-two-liars-name-each-other-ahead.md)). At 30 they fell at once. |
| `skim` | censors punctually, and hands over when asked | Three blocks. |
| `trip` | names an honest heir, and keeps the block from it | Nothing, since it did not get the lead back. |
| `lurk` | behaves until it is named, and then proposes late | Up to five late blocks, or one failed round. |

## The options

The commit "Try terms of one block, always and in a crowd" has all three behind `BATON_TERMS`. This is how much longer than usual the worst ticks' crossings waited there, in ms of made-up time, with 600 a tick.
That trial timed a block as one replica executed it, and hid the first 40 ms of any wait, which are added back here.

| the first leader | long terms | one block in a crowd | always one block |
| --- | --- | --- | --- |
| `censor` | 165, 115, 65 | under 40 | under 40 |
| `skim` | 150, 100, 50 | 50 | 50 |
| `silent`, or 70 ms late | 80, 75 | 80, 75 | 80, 75 |
| two of seven `skim` | 150, 100, 50 | not run | 50, 50 |

So only a censor costs less. A block that is more than 57 ms late fails its round under every rule.

**Always one block was not kept.** That rests on reasoning, since the six runs that compared it on real servers were starved by other work, and gave 456 to 6,487 ms in no order.

- Every faulty server would have turns in all its groups, and not in a quarter of them. A failed round costs as much under either rule.
- An heir must execute a block before it builds the next. A leader that stays builds while its mates execute, so a chain that is bound by CPU gets through up to twice as much.
- It would not have made the accounts needless, since a censor must still lose its turns. Only the complaints could have gone.

**A rotation that all derive from committed blocks was not built.** Headers do not show who is late or far, and a certificate's signers differ between replicas.
It would need agreed votes against seats in every block, which are complaints again. With naming, each builder goes by what it has seen itself, and a liar can only choose one heir.

**One block in a crowd was kept.** It is where a censored block costs most, and it leaves a calm world as it was. So K63, K85, L531 and S1030 stay open.

## On real servers

Runs in turn, on a machine that was also compiling. Every audit passed. Both columns are the same program: an `open_releases` so large that nothing is a crowd gives long terms.
In the smaller world it was a million, which a lump of three batches still exceeds. Times are the crowd's p50 and p99 handoff, and its bystanders' p99 lag, in ms. Transfer is up to 50 more.

| | long terms | one block in a crowd |
| --- | --- | --- |
| `field-stampede` cut to 12 servers, on 12 cores | 201/464, 205 | 147/237, 130 |
| | 132/310, 181 | 195/350, 227 |
| | 137/338, 164 | 134/229, 128 |
| `field-stampede` for 18 s, on 16 cores | 362/871, 318 | 230/358, 193 |
| | 281/673, 288 | 318/551, 256 |
| | 225/502, 225 | **521/2,270**, 286 |

It gains about a third where the servers keep up, and **misses the aim of 200**. A batch here still travels only after its certificate. The last run was not traced. Its crowd queued at the border, and
it is not known whether one-block terms brought that about. If they did, `PUNCTUAL_HEIGHTS` is too short.

## The rules

These are the changes to [the accounts](accounts.md#the-rules-at-format-10). None is a rule of voting or of validity, and a header still names the next proposer, so older blocks keep theirs.

- **A crowd** is a block in which one region judges `open_releases`/128 entities a tick, which was 512 in the runs above, and is 1,024 by default. For 20 heights from the second after it, a block of round 0 that names its own builder is refused.
  A later round's block still names its proposer. A leader with no clean mate to name stays.
  Each region keeps these facts for the blocks that it plays, replays or fetches. The pacemaker kept them at first, and so forgot them in a restart. A seat that has just loaded a checkpoint can still lack them, and fail one round.
- **A block of several ticks** suspends that for 10 heights.
- **In such a term** a block is late from 17 ms after its prevote time, and leaving out a batch that has had time to arrive costs 200 ms at once. That only ranks the seats, so nobody needs proof.
- **Heirs** that have cost the same, in whole ticks, take turns. A seat that has missed four heights comes after the tardy ones for four more, since it may have restarted and would decline its round.
- **Whoever names an heir** pays half of what that heir's first height costs.
- **Totals fade** by half in 700 heights, so a liar cannot save up, and a seat wins its turns back.
- **A budget** also allows for two hiccups as long as the replica's own.
- **A lost bet** is charged to nobody, by a replica that had the notices itself and finds the certificate overdue. The block must have been sent before that, or a liar could name a stale batch at each of its turns.
  A replica that a liar next door has kept a notice from still charges it.
- **A seat that has ignored an earlier round's probes** is not waited for afresh ([O83](bugs/O83-seven-rounds-failed-under-attack.md)).

## What failed

- **Counting a seat as restarted after one missed height.** A leader that was 40 ms late made honest seats miss heights, and so was itself named for 117 blocks of 310. It now gets 4.
- **Eight queueing delays in the budget, and an excuse that grew from the first vain handover.** Late leaders then stayed among overloaded mates, and two tests of `measured.rs` failed. Those tests are unchanged.
- **Counting a block's arrivals, and not a tick's.** A trickle passed for a crowd wherever blocks had two ticks.

## What sets a stampede's p99

A second reader logged when each block was built, checked and committed. The runs had 16 cores at a high priority, but the machine's load was 100 to 300, so execution was slow and no figure here is a quiet one. Every audit passed.

**It is execution, once the chain is near its limit.** In the traced run of 60,000 a second, a tick's batch took some 25 to 35 ms to execute, first in the leader and then in its mates.
The chain fell behind twelve ticks into the crowd, and only 19 heights had terms of one block. So all three liars met long terms, and each left a backlog that drained for seconds.
The run of 2,270 ms above was probably the same, and not the fault of one-block terms, but it was not reproduced. With 26,000 a second, nearly every height had such a term, and a liar's failed round made its block 70 to 90 ms late.

| `field-stampede`: the crowd's p50/p99, and its bystanders' p99 lag, in ms | before bets | with bets |
| --- | --- | --- |
| 60,000 a second | 559/1,036, 922 (traced) | 556/1,106, 869; 344/766, 420; 256/661, 370 |
| 26,000 a second, in turn | 139/241, 141; 167/311, 169 | 101/208, 154; 130/255, 177 |

A transfer took up to 50 ms more. **The aims of 200 and 125 are missed,** and no change to the pacemaker was found that would meet them. The traces show two costs that are left in it:

- If the next round's proposer has just led, it is passed over, and that took 115 ms once. A leader could prefer an heir whose successor is not itself. But among real servers costs decide before any tie, and a rule above them would favour liars.
- After a failed round, the new leader cannot build ahead, and it stood idle for 190 ms.

By reading, an honest namer's half of a failed round ranks it behind a censor for 25 of that censor's turns. Each still costs a crowd one block. Raising `OMISSION_COSTS` was not tried, since a leader that is slow to build leaves batches out too.

## Trial runs

All are single runs on that busy machine, with audits passing.

| run | result, in ms |
| --- | --- |
| `field-one-down`, with bets | p99 handoff **91** for an aim of 80, and transfer 141 |
| `field-rogue`, with bets | **174** for 105, and transfer 224. Ten lies stalled a region for under 270, but **`forge` for 1,067**. That was not traced |
| `bad-days`, before bets | Every bound is met but one: under 1% loss the p99 is **285** for 200 |
| `split` | It healed in 609 and **2,381** before bets, and in 382 and **1,558** with them. The aim is 1,000 |
| 26,000 a second, and the leader is killed and restarted | A stall of 76, and a p99 of 109 |
| the same run, as the region is moved and a server is killed again | A stall of 758, and seven failed rounds in the whole run. The move took 37 s |
| O83's two scripts, three times each | Two silent seats cost 4,500 to 4,600, and two wiped ones 3,600 to 4,400. Neither script shows its bug |
| 850 new seeds from 3×10^13, with clocks, amendments and shards | All passed |

**A group that cannot keep up** does make fewer, larger blocks: at 0.07 cores it made about three a second, of about five ticks. A region's move took 39 to 47 s in the four starved runs.
So each ended some 10 s after the overload had, and it is not shown that one would end within it.

**In both runs at 0.11 cores, commands nearly stopped** for as long as the servers were starved, though ticks were only 1 to 3 s behind. Over 128,000 had no answer at the end, and none was lost. Starving began 3 s after the start. It was not traced.

`faults.0.leader_changes` could be 0 because a late leader interrupts the rotation, and the report took its lost turns for the rotation's end. They now count if the lead later goes round without it. It was at least 1 in the five runs since.

## Promise 62

It read: "In a calm world the lead does not move." It now reads: "In a calm world the lead moves only by plan, while a crowd crosses." Its second sentence is unchanged.
Promise 228 only gained a clause: a censored input waits one block for each censor in a crowd. Promises 229 and 230 are as they were.

## Settling in an overload, which was taken out

The commit "Make a term one block while a crowd crosses" also had this rule. After three late terms in a row, a height was free up to three times the usual cost, and at most 20 queueing delays for each tick.
A second reader found that it weakened two promises that no issue names. A liar's lateness had no bound any more (229), and the lead no longer avoided a starved seat (230).

In made-up time, all four servers waited up to 150 ms for each step, for a minute. Then the leader waited longer, for another minute. Each cell has how long it kept the lead, and the mean lag in ticks.

| the leader waits up to | with the rule | without |
| --- | --- | --- |
| 150 ms, like its mates | for good, 13.0 | 11 changes a minute, 12.8 |
| 225 | for good, 14.3 | under 20 s, 13.4 |
| 300 | **for good,** 15.3 | under 10 s, 14.0 |
| 450 | under 20 s, 15.0 | under 10 s, 14.3 |

So it saved handovers and no time. On real servers it did not even settle. `starved`'s world was held to so many cores a server for 38 s, on a busy machine, once each way:

| cores | with the rule: changes, p99 lag | without |
| --- | --- | --- |
| 0.07 | 113, 12.7 s | 116, 16.5 s |
| 0.11 | 97, 1.4 s | 122, 2.3 s |

Both pairs favour the rule, but the runs without it were a third to a half further behind after 10 s already, about when it could first have acted. Under a growing backlog a height's lateness is its term's age, which outgrows any excuse.
So a deep overload moves the lead every 3 to 13 blocks, which is more often than promise 230 says.

## Changed tests

Each keeps its faults and its load.

| test | change |
| --- | --- |
| `a_block_never_takes_more_than_a_mate_would_accept`; `a_sound_region_stops_reading_colluders_…_under_its_leader` | Their batches are crowds. "`A` still leads" is now "no change of leader and no failed round". |
| `control_a_leader_whose_own_commands_must_be_asked_for_keeps_time_in_a_stampede` | Its honest leader no longer refuses to hand over. It still allows no change of leader. Its commands now ride in that server's turns only. |
| the map's `a death, a new leader and a lie are each told once` | The new leader's status also counts a change. |
| `every_lie_of_a_follower_acts_and_deposes_nobody` | It leaves out the four new lies, which need the lead. |
| `the_lead_settles_in_a_group_whose_servers_are_all_starved` | It went with its rule, without which it failed with 18 changes. `a_lasting_overload_is_no_excuse_for_a_leader_that_is_twice_as_slow_as_its_mates` has the same load. |

**A second reader** compared the two tests of `streams.rs`, which are as strict: a deposed leader still fails them. So are the map's test and the list of lies.
The control in `clinging.rs` was not, and neither was `a_leader_that_keeps_one_mate_waiting_in_a_stampede_is_replaced`, whose liar was now refused before it could act. Both now run with long terms too.

**The report's blind spot.** A second reader found that the drill takes any eight handovers in a row for a rotation, with or without a crowd. So a calm world whose lead moved at every block would show no `leader_changes`. That is not mended.
