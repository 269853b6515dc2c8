# Telling an agency that its link is too small

On links of 100 Mbit/s the evacuation once had a p99 handoff of 23 s, and nothing warned of that before the exercise.

**Where the link is declared.** On the agency's card, and not in the world file. In the world file it would be part of the world's id, so
buying a larger link would make another world, and no server needs to know it: the pacer finds the size out. The price is that `baton check` can warn
only of agencies whose cards it has. It says what the others need all the same.

**Where the load comes from.** From the command line. A world that agencies assemble starts empty, so its file says nothing of the load.

**The model** is a price for each tick, crossing, command and turn (`crates/setup/src/link_load.rs`). The prices are from runs of 6 s at `f70e6cc`,
with 100,000 vehicles in 48 regions on twelve servers, 30 ms apart, and one watcher. Each run adds one kind of load.

| MB/s | between servers | to clients | from clients |
| --- | --- | --- | --- |
| nothing moves | 1.16 | 0.24 | 0.00 |
| 20,000 turns a second | 1.33 | 0.55 | 0.00 |
| 3,830 crossings a second | 2.91 | 0.59 | 0.00 |
| 5,000 commands a second, whose client watches too | 1.66 | 0.80 | 0.70 |
| nothing moves, with groups of seven on 14 servers | 3.88 | 0.55 | 0.00 |

It was then held against `field.toml`, which is four times as large and has 5.2 watchers for each region:

| | between servers | to clients | from clients | busiest agency, Mbit/s |
| --- | --- | --- | --- | --- |
| the model | 13.0 | 22.4 | 2.8 | 28.2 |
| measured | 15.2 | 19.6 | 3.7 | 28.8 |

The model takes the load to be even over seats, and a stampede is not: in `field-stampede.toml` the agencies sent from 22 to 55 Mbit/s. The headroom
of three is a choice, and not a measured threshold. It asks 85 Mbit/s for `field.toml`, which ran on 100 with no packet dropped.
