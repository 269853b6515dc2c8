# Credit in place of the window

## The problem

[The window](border-window.md) took any settlement that was five ticks late for a full link. A late group puts several ticks in a block, and a settlement takes about three blocks. So the window shrank, the group spent what it was spared
on more blocks, and it stayed as late ([L900](bugs/L900-a-late-border-stays-nearly-shut.md), [K61](bugs/K61-a-border-falls-into-a-slow-state.md)). At full size a stampede waited 5.5 s, while its ticks were at most 2.1 s late.

Three constants also capped a border: a first allowance of 78,000 people a second, `BATCH_RELEASES_MAX` at 151,000, and `open_releases` at six ticks of 200,000.

## The rule

[The specification](../lab/spec/region.md#credit) has it in full. It is for format 11, and older blocks keep the window (`region/src/border/window.rs`).

- **A release counts for about what it takes on a link:** its held bytes less 64. A person is 32, and not 96, and one with 200 bytes of attributes is 216, and not 280. So one default serves both a light crowd on a large link
  and a heavy one on a small link. That matters because a world's limits never change. Raising the allowance for all would have tripled the first burst on a small link too.
- **The credit is nine ticks of the allowance,** which begins as 105,000 people. A settlement gives it back.
- **A tick releases at most the allowance,** and 16,384 entities. Each agency has an equal part of it whatever older crowds have taken.
- **The backstop.** The credit falls only when settlements take over 18 ticks. It falls towards what the border carries in that time, and never below 26,000 people. The least window was 2,200.
- **A delay never becomes usual while a crowd crosses.** That exception was the window's way out of its own collapse.

The backstop has since been split in two: see [telling a link from lateness](link-or-lateness.md). The figures below are from before that.

## The designs

The commit "Trial: a border's credit, with switches for its designs" has all four behind `BATON_X`. Its backstop rises by a full quarter of the difference. The last design takes a settlement of several ticks' batches at once for a late neighbour, and so shrinks only on a link.

The four ran at the same time, each on four cores of one busy Xeon, with data in memory and [the cheaper crossing](cheap-crossings.md). Each is one audited run, in a world of 60 regions and 190,000 entities. Times are p50/p99 in ms.

| groups of seven, short of CPU: 60,000 a second for 6 s | crowd | bystanders' lag | other handoffs | changes of leader |
| --- | --- | --- | --- | --- |
| the window | 9,045/14,270 | 201/1,672 | 509/2,359 | 52 |
| fixed credit | 3,366/4,622 | 716/2,732 | 1,063/3,078 | 21 |
| **credit with a backstop** | 2,530/4,083 | 471/1,790 | 757/2,140 | 18 |
| the same, but not for lumps | 2,013/3,129 | 597/2,309 | 797/2,806 | 16 |

| links of 100 Mbit/s: 60,000 a second for 4 s, with 200 bytes each | crowd | bystanders' lag | other handoffs | changes of leader |
| --- | --- | --- | --- | --- |
| the window | 7,010/11,634 | 109/375 | 64/452 | 23 |
| fixed credit | 4,120/7,630 | 115/264 | 50/315 | 8 |
| **credit with a backstop** | 4,478/8,181 | 105/236 | 50/279 | 8 |
| the same, but not for lumps | 4,022/7,806 | 108/232 | 51/306 | 10 |

The backstop was chosen. It is the only one that leaves bystanders' p99 about where it was on short CPU. Their median lag doubles there, which is the price of carrying the crowd three times as fast.
A fixed credit also has no answer to a very small link but `open_ticks`, which holds every agency.

**What it costs.** On a full link the queue is about 22 ticks, where it was 9 to 14. Other agencies' crossings of that one border wait in it.

## At the scenarios' sizes

On a quiet machine of 32 virtual cores (AMD EPYC), with no LTO, three audited runs each, in turn. `field-stampede` had 12 of the cores while `one-border` had the other 20, which was a mistake: the first was 300 to 800 ms late before its crowd came.
Times are p99s in ms. The transfer's p99 was within 50 of the crowd's.

| | credit alone | with the cheaper crossing | bystanders, with both | `e46d6d56`, from other runs | aim |
| --- | --- | --- | --- | --- | --- |
| field-stampede, 12 cores | 20,930, 12,818, 10,811 | 13,256, 12,248, 9,988 | 2,415, 1,560, 2,052 | | 500 |
| one-border | 22,367, 8,251, 11,643 | 11,435, 10,767, 10,283 | 944, 782, 746 | 8,465 | 300 |
| one-border-200k | 15,552, 18,451, 16,812 | 15,294, 13,862, 16,590 | 661, 752, 572 | 11,423 | 500 |

On a shared Xeon, with both changes and one audited run each, `field-stampede` on 12 cores had **514**, with bystanders at 300. It had 6,505 to 13,784 there at `e46d6d56`. `one-border` on 16 cores had 4,597.

In a world of 60 regions and 12 servers on those 16 cores, 120,000 a second for 8 s had 235/**358**, with bystanders at 171, in one audited run under the profiler.

So the collapse at 60,000 a second is gone where the servers have about enough CPU. **The aims at 120,000 and 200,000 are missed by far, and no gain is shown there.** The window was not run in turn with these.
`starved`, `overrun`, `brownout`, `field-siege` and `relief` were not run at their own sizes.

## Carried against offered

`lab/suite/load_curve.py` plays a crowd of 480,000 at each rate, among 14 servers. The rate that is carried counts until the last handoff. Each figure is one audited run. The rates of a row ran at the same time, each on its own cores of a shared Xeon.

| offered, a second | 20,000 | 40,000 | 80,000 | 160,000 | 240,000 |
| --- | --- | --- | --- | --- | --- |
| **groups of four on 3 cores:** carried | 19,029 | 23,107 | 25,694 | 23,005 | 24,683 |
| bystanders' p99 lag, ms | 509 | 1,172 | 811 | 724 | 1,655 |
| **groups of seven on 4 cores:** carried | 19,189 | 29,236 | 29,318 | 27,940 | |
| bystanders' p99 lag, ms | 462 | 1,300 | 2,673 | 4,019 | |

Groups of seven stay within 5% of their peak at over five times what fits. Groups of four are 10.5% below theirs at six times, which the script counts as a failure, and 4% below at nine times. Single runs differ by about that much.
Bystanders are not protected when a whole crowd comes at once, since holding it [is not free](cheap-crossings.md#holding-is-not-free). The window was not run on this curve.

## What is left

The recording of that `one-border` run shows where the crowd waits. For its first 40 ticks nobody is held, and yet the destination falls 11 ticks of the crowd behind.
It takes the crowd in lumps, 2 to 7 ticks apart, and none is over 25,000. That is `BORDER_BYTES_FULL` and one batch more, so a destination whose blocks are five ticks long cannot take 120,000 a second. Half of the early lumps were only 12,000, so batches also reach it late.
Only then does the credit run out. Why a block there takes 100 to 350 ms, of which executing 24,000 arrivals is about 22 on each server, was not traced.

In the smaller world's profile, a crossing cost each server of its two groups 2 to 3 µs of the main thread. Only 0.7 to 1.0 of that was in `region`. About 0.7 was in the kernel, and 0.2 to 0.5 went on packing.

## What lost on paper or in a model

- **Rising by a full quarter** overshot. In a model of one border the queue swung between 14 and 32 ticks of the link, close to `open_ticks`. Rising more slowly as the queue forms gives 15 to 28, and 21 to 23 on most links.
- **Rising towards twice what is open, divided by its age,** swung between 12 and 41.
- **A bound on the releases of a block** would protect bystanders best. But a leader chooses where blocks end, so it could throttle a border, and no reader could check a hold.
- **Sharing each tick as the credit is shared** gives one agency alone half of it, which [was a mistake before](border-window.md#wrong-guesses).
- **Credit from the smallest declared link** would not reach a stored world, or a link that shrinks.

## Tests that changed

**A second reader's verdict.** The list agrees with the diff. Two of its tests were weaker: the queue on a shrunken link, and the full link's later start. Both [have their old numbers again](link-or-lateness.md). The others are as strict.

| test | change |
| --- | --- |
| six of `region/tests/region/window.rs`, now in `credit.rs` | They run for formats 10 and 11, with the same numbers. One is renamed `the_allowance_grows_to_a_large_crowd_under_any_delay_short_of_its_target`. |
| `a_stampede_that_the_link_cannot_carry_waits_at_the_border_and_keeps_the_link_full` | It stays for format 10. For 11, `a_crowd_that_the_link_cannot_carry_waits_and_keeps_the_link_full` has the same bounds, but looks from tick 70 and not 50, at a crowd that is a third longer. |
| `the_window_follows_a_link_that_shrinks_and_grows` | It stays for format 10. For 11, `the_credit_follows_a_link_that_shrinks_and_grows` is **weaker** on the queue, 24 ticks for 10, and stricter on recovery, 25 ticks for 45. |
| `a_delay_that_is_not_a_queue_shrinks_the_window_only_until_it_has_become_usual` | It stays for format 10. For 11, a longer delay must shrink nothing. |
| `a_border_whose_delay_swings_carries_as_many_as_one_that_is_always_that_late` | It is no longer expected to fail. |
| the audit's `an_agency_has_room_while_some_allowance_is_left_or_it_has_nothing_open` | It runs for both formats, each with its own size of a truck. |
