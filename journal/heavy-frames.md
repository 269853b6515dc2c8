# What a stampede's blocks did to everyone else

**The problem.** On real links `overrun` drained in time, but its bystanders' p99 lag was 696 to 1,488 ms, against a bound of 300. It was put down to the
number of copies of the destination's blocks. That was one cause of five. We found them by logging each late block, each heavy block that a client got,
each time that a replica gave up on a leader, and each server's queue and pace. [`docs/traffic.md`](traffic.md) describes what was built.

## The causes

1. **A block of 3 KB waited behind one of 1 MB,** on the same connection to a client. The late regions were those of the destination's patch. Heavy frames now go in pieces.
2. **A server that had no part in the stampede was throttled by its sibling's queue.** Its one pace was cut to its mean use, 0.7 MB/s or less, and took seconds to come back. Heavy
   frames now have a pace of their own, which gives way first, and a cut leaves a small flow some room.
3. **Clients fetched half as much again as they needed.** Each small block cancelled the debt for hedging. And a block that took over 400 ms to arrive was taken for a stall, and asked of all four replicas.
4. **Two of the destination's seven readers were commanders,** which needed none of its entities. They now read [summaries](say-less.md#summaries).
5. **The pace grew in the pauses between blocks,** when there is no queue, and the next block then overflowed the router. On the real machines the queue levelled off at about 35 ms, which we take
   for the size of their buffers. Leaders were given up on just after such moments, probably because their votes had been dropped. After a queue, a rate now grows only while it holds something back.

## Figures

`baton-lab run scenarios/overrun.toml` on twelve real machines, 30 ms apart, with 100 Mbit/s each. Each row adds to the one above, and is one run unless it has two figures. Times are in ms.
The logging was on, and the later rows also have other changes to the judging of leaders.

| | bystanders' p99 lag | other handoffs' p99 | drained in, s | leader changes | to clients, MB/s |
| --- | --- | --- | --- | --- | --- |
| `4349f8a` | 1,045 | 827 | 17.0 | 27 | 34.2 |
| heavy frames in pieces | 251 | 1,759 | 20.6 | 26 | 36.5 |
| a pace for each agency's flow, and a target of 40 ms for all together | 384 | 662 | 21.2 | 62 | 35.5 |
| and one for heavy frames (`c03e302`) | 329 | 549 | 22.5 | 130 | 35.7 |
| no pace for each agency; summaries; less hedging (`7b3d021`) | 275 | 298 | 11.7 | 69 | 24.8 |
| a brake twice as hard, and warier growth | 218 | 267 | 11.8 | 44 | 24.3 |
| **growth only while held back** | **241, 194** | **254, 248** | **13.0, 14.6** | **0, 20** | **24.3, 23.9** |
| bound | 300 | | 25 | 20 | |

So the last step costs a tenth or two of the link, and the bound on leader changes is met with nothing to spare.

With `7b3d021`, one run each on the same machines met every bound of `field-siege` (p99 handoff 196), `field-stampede` (bystanders 141) and `brownout`. In that, one agency's link at
2 Mbit/s stalled its regions for 169 ms, and after everyone's at 8 Mbit/s the world healed in 7.0 s, with 17 leader changes. After the last step `field-stampede` met every bound again: the stampede's
p99 handoff was 221 ms, and its bystanders' lag 118.

At `87175c9`, again one run each, `field-siege` had a p99 handoff of 157 ms. `brownout` still met its bounds, but took 9.8 s of its 10 to heal, perhaps because rates now grow more warily.
`field-stampede` was also run on smaller links than its own 300 Mbit/s. **At 100 it does not keep up:** a censoring leader lasted 2.3 s, and stalled a region for 1.4.

| Mbit/s | stampede's p50 / p99 handoff | bystanders' p99 lag | leader changes |
| --- | --- | --- | --- |
| 150 | 198 / 445 | 203 | 71 |
| 100 | 1,268 / 2,869 | 456 | 51 |

These are from imitated links on a loaded machine, in a development build. The report said of each that the machine was too busy for its latencies to be trusted.

| | stampede's p50 / p99 handoff | bystanders' p99 lag | leader changes | packets dropped |
| --- | --- | --- | --- | --- |
| overrun for 20 s, 20 ms of buffer | 6,421 / 11,956 | 301 | 31 | 13,633 |
| the same, 250 ms of buffer | 7,988 / 11,872 | 183 | 0 | 0 |
| field-stampede at 100 Mbit/s | 249 / 497 | 327 | 19 | 0 |
| at 150 Mbit/s, with a stall of the host of 228 ms | 2,610 / 3,127 | 306 | 56 | 0 |
| at 150 Mbit/s again | 311 / 924 | 400 | 33 | 0 |

That 150 Mbit/s did worse than 100 probably shows only the load on that machine.

## The closing snapshot

Calm runs of `field` lost up to 35 leaders. In the one that we logged, all 8 fell while a client took the closing snapshot. The queue levelled off within a second of its start, on a server whose pace had risen to 130 MB/s.
A snapshot reads checkpoints and then up to a minute of old blocks, and only the checkpoints had a slow start. Old blocks now count as a download too, and downloads double in about 350 ms and not 200.
**That was not enough.** One run of `field` for 45 s gave up on no leader during its snapshot, but five full runs had 13 to 32 changes. In the two that were logged, 13 to 16 fell
1.5 s into the download, which is when it outgrows the link. Those runs were before the harder brake. After it, no replica gave up on a leader during the snapshot of three runs of `overrun`.
Downloads now double in about 500 ms. No run of `field` has yet shown whether that is enough.

The run of 45 s had 16 changes for another reason. They came at one moment in which no link had a queue and one server was held up, and we do not know why it was.

## What lost, and wrong guesses

- **A pace for each agency's flow** (`c03e302`, removed in `7b3d021`) was meant to slow only whoever takes much. But small flows have high targets, so many of them kept a queue of 40 ms together, which is
  more than those routers hold. It also raised `field-siege`'s p99 handoff to 250 ms. Imitated links, with their 100 ms of buffer, had shown 0 and 37 leader changes, so we missed it there.
- **A tighter cap on a rate while it is congested** was tried only in a model. It lost a fifth of the link and made the queue no shorter. That model did not show the fifth cause at all, because its pauses were too short.
- **Forgiving a part of the debt for hedging with each block** made clients hedge more when blocks are small, and a test caught that.
- **A second connection for heavy frames** was not built. Pieces need no handshake, and since bulk is paced before the kernel has it, little can queue ahead of an ordinary frame there.
- **Making the border's window see the clients** was not needed. Readers that the links cannot feed now fall behind alone.

## What is left

The 240,000 people are 53 MB, and each server of the source sends them twice, which takes about 12 s of what its link has left. So **one copy of a slice** is now what would drain `overrun` sooner.
It was not built, for the reason in [`say-less.md`](say-less.md#tried-or-left-out). With 20 ms of buffer a tick's own burst nearly fills the queue, and votes are still dropped.
