# What the fixes cost

Each [bug's file](bugs/README.md) says what its fix costs in availability, formats and round trips. This entry measures them together, against `b7cb232`.
**In all they cost up to an eighth more CPU and a tenth more memory, and handoffs are about as fast.**
The later fixes of [format 9](#format-9) are measured at the end, against the release.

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

## Format 9

This compares the release, `89dbdb8d`, with the code that has [the council](council.md), [one copy of a command](one-copy.md) and the disks' counter.
**The two `field` scenarios probably take a tenth more CPU and 2% more memory. No run of the new code left anything lost, unanswered or open.**

Both commits were built with thin link-time optimisation and 16 code units, `baton` and `baton-lab` apart. They ran on a 32-core AMD EPYC virtual machine with nothing else on it.
Its host was often busy, which shows as time that the machine's CPUs waited for it. Times are in milliseconds.

### Four scenarios, before and after

`89dbdb8d` and `0759d2bd` each ran three times, in turn. `field` was cut to 25 s, and `two-days` and `blackout` ran side by side. These are medians, with the range in brackets.

| | cores | memory, MB | network, MB/s | disk, MB/s | leader changes |
| --- | --- | --- | --- | --- | --- |
| `field`, before | 8.8 (8.6 to 10.5) | 2,443 (2,439 to 2,493) | 35 (35 to 38) | 30 (30 to 32) | 28 (10 to 82) |
| after | 9.6 (8.9 to 10.0) | 2,490 (2,475 to 2,499) | 36 (35 to 36) | 30 | 24 (11 to 56) |
| `field-stampede`, before | 9.3 (9.0 to 11.2) | 3,459 (3,449 to 3,565) | 45 (45 to 48) | 44 (44 to 47) | 33 (33 to 105) |
| after | 10.5 (9.8 to 10.8) | 3,531 (3,505 to 3,533) | 46 (46 to 48) | 45 (44 to 45) | 51 (42 to 77) |
| `two-days`, before | 1.53 (1.40 to 1.65) | 458 (455 to 459) | 4.4 | 10.6 (10.2 to 11.0) | 6 |
| after | 1.46 (1.40 to 1.52) | 462 (457 to 464) | 4.4 (4.3 to 4.4) | 10.9 (10.8 to 10.9) | 10 (6 to 12) |
| `blackout`, before | 1.43 (1.35 to 1.49) | 459 (456 to 466) | 4.1 | 10.6 (10.6 to 10.7) | 40 (35 to 40) |
| after | 1.38 (1.33 to 1.44) | 464 (461 to 468) | 4.1 (4.1 to 4.2) | 10.5 (10.5 to 10.6) | 40 (35 to 40) |

| | p99 handoff | p99 transfer | median command | p99 command |
| --- | --- | --- | --- | --- |
| `field`, before | 259 (177 to 412) | 309 (227 to 462) | 151 (150 to 168) | 287 (243 to 493) |
| after | 215 (114 to 448) | 265 (164 to 498) | 157 (148 to 159) | 265 (202 to 400) |
| `field-stampede`, before | 354 (325 to 10,319) | 404 (375 to 10,319) | 145 (145 to 192) | 191 (189 to 988) |
| after | 374 (363 to 921) | 424 (413 to 921) | 152 (144 to 165) | 267 (230 to 544) |
| `two-days`, before | 1,060 (1,059 to 1,060) | 1,102 (1,102 to 1,103) | 51 (50 to 53) | 610 (608 to 659) |
| after | 1,057 (1,056 to 1,102) | 1,104 (1,102 to 1,105) | 46 (45 to 46) | 508 (494 to 527) |
| `blackout`, before | 4,370 (4,306 to 4,611) | 4,420 (4,356 to 4,661) | 47 (47 to 49) | 4,363 (4,264 to 4,482) |
| after | 4,356 (4,325 to 4,442) | 4,406 (4,375 to 4,492) | 47 (47 to 48) | 4,290 (4,218 to 4,326) |

All 24 runs exited with 0. Only in `two-days` is a median worse than the release's whole range: its leader changes, and by under 1% its memory and transfer. Its commands got a tenth faster.

But the release's range is wide because of its first round, in which the CPUs waited 240 s for the host. They waited 18 and 20 s in its other two, and 55, 36 and 32 s in the new code's.
Against those two quieter rounds, every new run of `field` and `field-stampede` took more CPU, and every new run of `field-stampede` had more leader changes and a slower p99 command and handoff.
Three runs cannot say how much of that is the host. The imitated links ran over 2 ms late in 8 of the 12 runs that had them, so distrust those latencies.

### An agency over its quota

One region held 507,850 entities on four servers. One agency offered 40,000 steers a second, for 3 s of warm-up and 15 s more. Its quota pays for about 30,000.
`89dbdb8d` and `61c9f007` ran in turn. These are the answers a second in three successive windows of 5 s, from the run's progress lines.

| turn | before | after | slowest command, before and after |
| --- | --- | --- | --- |
| 1 | 34,000, 30,700, 30,500 | 35,300, 32,900, 32,500 | 5,371, 4,006 |
| 2 | 32,600, 30,200, 18,400 | 33,200, 33,800, 34,600 | 19,494, 3,666 |
| 3, on a busy host | 24,400, 3,300, 1,300 | 34,800, 32,400, 33,500 | 54,780, 4,119 |

So the new code answered at least its quota in every window. The release fell to 5,700 a second in its second turn's drain, and its third ended with 475,328 commands unanswered.

### The other scenarios

Each ran once, at full length, at `61c9f007`. **All 18 exited with 0, with nothing lost, unanswered or open.** The bounds are those of `scenarios/`.
Side by side ran `siege`, `backlog` and `two-days`; and `field-siege`, `blackout`, and `small` followed by `shelter`.

| on a quiet host | p99 handoff | p99 transfer | p99 command | bounds missed |
| --- | --- | --- | --- | --- |
| `backlog` | 29,583 | 29,633 | 30,413 | none of 6 |
| `two-days` | 1,059 | 1,104 | 522 | none of 11 |
| `wan` | 76 | 126 | 133 | none of 10 |
| `stampede` | 117 | 167 | 81 | none of 23 |
| `split` | 19,401 | 19,451 | 19,820 | none of 9 |
| `evacuation` | 9 | 59 | 78 | 2 of 16: 7.4 cores against 4, and 2,736 MB against 2,500 |
| `siege` | 19 | 69 | 75 | 2 of 25: a stall of 862 under `hoard` against 400, and 0.51 cores under `grind` against 0.5 |

The release did not run these here, so it is not known whether those misses are new. The stall was not traced.
At `4e4a958`, `evacuation` took as many cores, but only 2.3 to 2.4 GB.

The release and `269953dc` later ran both once each, on a machine with two to five times as much work as cores. Under `hoard` they stalled for 267 and 982, and under `bloat` for 637 and 216.
Under `grind` they took 0.39 and 0.27 cores, and `evacuation` took 3,161 and 3,063 MB. Both were starved, so that says nothing of whether the misses are new.

For the rest the host was very busy: the CPUs waited 5,363 s during the first seven, and 1,609 s during the last four. They show that the world stays right when it is short of CPU, and say little of its speed.

| on a busy host | p99 handoff | p99 transfer | p99 command | links ran late by | bounds missed |
| --- | --- | --- | --- | --- | --- |
| `small` | 468 | 518 | 363 | | 1 of 6 |
| `blackout` | 5,027 | 5,077 | 5,083 | | 1 of 13 |
| `shelter` | 298 | 348 | 285 | | 2 of 7 |
| `field-siege` | 462 | 512 | 387 | 15 | 4 of 14 |
| `rogue-agency` | 703 | 753 | 852 | | 7 of 32 |
| `field-rogue` | 2,285 | 2,327 | 2,109 | 33 | 23 of 37 |
| `brownout` | 12,659 | 12,707 | 21,491 | 34 | 4 of 9 |
| `field` | 1,093 | 1,143 | 1,047 | 16 | 7 of 14 |
| `overrun` | 43,999 | 43,999 | 855 | 8 | 4 of 8 |
| `field` at a round trip of 70, seed 31 | 296 | 346 | 321 | 1 | |
| `field` at f = 2 on 42 servers, seed 32 | 653 | 703 | 609 | 1 | |

The last also ran once on the release, with links 39 ms late. Its p99 handoff was 3,953 and its transfer 3,965, which allows no comparison.

### Not measured

- Each change by itself, and any commit after `61c9f007`. `field-stampede` ran only at `0759d2bd`.
- `cinderline`, `cinderline-field`, `evacuation-x4`, `outage` and `demo`.
- A second store's extra sync, and a power cut without one. A drill's power cut keeps the counter, so `blackout` shows neither.

## The fixes of format 10

`066d6f8d` ran in turn with the fixes, on a quiet 32-core AMD EPYC: `baton-lab run scenarios/NAME.toml --set duration_s=15`. Both programs came from one release build.
The fixes had format 10, but not yet G714 and later, G749 to G751, or R708 and R712 to R724. Times are p99s in ms, and each cell has the three runs in order. Every audit passed, and nothing was lost or unanswered.

| | field, before | after | field-feeds, before | after |
| --- | --- | --- | --- | --- |
| handoff | 103, 100, 59 | 99, 105, 57 | 95, 93, 92 | 96, 95, 96 |
| transfer | 153, 150, 109 | 149, 155, 107 | 144, 141, 132 | 145, 143, 145 |
| command | 175, 173, 171 | 170, 181, 174 | 186, 198, 191 | 193, 188, 184 |
| report | | | 381, 335, 326 | 379, 371, 372 |
| servers' cores | 6.4, 6.2, 5.8 | 6.2, 6.3, 5.8 | 7.3, 7.0, 6.7 | 7.4, 7.1, 7.4 |
| clients' cores | 1.80, 1.75, 1.64 | 1.76, 1.80, 1.69 | 2.35, 2.30, 2.17 | 2.44, 2.39, 2.45 |

field shows no cost. With reports, the median run takes about 5% more CPU, and a report's p99 is 37 ms longer. No fix was timed by itself.

## Two votes, and the other fixes of format 10

Three runs of 15 s each, in turn with `066d6f8d`, on 32 cores. Times are the p99 in ms, and every audit passed. The fixes were not timed singly, but [K41](bugs/K41-two-proposals-and-a-reboot.md) alone predicts the tick more.

| | `field`, before | after | `field-feeds`, before | after |
| --- | --- | --- | --- | --- |
| handoff | 54 to 56 | 95 | 92 to 93 | 99 to 101 |
| transfer | 104 to 106 | 145 | 128 to 140 | 148 to 151 |
| command | 171 to 179 | 181 to 196 | 190 to 196 | 198 to 207 |
| report | | | 323 to 341 | 357 to 361 |
| the servers' cores | 5.5 to 5.9 | 5.9 to 6.1 | 6.6 to 6.7 | 6.7 to 7.0 |

`field` now misses its bound of 55 ms for a handoff, which was left as it is.

## The fixes to the order of rows, the clock and trusted disks

The same runs at `2c03c091`, with each cell's three in order. The host was busy in the first run before and the second after. Every audit passed. No fix was timed singly.

| | `field`, before | after | `field-feeds`, before | after |
| --- | --- | --- | --- | --- |
| handoff | 60, 54, 60 | 95, 108, 95 | 145, 90, 88 | 99, 101, 99 |
| transfer | 110, 104, 110 | 145, 158, 145 | 191, 122, 119 | 148, 150, 148 |
| command | 169, 170, 178 | 178, 199, 186 | 228, 194, 187 | 211, 204, 209 |
| report | | | 442, 325, 327 | 354, 358, 354 |

They show no clear cost beyond that of the table above.

## Rows that wait for their tick's block

The same runs at `89a650e8`, which has the third fix of [G902](bugs/G902-a-row-from-an-outage-undid-a-later-one.md), and those of G980, G990 and M1000. Every audit passed. No fix was timed singly.

| | `field`, before | after | `field-feeds`, before | after |
| --- | --- | --- | --- | --- |
| handoff | 56, 58, 56 | 96, 96, 95 | 93, 89, 89 | 101, 101, 100 |
| transfer | 106, 108, 106 | 146, 146, 144 | 141, 119, 119 | 150, 150, 149 |
| command | 172, 168, 178 | 182, 187, 182 | 194, 181, 185 | 201, 216, 208 |
| report | | | 342, 321, 321 | 402, 362, 363 |
| report, the median | | | 262, 251, 253 | 299, 301, 298 |
| reports superseded, of 1,500,000 | | | 0, 0, 0 | 90, 67, 58 |

A report's p99 is 4 to 48 ms longer than in the table above. Those that are superseded were presumably overtaken by their key's next row while they waited. That was not traced.
`field-feeds` misses its bound of 300 ms for a report, as `066d6f8d` does on this machine.

## Riders, edges and calls that time out

The same runs at `8eb7c8cf`, which has the fixes of G1100 and G1102, and those of G1001 and M1100 that were later withdrawn. Every audit passed. These scenarios use no gateway, so G1122 and G1123 have their own costs in their files.

| | `field`, before | after | `field-feeds`, before | after |
| --- | --- | --- | --- | --- |
| handoff | 60, 53, 55 | 95, 96, 95 | 94, 91, 90 | 101, 99, 100 |
| transfer | 110, 103, 105 | 145, 146, 145 | 141, 126, 128 | 150, 148, 149 |
| command | 171, 167, 166 | 187, 182, 189 | 191, 192, 189 | 212, 213, 212 |
| report | | | 377, 326, 328 | 373, 349, 358 |
| reports superseded, of 1,500,000 | | | 0, 0, 0 | 58, 68, 95 |

They show no cost beyond that of the table above.
