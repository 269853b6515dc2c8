# Executing a heavy block beside its leader, in slices

## The problem

[A trace](heavy-blocks.md) had shown that a crowd's block is executed twice in a row, by the leader and then by its mates, and that votes and batches wait for a whole execution at each end.
A new trace held the destination's four servers to 0.3 cores, under 60,000 people a second. It showed a third cause. **A heavy block lowered the next one's ticks to four,** though its weight came of batches, which a block limits in any case.
Four ticks took 200 to 330 ms, so the destination fell behind for as long as the crowd lasted, and took its siblings with it.

## What was built

- **A sketch.** A builder whose block should weigh 192 KiB or more first sends the names of its inputs. Its mates execute them beside it, even on top of a block that they have only checked.
- **Slices.** Everyone executes a sketch a tick or a few at a time. The server plays a slice last in its step, after all else has been sent, and not in the first 5 ms of the next sync.
- **Batches no longer lower a block's ticks.** A destination that is behind takes the ticks that are due, and as much of the crowd as a block may hold. The rest waits in its inbox, and then at the border.

A sketch is only a head start inside `Region`: `stage` goes on from it if it is given the same inputs, and undoes it otherwise. So no rule of voting changed, and nothing is stored.

| what a sketch could have upset | why it does not |
| --- | --- |
| A builder prevotes its own block without checking it. | A sketch holds no bet and no step of an amendment. It is dropped if its round ends, or if the clock no longer allows its last tick. |
| A liar sends sketches to waste work. | Only the builder's first counts at each height, only with inputs that are proven here, and only once its ticks could be proposed. After a block that differs, its sketches are ignored for 10 s. |
| A liar sends a sketch to gain time. | The wait grows only by the time that our own execution took, and not once the block is seen to differ. |
| Heartbeats no longer queue behind an execution, so timeouts would shrink. | The server counts a whole sketch as one hiccup. |
| The leader now echoes probes while it executes, and would seem to censor what came meanwhile. | Omissions are judged from when the sketch came, if the block has its inputs. |

A chain whose last block was heavy places no bets, since they would keep it from sketching.

## Why not a thread

A thread for each hot region was the first plan. But committing the parent, sending its batches and answering searches all need the region, so the thread would have to let go of it between ticks anyway.
Slices give the same waits with no lock, and the simulator plays them. What a thread would add is a second core, and that is what is left: see below.

[The respite](heavy-blocks.md#what-was-tried) is not needed any more. Keeping a leader that is late because its blocks are heavy is not either, since an heir has executed the parent as soon as its builder has.

## The credit

In `one-border` the crowd was held for 600 ms at the median, and holding it doubled the source's events. Settlements took 12 to 15 ticks, where the allowance grew by a twelfth of the way with each, or less.
Beyond 18 ticks, lateness alone took it down to a quarter. [The rule](../lab/spec/region.md#credit) has two changes for lumps, which are the sign of a late group:

- An allowance that is at least the first rises by a full quarter of the way to its goal. In the region's test, twelve lumps take it from 100 people a tick to 214.
- It falls below the first only once the border is overdue.

The cost is a longer queue in front of a destination that cannot keep up: 47,000 people, where it could fall to 12,000. A first trial let every lump rise so, and the queue on the smallest link went from under 10 ticks to 10.7.

## Figures

All runs are audited, with `one-border`'s world of 40 servers, a crowd of 5 s and honest leaders. The Xeon was busy with other work, and the builds had no LTO. They are without the change to the credit.
Each cell is the crowd's p50/p99 handoff and its bystanders' p99 lag, in ms. A transfer takes up to 50 more.

| | before | with sketches, slices and full ticks |
| --- | --- | --- |
| 60,000 a second on 12 cores, in turn | 1,050/2,000, 770; 368/587, 345 | **238/379, 224; 247/415, 239** |
| the destination held to 0.3 cores | 1,148/2,560, 1,498; 759/1,148, 1,104; 1,125/2,168, 1,348 | 644/1,461, 1,190; 1,750/2,856, 1,268; 1,451/2,250, 1,157 |
| 120,000 a second on 16 cores | 1,111/1,860, 515 | 1,456/2,425, 692 |

So it gains where the servers have about enough CPU, and **shows no gain where they have not.** In the second row the destination's thread had no idle time left, before or after.

These are of one later program, with the new credit and the full ticks, and with sketches switched off and on in turn. So they show what sketches and slices do by themselves.

| | off | on |
| --- | --- | --- |
| 120,000 a second on 16 cores | 4,101/6,462, 1,204; 1,422/2,821, 551 | 1,289/2,318, 1,306; 1,571/2,217, 678 |
| `field-stampede` with its liars, for 19 s on 12 cores | 1,383/1,877, 1,246; 1,575/3,172, 1,456 | 1,685/2,246, 1,002; 1,885/3,714, 999 |

**The aims of 300 and 500 are missed,** and in `field-stampede` sketches helped the bystanders and cost the crowd a fifth. The credit and the full ticks were not timed by themselves.

| single runs at 60,000 a second | |
| --- | --- |
| one of the destination's servers is paused | 541/1,252, 505, with three failed rounds in the world |
| the destination on 0.3 cores | 1,120/1,772, 1,215 |
| the same with half of `BORDER_BYTES_FULL`, which was not kept | 1,287/1,939, 819 |

With every block sketched and slices of one tick, 216 simulator seeds of nine kinds passed, from 18800000 in each. With the product's threshold few seeds have a sketch, if any, so the seeds from 5×10^13 lower it.
A first sweep failed as "spins with nothing to do", since a slice asked for its next step at the same moment. It now asks for one a microsecond later, as a turn does.

## What stands in the way

**One thread's share of a full machine.** In the first of those runs of `field-stampede`, each of the destination's threads ran for 4.0 to 4.6 s of the crowd's 13.2, and waited for a core for 6.1 to 7.2.
It could just carry 60,000 a second, so the backlog of each liar took seconds to drain. A censor leads for four blocks there, since a chain that is behind has long terms.

Slices were only 3.3 s of the 11 for which it was busy. Unpacking batches took about 1, packing events 1.3, packing the lock 0.4, and committing and the rest of the turns 1.1. Those are spans of over 1 ms, with their waits for a core.
The packing and unpacking need no region, so they could have a second thread. That would give the server a second share.

## Tests that changed

| test | change |
| --- | --- |
| `after_a_heavy_block_a_leader_that_is_behind_takes_fewer_ticks_at_a_time` | Its weight was a batch, so it now demands the opposite, under a name that says so. The timetable's own test still demands fewer ticks after a block whose ticks were heavy, with the same numbers. |
| `lumps_shrink_the_allowance_only_when_very_late_and_never_far` | Blocks of 32 ticks must now leave the first allowance. Blocks of 48 must shrink it, to a quarter at most. |

`a_sketch_on_a_block_that_loses_leaves_no_trace` now waits until the sketched tick could be proposed, and demands the same.

## A second reading

No way was found to a wrong result. Between two slices a region is in the state of a staged block of fewer ticks, so a search or a status sees only the hints that such a block gives.
But a liar [gained by its sketches](bugs/S1890-a-liars-sketch-was-free.md), and [syncs could starve one](bugs/S1891-syncs-could-starve-a-sketch.md).
The censor of `field-stampede` sketched the crowd and proposed without it, so each of its blocks took a heavy execution. That may be what the crowd lost above. The fix was not timed by itself.

| what to do after a block that differs from its sketch | |
| --- | --- |
| Charge the leader. | An honest one's block differs after a pause, or if it turns out full. Excusing a block that is only shorter would let a liar do the same. |
| Ignore its sketches for 10 s. | This was built. It needs no exception, and an honest leader only loses its head start. A liar still wastes one execution in that time. |

**Seeds.** Those from 5×10^13 sketch blocks of 0, 60 or 300 bytes and more, and a slice takes up to 2 ms. The lie `feint` sends sketches that are false, too long, late, repeated or withheld.
600 seeds passed, of seven kinds, with pauses, amendments, large crews and merges. Honest replicas began 366,000 sketches, of which 1,392 were belied, and 148 servers were stopped in the middle of one.

**Real processes.** Eight servers carried 40,000 a second, while the destination's leaders feinted, censored, were killed and were paused. With eight cores of their own, the audit held and the p99 handoff was 94 ms, with a transfer of 144.
A first run among some 200 busy threads got 0.17 cores in all. Its audit held too, but ticks were up to 41 s late, and 346,000 crossings had not finished.

**The changed tests.** `lumps_shrink_…` is stricter at 32 ticks, and keeps the old floor at 48. Neither form shows that a lump ever shrinks the allowance.
The test that was `after_a_heavy_block_…` is as exact, about the opposite rule. No story now has a leader take fewer ticks after heavy *ticks*. Only the timetable's unit test does.

**A late source on a small link.** In the region's model, with links of 7 to 50% of the first allowance and blocks of 1 to 12 ticks, the mean queue was within one tick of the old rule's in all 20 cases.
Both rules leave [a long one](bugs/L1631-a-large-link-queues-for-a-second.md).
