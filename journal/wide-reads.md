# Wide reads at the full size

**Problem.** At 40 million entities a snapshot of 1,024 regions timed out after 97 s, where the aim is 20. A name took 500 to 830 ms, and the aim is 200. A watch of all aircraft lagged by 600 ms, and the aim is 250.
The figures of the full size here are from one run of a cut of `cinderline-field.toml`, with no faults, before these changes. None of the changes has been timed at that size.

## The snapshot

A snapshot of the present followed each region as soon as it had loaded, and chose its tick when the last had. So the regions that were loaded competed with those that were not.
In the run the gateway took in about 50 MB/s for 30 s, and then settled at 24 MB/s on 3 cores, with a host that took up to half of its machine. It took in 3.1 GB in all, grew to 5.8 GB, and never finished.

| option | verdict |
| --- | --- |
| more downloads at once | not by itself. It leaves the competition as it is |
| follow a region only once all have loaded | no. The first would then be as far behind as the last had been |
| always load only up to the snapshot's tick | no. A second snapshot of 2 million would take 12 s, and not 2 |
| **do so beyond 250 new regions, and follow them for a second read if the first took under 15 s** | chosen |

A load reads half a minute of blocks on average. So one that takes 15 s shows that following would take under half of the gateway.

`python -m lab.readers.whole --share 0.25 --cores 1 --parts snapshot` gives a gateway as little to spare, since following 256 regions takes three quarters of a core. Old and new ran in turn on one world, each in a new gateway.
The world was under a minute old in the first pair, so it had fewer blocks to load.

| 2.5 million entities, into Python | before | after |
| --- | --- | --- |
| seconds | 17.4, 28.1, 26.4 | 14.8, 15.0, 16.7 |
| CPU, s | 16.0, 26.2, 24.6 | 10.5, 11.0, 12.3 |
| taken in, MB | 269, 378, 381 | 260, 287, 286 |
| memory, MB | 1,262, 1,458, 1,459 | 1,056, 1,054, 1,060 |
| cores that it takes afterwards | 0.7 to 0.9 | 0.05 |

**The floor.** That is 115 bytes an entity, so 10 million are 1.15 GB and 45 s of CPU. At the 50 MB/s of that run the download alone is 23 s, and handing the rows to Python follows it. **So 20 s needs a faster link, of about 1 Gbit/s.**
Checkpoints travel as they are stored. Packing them would be the next gain, and is a change of protocol.

An answer that takes over 2 s picks out all its remaining entities at once, so that the mirror can forget its tick. That now uses every core. It came after the figures above, and its gain was not measured.

## A name

A search proves that no other region has the name at its tick, so it waits for the slowest of 200 groups. In the calm, the last group finishes a tick [276 ms after it is due](where-the-time-goes.md), and 598 ms in the slowest 1%.
The gateway's round trips were 45 to 85 ms. A search took these steps, one after another:

| step | it takes | change |
| --- | --- | --- |
| a roll call, which fixes "now" | a round trip to the third-fastest server of the slowest group | |
| every group commits that tick | the slowest group's lag, from the tick that was due at the roll call's end | The tick is now the one that was due at its start, unless a group has got further. So the two waits overlap, by five ticks at most |
| proofs of the name | asked again until the tick is there: up to a round trip and 100 ms after that | |
| the bearer's lists | one more round trip | They are now fetched as soon as its region has answered, while slower groups have not |

That should save one or two round trips, *est.* **The floor is the slowest group's lag and half a round trip, or about 300 ms, so the aim cannot be met on those machines.**
From cold, a gateway also makes 800 links. Its client's thread took 0.75 s of CPU in that first search.

## The watch

Its lag was 585 ms at the median and 620 at worst. That is the half second for which a watch must wait for a slow region, after a tick that is 50 to 100 ms old when it is asked for. So most looks met a group that was newly late.
One region in a hundred was stale. The gateway took a quarter of a core and 3.6 MB/s, so neither held it up.

Nothing was changed. A shorter patience would meet the aim by naming more regions as stale, and would weaken the manual's promise.

## What is left

A server answers an index's question at once, so a reader asks again until the tick is there, and a watch gets the older lists each time. If the server kept the question until it had the tick, a name and a watch would each save about a round trip. That was not built.

## Checked from outside

On 529 regions with 200 vehicles that crossed borders, snapshots had each vehicle once, also while the servers were frozen for most of the time.

**One fault was found.** The regions of a first wide snapshot counted as copies of the past, of which there is room for one world's. So beside any read of a past tick it was refused as `exhausted`, or that read was.

| option | verdict |
| --- | --- |
| more room for the past | no. Each further snapshot would download the world again, ahead of what the first still lacks |
| wide snapshots take turns | no. Each would wait for all the loads before it |
| **each region has one more feed, which all such snapshots take along** | chosen. A later one reads only the blocks since, and its time counts from when those feeds began |

A feed that is taken along keeps its changes from the first snapshot's tick until that is answered. This has not been run at full size.
