# What the fixes cost

Each [bug's file](bugs/README.md) says what its fix costs in availability, formats and round trips. This entry measures them together, against `b7cb232`.
**In all they cost up to an eighth more CPU and a tenth more memory, and handoffs are about as fast.**

## All of them

`b7cb232` and `10fd463` each ran three times, in turn, on a 32-core machine with nothing else on it, without link-time optimisation. `wan` was cut to 20 s. These are medians, with the range in brackets.
The few fixes between that and `f5dbbff` have not been measured, and [the later ones](#the-testers-finds) cost little.

| | cores | memory, MB | network, MB/s | disk, MB/s | p99 handoff, ms |
| --- | --- | --- | --- | --- | --- |
| `small`, before | 1.27 (1.22 to 1.29) | 339 | 3.7 | 4.3 | 5.8 (5.5 to 5.9) |
| after | 1.29 (1.24 to 1.31) | 376 | 3.7 | 4.3 | 5.4 (5.3 to 5.4) |
| `wan`, before | 9.2 (9.0 to 9.3) | 2,141 | 33 | 29 | 84 (82 to 85) |
| after | 9.6 (9.4 to 10.1) | 2,361 | 33 | 29 | 81 (80 to 126) |
| `stampede`, before | 9.5 (9.4 to 9.7) | 3,044 | 48 | 46 | 369 (233 to 504) |
| after | 10.7 (10.1 to 10.9) | 3,331 | 48 | 47 | 223 (173 to 233) |

In all 18 runs the audit held, and nothing was lost, unanswered or left open. The lead changed equally often on both commits.

## The testers' finds

`f5dbbff` and `1ad035a` each ran three times, in the same way. The first three scenarios ran side by side. These are medians, before and after.

| | cores | memory, MB | p99 handoff, ms | median command, ms |
| --- | --- | --- | --- | --- |
| `two-days` | 1.56, 1.63 | 459, 459 | 1,055, 1,106 | 67, 75 |
| `blackout` | 1.55, 1.67 | 461, 465 | 4,804, 4,937 | 51, 51 |
| `split` | 7.8, 8.3 | 3,406, 3,403 | 20,233, 20,327 | 74, 81 |
| `wan` | 9.3, 9.3 | 2,352, 2,357 | 79, 79 | 109, 108 |
| `stampede` | 11.0, 9.6 | 3,343, 3,343 | 218, 218 | 59, 56 |

The CPU time of all five together did not change. In `two-days`, whose clock is changed, commands took a tenth longer, as [G120](bugs/G120-born-past-a-pause.md) would lead one to expect. But so did those of `split`, beside it.
In all 30 runs the audit held, and nothing was lost, unanswered or left open.

## The last fixes

`049760e` and `3e7be00` each ran three times, in the same way, with the first two scenarios side by side. The host was busy during one run of each. These are medians, before and after.

| | cores | memory, MB | p99 handoff, ms | median command, ms |
| --- | --- | --- | --- | --- |
| `two-days` | 1.33, 1.32 | 433, 434 | 1,054, 1,055 | 49, 50 |
| `blackout` | 1.27, 1.31 | 443, 444 | 4,359, 4,407 | 47, 47 |
| `stampede` | 8.9, 9.0 | 3,304, 3,312 | 175, 151 | 55, 56 |

No cost shows beyond the spread of the runs. All 18 passed, and nothing was lost, unanswered or left open.

## Under faults, up to format 7

`b7cb232` and `f53ebba` each ran three times, in turn, on a 32-core machine with nothing else on it, without link-time optimisation. The host was busy during the first pair, so these are the other two.

| | `b7cb232` | `f53ebba` |
| --- | --- | --- |
| `blackout`: cores | 1.52, 1.56 | 1.61, 1.60 |
| memory, MB | 421, 417 | 451, 447 |
| p99 handoff, through the outage, ms | 4,442, 4,407 | 4,903, 4,606 |
| a killed or paused leader is replaced within, ms | 92, 98 | 96, 94 |
| `stampede`: p99 handoff, ms | 513, 219 | 709, 247 |
| its lying leaders are replaced within, ms | 713, 418 | 723, 269 |
| CPU seconds for those two, `small` and `wan`, with the load and the audit | 1,111, 1,082 | 1,184, 1,175 |

In those runs of the two, nothing was lost, unanswered or open. On the busy host, `stampede` ended with 131,887 handoffs open at `b7cb232`, and with none at `f53ebba`, which had more of the CPU.

## Earlier measurements

The first fixes were measured as `b7cb232` against `7d3de7b`. Three scenarios ran three times on each commit, in turn, on one 32-core machine. The builds had no link-time optimisation.
The machine's host was busy during some runs, so only the first pair, when it was quiet, compares well.

| the quiet pair | cores | memory, MB | network, MB/s | disk, MB/s | p99 handoff, ms |
| --- | --- | --- | --- | --- | --- |
| `small`, before | 0.88 | 352 | 3.7 | 4.2 | 3.7 |
| after | 0.97 | 368 | 3.8 | 4.3 | 4.5 |
| `stampede`, before | 7.2 | 3,048 | 50 | 45 | 662 |
| after | 8.1 | 3,130 | 47 | 45 | 121 |
| `wan`, before | 6.9 | 2,316 | 32 | 30 | 75 |
| after | 7.4 | 2,370 | 32 | 30 | 75 |

So the fixes may cost a tenth more CPU and a few percent more memory. Over all three pairs the median CPU time rose by 2%, which is within the spread of the old commit's runs.

In all 18 runs the audit held, and nothing was lost, unanswered or left open. Every run of `stampede` missed a bound on speed, on both commits.
In the pair with the busiest host, its p99 handoff was 975 ms before and 5,694 ms after. In the third pair it was 265 ms before and 124 ms after.

`evacuation`, cut to 30 s, ran three times each at `b7cb232` and `fc0e41c`. The medians were 7.4 and 7.8 cores, 2,148 and 2,216 MB, and a p99 handoff of 10.5 and 11.2 ms. No leader changed.

After the fixes that made the format 6, ten scenarios ran once at `4d56531`, in a debug build on a busy machine. In all of them the audit held, and no command was lost or unanswered.
`stampede` got only 4 cores, and ended with 307,060 handoffs open. On a quiet machine it then took 8.4 cores, left none open, had a p99 handoff of 139 ms, and missed one bound (57 ms of bystanders' lag, against 50).

After those that made it 7, ten ran once at `9ad5c11`, and `stampede` at `a1d8a86`, again in a debug build on a shared machine.
The audit held in all, and nothing was lost, unanswered or open. Six missed bounds on speed. `stampede` had a p99 handoff of 240 ms, and 69 ms of bystanders' lag.
An earlier try of `wan` and `split`, while the machine had five times as much work as cores, got under 3 cores of the 8 that `wan` needs. The audit held then too, but more than half of the commands were unanswered at the end.

The figures in [`performance.md`](../docs/performance.md) are from before the fixes, and were not measured again.
