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
smaller than the heaviest region. What they can buy is spreading a hot spot that was not expected; that
has to be measured on a running world, with `patches_per_server`.

**A number of servers that 3f+1 divides is worth having.** With 41, an even share takes four patches a
server, and the borders within a crew fall from 74% to 40%.
