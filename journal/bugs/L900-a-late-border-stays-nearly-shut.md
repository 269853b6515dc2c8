# L900. A border between late regions stays nearly shut, though its link is idle

**State:** fixed

**Found by.** A tester, on real processes. At f = 2, a stampede of 70,000 a second during amendments, a liar and an outage had not drained by the end of the run, on an overloaded machine.

**How it showed.** A smaller world with the same kinds of fault was played at `cf6b6b27`: 560,000 people, and 14 servers on four busy cores. Each row is one run. Both drained, and passed their audits.

| `queue_ticks` | longest handoff | p99 tick lag |
| --- | --- | --- |
| 5, the default | 68 s | 2.3 s |
| 40 | 33 s | 3.7 s |

In the first, only 3,000 to 7,000 crossed in a second for half a minute after the faults. The busiest agency sent 6 Mbit/s of its 300.
That the tester's run had the same cause is inferred.

**Cause.** [The window](../../lab/spec/region.md#blocks-of-older-formats) takes every late settlement for a full link, and shrinks to a 16th, which is about 5,000 people a second. There a lasting delay becomes usual, so that it can grow again.
But one quick settlement makes the usual short again, and on servers that are short of CPU the delay swings. In made-up time 24,051 cross a border that is always 16 ticks late, and 7,136 if it is only 4 late for a quarter of the time.

**Fix.** From format 11 a border has [credit](../border-credit.md), which lateness lowers only when settlements take twice as long as it lasts, and never below 26,000 people. A world of an older format keeps the window until it has been upgraded.

**Tests.** `a_border_whose_delay_swings_carries_as_many_as_one_that_is_always_that_late` and `more_load_never_lowers_what_a_border_carries`.
