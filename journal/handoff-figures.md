# The handoff with everything together

[Previews](previews.md), [bets](bets.md), [one-block terms](terms.md) and [credit](border-credit.md) each have their own gain in their entry. This is all of them against `e46d6d56`, the release of format 10.

A quiet AMD EPYC of 32 cores ran the two in turn, three times each, with default settings and the profile `release`. Every audit passed, and every command was answered. Times are ms.

| | `e46d6d56` | `2aabbd4e` | aim |
| --- | --- | --- | --- |
| `field`, 20 s: handoff p50 | 42, 41, 41 | 20, 20, 21 | |
| handoff p99 | 97, 95, 95 | **25, 25, 26** | 35 |
| transfer p99 | 147, 145, 145 | 75, 75, 76 | 85 |
| command p99 | 185, 184, 189 | 166, 168, 168 | 150, missed |
| cores | 6.5, 5.8, 5.9 | 7.0, 6.9, 7.2 | 3.8, missed |
| MB/s | 26 | 29 | 20, missed |
| `field-stampede`: the crowd's p50 | 205, 189, 159 | 82, 81, 81 | 100 |
| the crowd's p99 | 507, 583, 543 | **148, 169, 153** | 200 |
| transfer p99, of all handoffs | 543, 583, 557 | 197, 218, 198 | |
| its bystanders' lag, p99 | 288, 250, 256 | 81, 83, 93 | 125 |
| `field-f2`, 15 s: handoff p99 | 108, 110, 115 | 93, 96, 94 | 55, missed |
| transfer p99 | 158, 160, 165 | 143, 146, 144 | |
| cores | 9.8, 9.7, 9.1 | **13.1, 13.2, 13.1** | 7.5, missed |
| MB/s | 40 | 49 to 50 | |

Neither bets nor one-block terms moved the crowd's p99 clearly by itself. Together they did.

**The cost went up.** Groups of four take a sixth more CPU, and groups of seven over a third more for little gain, since each seat now sends a notice and a seal to every seat next door.
Want of CPU is what overloads the full size, so these gains may not hold there. On a machine that was busy with other work, the crowd's p99 was 661 to 1,106.

**A wrong guess.** We expected the server's cost to fall by a third once the group's block was the unit. [It fell by 2%](group-cost.md).

## After the testers' fixes

The same again, with `fd703d30`. All audits passed. The machine waited long for its host in the old code's second and third runs (380 and 350 s), and in the new code's second (91 s).

| p99 | `e46d6d56` | `fd703d30` | aim |
| --- | --- | --- | --- |
| `field`, 20 s: handoff | 96, 95, 179 | **25, 26, 25** | 35 |
| transfer | 146, 145, 229 | 75, 76, 75 | 85 |
| command | 184, 180, 319 | 168, 169, 167 | 150, missed |
| `field-stampede`: the crowd | 509, 455, 544 | 163, **231**, 164 | 200, missed once |
| transfer, of all handoffs | 554, 505, 544 | 208, 238, 203 | |
| its bystanders' lag | 304, 262, 277 | 113, **177**, 93 | 125, missed once |
| the same under `taskset -c 0-11`: the crowd | 4,101, 49,135, 7,618 | **1,281, 26,440, 5,359** | 500, missed |
| transfer, of all handoffs | 4,072, 49,117, 7,613 | 1,330, 26,398, 5,259 | |
| its bystanders' lag | 764, 3,549, 646 | 842, 3,549, 1,380 | |

**So the collapse on short CPU is not cured.** The crowd crosses sooner in each pair, but still waits for seconds, and the bystanders are no better off.

## With sketches, fewer packets and the pacer's excuse

The same again, with `71648103`. All audits passed, and every command was answered. The old code's first run waited 71 s for its host, and no other over 7. 

| p99 | `e46d6d56` | `71648103` | aim |
| --- | --- | --- | --- |
| `field`, 15 s: handoff | 96, 96, 97 | **25, 23, 25** | 35 |
| transfer | 146, 146, 147 | 75, 73, 75 | 85 |
| command | 185, 191, 185 | 177, 168, 165 | 150, missed |
| cores; MB/s; MB | 6.1; 26; 2,420 | 6.8; 27; 2,680 | 3.8 and 20, missed |
| `field-stampede`, 20 s: the crowd | 591, 517, 375 | **192, 183, 179** | 200 |
| transfer, of all handoffs | 593, 552, 402 | 210, 232, 219 | |
| its bystanders' lag | 356, 319, 233 | 126, 165, 119 | 125, missed twice |
| the same on 12 cores: the crowd | 15,438, 4,282, 8,016 | **1,710, 1,044, 614** | 500, missed |
| transfer, of all handoffs | 15,419, 4,270, 7,970 | 1,712, 1,075, 662 | |
| its bystanders' lag | 1,755, 695, 537 | 1,296, 678, 425 | |

An earlier comparison, of `1263b8a4` with `5e2a5e5d`, which still had huge pages, gave the crowd 336, 176, 176 and 361, 158, 167 on 32 cores. So a run can miss 200 by far. On 12 cores it gave 4,970, 5,075, 6,242 and 622, 949, 882.

## Distance, faults and four times the load

The same again, with `9faa86a0`. All audits passed, and every command was answered. The new code's first run waited 463 s for its host, the old code's second 107, and no other over 51. Each transfer is 50 more than its handoff.

| p99 | `e46d6d56` | `9faa86a0` | aim |
| --- | --- | --- | --- |
| `field-far`, 12 s: handoff | 299, 292, 294 | 224, 217, 227 | 145, missed |
| command | 361, 358, 363 | 300, 298, 302 | 240, missed |
| `field-one-down`: handoff | 97, 104, 103 | **71, 71, 71** | 80 |
| `field-rogue`: handoff | 120, 135, 120 | **262, 151, 126** | 105, missed |
| its longest stall | 298, 210, 228 | 516, 258, 208 | 400, missed once |
| `bad-days`: handoff | 225, 216, 231 | 285, 237, 247 | |
| in its last fault | 322, 313, 373 | 370, 329, 362 | 200, missed |
| its longest stall | 248, 327, 578 | 717, 308, 289 | 500, missed once |
| `evacuation-x4`, 12 s: handoff | 1,979, 1,363, 883 | 1,140, 1,046, 1,080 | 80, missed |
| command | 16,125, 9,635, 2,756 | 3,854, 1,913, 2,599 | 80, missed |
| cores | 18.1, 17.5, 17.5 | 17.9, 18.6, 18.2 | 15, missed |

**Beside a lying agency the new code is no quicker, and perhaps a little slower.** A bet needs notices from all four seats, so one liar next door takes its gain away, and the tail there is made of failed rounds. That is from the design, and was not traced.
`evacuation-x4` needs 18 cores for its servers, and its clients and audit take most of the rest. So it still measures a full machine.

## The curves

`lab/suite/curves.py` ran with each in turn, three times. These are p99 handoffs, and a transfer is up to 50 more. No run waited over 9 s for its host.

| `field`: round trip, ms | `e46d6d56` | `e1ba5de4` |
| --- | --- | --- |
| 10 | 26; 26; 26 | 36; 36; 31 |
| 20 | 92; 89; 92 | 19; 18; 18 |
| 30 | 95; 95; 97 | 154; 24; 24 |
| 40 | 112; 111; 110 | 88; 87; 87 |
| 50 | 171; 171; 170 | 92; 83; 101 |
| 70 | 303; 290; 292 | 234; 239; 236 |
| 100 | 449; 447; 439 | 368; 371; 353 |
| 150 | 670; 673; 674 | 551; 568; 566 |

| `one-border`, for 6 s: crossings a second | `e46d6d56` | `e1ba5de4` |
| --- | --- | --- |
| 15,000 | 151; 150; 150 | 77; 76; 75 |
| 30,000 | 189; 182; 194 | 92; 101; 106 |
| 60,000 | 260; 241; 281 | 147; 140; 201 |
| 120,000 | 3,638; 3,135; 3,314 | 300; 274; 260 |
| 200,000 | 8,930; 8,690; 9,933 | 643; 1,832; 641 |

At 10 ms the new code is slower, and one run at 30 ms lost the whole gain. Neither was traced. Beyond 50 ms a height takes more than a tick, and only one is in flight.

## The final code

The same again, with `eeda1f68`, as root. All audits passed, and every command was answered. The old code's first run waited 392 s for its host, and no other over 4. The manual has these.

| p99 | `e46d6d56` | `eeda1f68` | aim |
| --- | --- | --- | --- |
| `field`, 15 s: handoff | 100, 94, 96 | **25, 29, 23** | 35 |
| transfer | 150, 144, 146 | 75, 79, 73 | 85 |
| command | 193, 182, 186 | 172, 171, 165 | 150, missed |
| cores; MB/s | 5.5 to 6.3; 26 | 6.4 to 6.8; 27 | 3.8 and 20, missed |
| `field-stampede`, 20 s: the crowd | 13,909, 463, 1,072 | **198, 158, 179** | 200 |
| transfer, of all handoffs | 13,877, 482, 1,072 | 231, 201, 199 | |
| its bystanders' lag | 1,430, 228, 247 | 156, 108, 95 | 125, missed once |
| the same on 12 cores: the crowd | 20,645, 6,725, 3,795 | **1,293, 475, 464** | 500, missed once |
| transfer, of all handoffs | 20,629, 6,722, 3,795 | 1,293, 514, 478 | |
| the other handoffs | 1,537, 409, 428 | 742, 325, 243 | |
| `field-f2`, 12 s: handoff | 110, 108, 108 | 89, 90, 89 | 55, missed |
| transfer | 160, 158, 158 | 139, 140, 139 | |
| cores | 9.8, 9.6, 9.4 | 12.0, 12.9, 11.9 | 7.5, missed |
| `one-border`: the crowd | 5,034, 5,999, 4,851 | **270, 267, 270** | 300 |
| transfer, of all handoffs | 5,034, 5,953, 4,844 | 320, 317, 320 | |

## Earlier figures of `e46d6d56`

An AMD EPYC of 32 cores ran 2 million entities on 40 servers, with the clients and the audit: `baton-lab run scenarios/NAME.toml --set duration_s=25`. The `field` scenarios imitate links of 30 ms.

| scenario | runs | handoff | transfer | command | cores |
| --- | --- | --- | --- | --- | --- |
| `field` | 3 | 95 to 96 | 145 to 146 | 181 to 190 | 6.0 to 6.6 |
| `field-stampede`, in the stampede | 3 | 443 to 574 | up to 50 more | | |
| `field-f2`, with groups of seven, for 15 s | 3 | 108 to 109 | 158 to 159 | | 9.2 to 9.7 |
| `field-far`, with distant agencies, for 20 s | 1 | 306 | 356 | 368 | 6.1 |
| `evacuation`, with no delay, for 20 s | 1 | 10 | 60 | 80 | 6.5 |
| `evacuation-x4`, which overloads the machine, for 20 s | 1 | 4,247 | up to 50 more | 55,333 | 19.1 |

`evacuation-x4` left 29,605 commands unanswered.

The whole exercise missed its aims too. The load causes that, and not the number of servers: with a twentieth of the entities and commands, the same servers took 107 ms, and 338 ms in the same stampede.

Its full-size p99s, in one run each, were 641 ms for a calm handoff, 5,481 in the stampede and 423 beside it, 2,630 for a calm command and 23,444 at the peak. The longest stall was 1,796 ms. Its servers took 135 cores, and the busiest agency sent 461 Mbit/s.
