# A window of bytes on each border

## The problem

H5 bounded a border's open releases in count and age, but the bounds were far above what a link carries: 65,536 releases, or 2 s of them. A stampede that the
links could not carry was released all the same, and queued in front of everything else that its servers had to send.

All replicas must hold the same entities in the same tick, so the limit cannot follow what any one server sees of its link. The only signal that they
agree on is the number of ticks from a release to its settlement. The verdict's own tick will not do: a region that has fallen behind
puts a batch in the first tick that may take it, which hides the delay.

## The rule, and those that lost

[The rule](../lab/spec/region.md#blocks-of-older-formats) was chosen in a small model of one border, 4 ticks from release to settlement on an empty link, with a link of a quarter of the first allowance.

| when a settlement is late | open releases, in ticks of the link | why not |
| --- | --- | --- |
| scale the window by target / took, as FAST TCP does | swings between 3 and 12 for good | each sample is a round trip old, and the steps add up |
| take the open bytes divided by their age | 1 to 12; the link is 79% used | undershoots, and a stall of 16 ticks holds a stampede for 78 |
| **move a quarter of the way to the rate of settlement** | **settles at 7; the link is full** | chosen. With other sizes of link it still swings, between 4 and 12 |

That model had 3 for `queue_ticks`. It also showed what any rule that goes by delay must fear: a lasting delay that is longer than `queue_ticks`, and is no queue, shrinks the window for
seconds. So the default is 5, which is meant to be more than a leader can hold a batch back and keep its seat, and a delay that lasts at the least allowance becomes the usual one.
A liar that could switch such a delay on and off would keep a border near its least allowance, which is under 5,000 people a second. No drill tries that yet.

The window counts the bytes that entities hold, and not encoded bytes, because clients never see dedup counters and must be able to check every hold. So an agency
can make its releases larger than they count. `BATCH_BYTES_FULL` still bounds that.

## Measured

small.toml for 20 s, with a stampede of 60,000 a second for 2 s and 200 bytes of attributes, between groups with no agency in common, on imitated links of 100 Mbit/s and 30 ms, with remote clients.
One run each, of a debug build on a loaded machine, so these rank the designs and are not results. Times are in ms.

| | stampede's longest handoff | bystanders' p99 lag | all regions' worst lag | other handoffs' p99 | MB/s |
| --- | --- | --- | --- | --- | --- |
| no window (`border_bytes_per_s` lifted) | 7,280 | 1,066 | 2,418 | 2,086 | 37.1 |
| paced, but never slowed (`queue_ticks` 1,000) | 4,621 | 426 | 1,411 | 1,092 | 27.0 |
| **the window** | **4,301** | **363** | **1,185** | **736** | **24.4** |
| the window, `queue_ticks` 2 | 5,897 | 359 | 489 | 414 | 23.0 |

So holding the crowd gets it across sooner, and in fewer bytes. A shorter queue is kinder still to others, but would let a leader that is two or three ticks late slow a stampede.
At 9030218, where the pacer and the sender had improved too, the same stampede took 4,678 and left bystanders a p99 lag of 233. With `queue_ticks` 3 those were 5,235 and 229, so 5 was kept.

On twelve real machines, at 0a19154, field-stampede had a p99 handoff of 337 ms (transfer 387) through its three bad leaders. But overrun took 44 s, with 321 changes of leader: 43 of its 69 MB/s were
blocks to clients. **The window sees only the way from one group to the other.** A crowd's arrivals are sent to every reader of the region, and that slows the
border only as far as it delays the verdicts. That run was before [the budget for hedging](requester.md), and [heavy frames](heavy-frames.md).

## Wrong guesses

- At first agencies shared each tick's allowance as they do the other limits, so one agency alone got half. That held an honest agency's stampede, which the test `one_agency_has_a_stampede_to_itself` caught. Only the open bytes are shared now.
- A backlog after a change of leader looks like a queue if the oldest settled release is the sample. The newest does not.

## A failure that was seen

One run of the outsider, on a machine with three times more work than cores, broke L3: a `slow` liar kept the lead of one region for most of 20 s. All else held. That was with the release ahead, before this window and before
leaders were judged against their mates. The likely cause is that a leader's credit then grew with the machine's own hiccups. That was not proven.
