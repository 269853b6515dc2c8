# Shapes and counts

## The problem

A polygon was refused, so a fire's perimeter became 770 dots, and a count by zone meant fetching everyone.
Lithgow's 82 zones have 68,000 points, and the largest has 11,869. An entity carries 4,096 bytes.

## Where a shape is kept

| option | verdict |
| --- | --- |
| A new record in a region's state | Not built. It needs new commands, events, checkpoints, packing, quotas and audit rules, and every server must have them. |
| One entity each | 255 points. Of Lithgow's zones, 22 do not fit. |
| Keyed entities, overwritten by `Set` | Not built. A reader would see half of a replacement, and two gateways could mix theirs. |
| **Parts that never change, and then one commit** | Chosen. No server or stored format changes. |

The commit is one spawn for a whole file. So the file takes effect in one tick, and an event list journals that one command as it does any other.
A writer retires its agency's old pieces after each revision. Parts with no commit may be a slow writer's, so each names a deadline, after which a commit is void and they can go.
A model of overlapping writers and sweepers, which die at random, checks the three rules of `crates/shapes/src/ledger.rs`.

All pieces are in one region. In the region under each shape they would share its fate, but a list would need the whole world in the mirror, and a shape that moved could not be replaced in one tick.

Points are the given doubles, at 16 bytes. Differences in millimetres should take a quarter of that, but an edge would move, and a GIS could then count differently.

## Lithgow

The evacuation example played 10,000 residents in 24 regions, while an event list drew the zones, the one evacuation message as a property of them, and 37 perimeters.
At 26 ticks, all 83 counts equalled those that GeoPandas found from the original files and a snapshot. A count took 6 to 55 ms, and the first, which loaded the regions, 1.9 s.

A perimeter took effect 2 to 5 ticks after its time, and the 82 zones 28 ticks after. Ten times the zones took 12.8 s. That is the default quota: a byte is charged six times, against 6 MiB a second.

## Counting 2 million people in 100 zones

`python -m lab.readers.counts` has 64 regions, and zones of 81,000 points in all. It checks each run's last answer against Shapely.
The gateway was a development build, on 8 cores of a machine that others kept busy. Each figure is from 30 counts. The last three rows ran in turn.

| step | CPU for a count, ms | median wait, ms |
| --- | --- | --- |
| An R-tree of boxes, and geo's interval tree for each shape | 1,424 | 717, at thrice the load |
| And a raster for each shape, so that only points near an edge are tested | 1,055, 1,209, 1,287 | 151, 179, 393 |
| And prefetching entities | 801, 867, 782 | 118, 137, 125 |
| And a grid in front of the R-tree | 407, 461, 538 | 61, 68, 170 |

The wrong guess was that the polygons cost most. The R-tree and the cache misses each cost more.
The floor is reading 256 MB of entities, about 30 ms of CPU. Most of the rest is reckoning each position, and hashing its group.

## What it costs

- If the corner region halts, no shape changes, and no count by shape is exact. Its colluders could forge any shape.
- Servers, the audit and the Rust client see pieces as fires.
- An agency that edits its own pieces with `Set` changes a shape and not its version. Gateways see that, but a reader who polls with `known` does not.
- A watch cannot be filtered by a shape, since its regions would change with the shape.
