# Telling a full link from lateness

## The problem

[Credit](border-credit.md) ended the window's collapse by ignoring any delay under 18 ticks, and by never falling below 26,000 people a second. A test of the queue on a shrunken link was loosened from 10 ticks to 24 to allow that.
The bound was no detail of the window: a stream keeps its order, so every agency's crossings wait in that queue. A model also showed worse on a link that carries 7,000 people a second. There the queue was 33 ticks, close to `open_ticks`, which holds every agency.

So the test has its 10 ticks again, and the rule had to meet it without the collapse coming back.

## The rule

[The specification](../lab/spec/region.md#credit) has it in full. The signal is the rhythm of the settlements.

| what is settled | what it shows | the allowance |
| --- | --- | --- |
| several ticks' batches at once | a late group | as before: it falls only after 18 ticks, and to a quarter at most |
| one batch in each tick, and then a pause | a mere delay | stays |
| single batches, evenly spaced | a full link | halves its distance from the link's rate, down to a 16th |

A queue of 11 ticks and a delay of 11 ticks look alike. So the fall begins only at 18 ticks, and then goes on for as long as the allowance is below the first one.

**An overdue border no longer counts as quiet.** On a very small link the first burst is longer than `open_ticks`, so the border ran dry, counted as quiet, got the first allowance again, and sent the next burst. In the model the queue then stayed at 70 ticks for good.

## Figures

They are from a model of the region's test with whole people, which gave the same 240 open releases as the test for one of the trials. The crowd is of 12 agencies, and the first allowance is 100 people a tick.

| mean queue in ticks, on a link of | 7 | 10 | 15 | 25 | 40 | 60 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 33 | 28 | 22 | 22 | 21 | 20 | 18 |
| **now** | 18 | 12 | 11 | 10 | 12 | 17 | 16 |

| people a tick, through late groups of five kinds | | | | | |
| --- | --- | --- | --- | --- | --- |
| before | 305 | 155 | 92 | 214 | 46 |
| **now** | 309 | 138 | 107 | 217 | 50 |

Each of the latter is one run with random lengths of blocks, and such runs differ by a tenth. A lasting delay of 18 to 34 ticks took the allowance to 25, and now leaves it at 100.
**What it costs:** one agency alone, through groups whose blocks take six ticks, carried 37 before and 14 to 43 in the last trials. Its lumps are often single batches.

**What is left.** A link that is large enough never to queue for 18 ticks keeps [a longer queue](bugs/L1631-a-large-link-queues-for-a-second.md) than the window left. The window's own queue swung between 4 and 14 ticks in a coarser model.

## On real servers

A crowd of 80,000 came in 2 s, among eight servers 30 ms apart. The runs shared eight cores, five or six at a time, and all passed their audits. These are p99s in seconds. The new builds also had [the respite](heavy-blocks.md).

| | 8 Mbit/s: crowd | bystanders | 4 Mbit/s: crowd | bystanders |
| --- | --- | --- | --- | --- |
| credit, before [bets](bets.md) | 7.4, 5.9 | 1.7, 0.3 | 15.3 | 0.9 |
| credit and bets | 9.6 | 0.3 | 37.9 | 4.6 |
| **this rule and bets** | 13.1, 12.2 | 1.9, 0.3 | 27.0, 23.7 | 0.9, 1.1 |

**So the gain is mixed:** the rule helps on the smaller link, and was a quarter slower on the larger. Other crossings waited about as long as the crowd in every run. [Bets cost more](bugs/L1632-a-crowd-is-slower-on-a-small-link.md) than either.

| other runs | result |
| --- | --- |
| a stall of 2.4 s just before a crowd, then a closure and a killed leader | audit passed, none left open, p99 8.9 s |
| the same with a stall of 5 s | audit passed, none left open, p99 17.8 s. Whether the rule slowed the recovery was not traced |
| format 10 killed with over 8,000 held, and started by this format, before this rule | all 40,000 crossed, and the audit passed from tick 0 |
| four runs on cores that others had taken, with 0.1 cores each | no violation, but three ended with handoffs open |
| 200 simulator seeds from 120631000, with the respite | passed |

The outsider's copy of the rule was changed, and has not been run.

## What lost

- **Falling on any single batch that is late** is the window again for a mere delay: the allowance went to a 16th.
- **The fullest two or three ticks among the open releases,** and **the longest pause between them.** Both left a link's queue at 12 to 20 ticks, and need a pass over the open batches.
- **Even settlements, from 9 ticks on.** It passed the restored test. But each fall leaves a hole in the next burst, which then looks even. A lasting delay of 18 ticks ended at a 16th, and one of 6 began to fall.
- **Falling by a quarter.** A settlement comes only once in seven ticks on a shrunken link, so 208 were still open after 120 ticks.
- **The verdict's own tick** would show which way the delay lies. But a late source then looks like a link, and a reader of the source alone cannot check a hold. It was not built.

## Tests that changed

| test | change |
| --- | --- |
| `the_credit_follows_a_link_that_shrinks_and_grows` | Its queue is bounded by 10 ticks again. It keeps the stricter recovery. |
| `a_crowd_that_the_link_cannot_carry_waits_and_keeps_the_link_full` | It has the window's crowd and ticks again. |

Four tests are new, in `region/tests/region/credit.rs`.
