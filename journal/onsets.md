# A stampede's slowest 1% are its first batches

## The problem

At full size a stampede of 60,000 a second had a typical handoff of 196 ms and a p99 of 395, against an aim of 200. We expected the tail to come of slow hosts and changes of leader.

## The trace

A world of 24 servers had the full size's load on each, 30 ms apart. Each server logged its votes, sketches and slices. The *prompt* rig gives the servers four cores, which they nearly fill. The *uneven* rig gives them six, takes 40% of two in bursts, and adds up to 25 ms to each hop.
All runs were audited, with no LTO, on a machine that others were using. The table has one run of each, in ms after the batch's tick was due. A handoff ends about 35 ms before the last row, since an entity is released a tick ahead, and a client must get the block.

| | prompt: median | its first batch | uneven: median | its second batch |
| --- | --- | --- | --- | --- |
| two of the source have sent it | −15 | −3 | 56 | 41 |
| three of the destination have it | 14 | 109 | 108 | 276 |
| a leader has put it in a block | 51 | 239 | 171 | 349 |
| two have committed that | 137 | 465 | 298 | 469 |

A stampede of 6 s has 120 batches, so its p99 is its second worst. In nearly every run the first few were the worst, or close to it. There were three causes.

1. **The destination had no priority yet.** [That rose](crowds-first.md) with its first commit, which is the block that needs it most. The source had risen already, and took its cores. Executing 12,000 arrivals then took the leader 110 ms.
2. **A late chain does not hurry.** Its first batches left with its commit, two hops after its prevote. While votes waited in queues, every batch left with the precommit. A destination that had said that it was late got no seals for up to 2 s more.
3. **TCP's slow start.** A batch packs to about 100 KB, and a calm connection has never needed a window of more than a few packets of 1,500 bytes.

## What was built

A server tells its shell of a crowd as soon as a certified batch of one comes (`CrossingStep::Awaited`). Bytes without a certificate do not count, so no liar can raise a server's priority.
A late source that prevotes a crowd stops counting as late at once, and not at its commit. So the first batch is hurried as the later ones are.

These runs are on the prompt rig, with five crowds of 0.4 s that came 3 s apart, so that every crossing is part of an onset. One program had the changes off and on in turn, with [two more that then lost](#on-a-full-link). Times are p50/p99 in ms, and a transfer takes 50 more.

| | the crowd: off | on | its bystanders' p99 lag: off | on |
| --- | --- | --- | --- | --- |
| first pair | 195/485 | 136/199 | 343 | 127 |
| second | 189/590 | 158/225 | 250 | 137 |
| third, on a busier machine | 331/871 | 189/525 | 444 | 425 |

In one run each, the priority alone gave 166/307, and the source's changes alone 248/396. This rig's chains are seldom late, so most of the gain is the priority's.

With one crowd of 6 s, the machine's own load hid the change. Three pairs gave 137/265 against 161/256, 318/681 against 246/550, and 356/1,085 against 163/518.
On a quieter machine, `c56731af` gave 88/300, 102/251 and 121/269, and in turn the code with this entry gave 101/223, 88/216 and 94/238. That has other changes too. The full size was not played.

## On a full link

The commit "Trial: hurry a crowd from its first block, at any cost" also sent the bytes with the prevote while votes wait in queues, and did not spare a crowd's destination its seals.
On the uneven rig, such early bytes took the time from the source's third precommit to the destination's block from 100 and 105 ms to 74 and 86. But they lost on links of 4 Mbit/s, where a crowd of 80,000 came in 2 s among eight servers.

| | the crowd's p99, s | its bystanders' p99 lag, s |
| --- | --- | --- |
| before this entry and [the pacer's change](queue-or-route.md) | 10.3, 21.0, 11.2, 10.8 | 0.4 to 0.5 |
| with the pacer's change and the priority | 10.3, 11.2, 12.6, 12.6, 12.1, 20.2 | 0.4 to 0.6 |
| and early bytes and seals | 22.5, 26.0, 20.9, 27.6 | 0.6, 6.2, 2.3, 8.0 |
| and a room that keeps long bytes apart from later seals | 18.5, 11.5, 16.5 | 0.3 to 0.7 |
| that room, with neither early bytes nor seals | 21.5, 24.2, 18.5 | 0.4 to 0.6 |
| **as it was kept,** with later changes too | 21.9, 18.7, 12.3, 11.7 | 0.3 to 0.4 |

A stretch that leaves with the prevote gets in front of the last block's certificate, which then comes up to a second after its own bytes. Meanwhile later seals overtake it, and a seat's room holds only three blocks.
So the bytes can be dropped, and cross the link again. The larger room mended the bystanders, but by itself it was slower, which we did not trace. None of the three was kept. The old code and the new both have a fast state and a slow one, and these runs are too few to say how often each comes. This is the best lead for [L1632](bugs/L1632-a-crowd-is-slower-on-a-small-link.md).

## What else lost, or was not built

These are single runs on the uneven rig, where two runs of one program differ by 50 ms in the median.

- **Not waiting for 2f mates to hold a long batch** gave 247/447 with early bytes, against 314/570 with those alone and 266/647 with neither. The wait is what keeps a full link from holding up the region's siblings.
- **Executing a sketch in one slice** changed nothing: 13 ms from sketch to proposal, against 12.
- **No pacing at all** left the first batches as slow as before, so the pacer is not the cause.
- **A larger first window** is the cure for slow start. With `initcwnd 300` on each route, the first batches took 105 and 128 ms to cross, against 170 to 250. A program cannot set that.
  It could send padding before a crowd that it foresees, but the destination's clients have the same slow start, and would need it too. Machines with packets of 60 KB should have little of it.

**What stands in the way.** Once under way, a crossing waits for the source's commit, a hop, the destination's next proposal, and three more hops. On the prompt rig that is 100 ms, and on the uneven one 250.
A bet would save a tick, but a sketch can hold none. A hot server's profile is flat: executing is 27% of a destination, and packing and unpacking together 16%.

## Past it

Each is one audited run with no command lost or unanswered, and no handoff left open. They are from before the change above, but for early bytes in the first and last.

| | rig | the crowd | its bystanders' lag |
| --- | --- | --- | --- |
| into a group with a dead seat | prompt | 125/332 | 68/232 |
| the same, where a second seat has a slow host | uneven | 533/1,081 | 232/557 |
| 120,000 a second | uneven | 906/1,347 | 382/1,321 |
| that, and twice the world's load on cores that were nearly full | prompt | 6,695/8,735 | 420/8,211 |

Nothing broke. In the last run the whole world was 1.6 s late at the median.

## Bystanders

A held entity costs nothing in the ticks in which it waits. It costs [once](cheap-crossings.md#holding-is-not-free), when it is held and again when it leaves. In a jam that was about 7% of the source's profile, where executing was 42% in all.
So free holding, which every reader would have to learn, cannot take bystanders from seconds to a tick. They are late by seconds only where the crowd needs more CPU than the server gets, at about 3.7 µs for each crossing.
To protect them there, a block would have to take less of the crowd when its servers are slow. But mates judge a leader by one fixed bound, and [half of that](sketches.md#figures) took only a third off their lag, and slowed the crowd.

## Backlogs

A split of 4 s healed in 705 and 864 ms among twelve servers, whose typical tick was 73 ms late. The lost batches had come again within 300 ms. Then three blocks follow each other: the verdicts, their settlement with the release of those who were held, and the verdicts on those.
The healing ends with the slowest border, so at full size it is about three times a tick's p99 lag. One of the three could go only if an overdue border opened before its settlement.

A server that was killed for 10 s voted again after 3.1 to 5.1 s, and a wiped one after 3.6. Catching up costs 2.2 ms of CPU for a tick of 20 regions, where voting on it costs 5 to 7.
Executing is 36% of that, unpacking 11%, packing the log 13% and signatures 6%. So a server catches up at 150 to 200 ticks a second if it gets 0.4 cores.

At full size, an agency's servers fill three machines of their own. So 22 of them catch up together on eight cores, and the one that lost half of its time to its host could hardly have kept up. No timer or window was found in the way.
