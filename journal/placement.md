# Placement: patches by bisection

**The problem.** A server pays for each peer and each flush far more than for each region, so regions
should share servers, and so should their neighbours. But load is uneven, no agency may have two seats
in a group, and the numbers of servers and agencies are whatever they are.

**What was built.** Three steps, each a short file in `crates/setup/src/placement/`: form crews of 3f+1
servers; cut the map into one patch of equal load for each, by recursive bisection; colour the regions
with first leaders. A region's load is its entities plus 15,000, which is an estimate of what its
consensus costs, not a measurement. A graph partitioner was not tried: bisection takes 10 ms for the
whole exercise, and gives the same answer everywhere.

From `cargo run --release -p baton-setup --example placements`, with f = 1, 12 agencies, and head counts
that fall off as rank to the power 0.6. These are properties of the placement, not of a running world.

| regions | servers | patches a server | heaviest server / mean | borders within a crew | most peers |
| --- | --- | --- | --- | --- | --- |
| 208 | 40 | 1 (default) | 1.03 | 74% | 27 |
| 208 | 40 | 2 | 1.05 | 60% | 27 |
| 208 | 40 | 4 | 1.03 | 41% | 39 |
| 208 | 41 | 4 (default) | 1.04 | 40% | 40 |
| 208 | 41 | 2 | 1.50 | 59% | 37 |
| 832 | 160 | 1 (default) | 1.04 | 70% | 35 |
| 832 | 160 | 4 | 1.25 | 39% | 71 |
| 4,096 | 800 | 1 (default) | 1.19 | 68% | 39 |
| 4,096 | 800 | 4 | 1.94 | 36% | 111 |

In none of these do two regions that touch start with the same leader. That is not guaranteed: regions
that meet at corners can need six colours, and a group of four has four.

**The default is as few patches as use all servers evenly.** Small patches do not balance a load that
is known beforehand any better, and in large worlds they do worse, because a patch's share becomes
smaller than the heaviest region. What they might buy is spreading a hot spot that was not expected; the
last section has a running world's figures.

**A number of servers that 3f+1 divides is worth having.** With 41, an even share takes four patches a
server, and the borders within a crew fall from 74% to 40%.

## Small patches against large ones, running

`evacuation.toml` for 12 s with `--set world.patches_per_server=N` and two faults: server 5 is paused for the
seventh second, and server 22 is killed after the tenth. Three runs each, alternately, at commit 8868328, under
`chrt -r 1`. The 32-core machine was shared with other work (load average 43 to 83). The losers are a setting, so
they are in that commit and every later one.

CPU is from `/proc`, for each server, over the five calm seconds; the calm p99 is the median of those seconds' own.

| patches a server | **1 (default)** | 2 | 4 |
| --- | --- | --- | --- |
| cores, all servers | 6.65, 6.93, 6.91 | 6.99, 6.52, 7.14 | 7.79, 7.08, 7.86 |
| cores, the hottest | 0.181, 0.189, 0.186 | 0.191, 0.177, 0.199 | 0.215, 0.197, 0.223 |
| hottest / mean | 1.09, 1.09, 1.07 | 1.09, 1.09, 1.12 | 1.11, 1.11, 1.14 |
| network over the whole run, MB/s | 145, 147, 148 | 162, 162, 167 | 185, 185, 186 |
| calm p99 handoff, ms | 60, 83, 67 | 64, 63, 66 | 67, 71, 82 |
| pause: regions hit, in each run | 6 | 5 | 6 |
| pause: longest stall, ms | 147, 273, 247 | 127, 125, 200 | 127, 163, 269 |
| pause: p99 handoff, ms | 154, 256, 263 | 105, 102, 203 | 103, 156, 259 |
| kill: regions hit, in each run | 4 | 6 | 5 |
| kill: replaced after, ms | 54, 55, 52 | 56, 54, 61 | 53, 54, 55 |
| kill: longest stall, ms | 73, 69, 447 | 71, 64, 91 | 75, 68, 67 |
| kill: p99 handoff, ms | 73, 67, 64 | 80, 65, 82 | 83, 71, 76 |
| leader changes beyond the regions hit | 0, 0, 6 | 0, 0, 12 | 0, 0, 6 |

**The default stays.** Four patches cost 11% more CPU and 26% more traffic, and their hottest server is hotter. Two cost
the same CPU as one, within the noise, and 12% more traffic.

**Small patches do not make a failure smaller.** A server leads about five regions however they lie, and those
are what its failure hits. The 447 ms was not in a region that had lost its leader, for those had another within 52 ms.

**In doubt.** The pause cost less with two patches than with one in all three rounds. We know no reason for it, and the
same setting ranged from 101 to 168 ms in `fail-over.md`, so it needs a quiet machine before it counts. The traffic was uneven,
but placement knew how: a hot spot that it did not expect was not tried.
