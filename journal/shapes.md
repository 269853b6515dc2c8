# Shapes and counts

## The problem

A polygon was refused, so a fire's perimeter became 770 dots, and a count by zone meant fetching everyone.
Lithgow's 82 zones have 68,000 points, and the largest has 11,869. A command carries 256 KiB, which is 16,000 points.

The design must suit 4,096 regions and over 1,000 shapes, with a perimeter that is drawn again every few seconds. Alarms on entry and exit will need the certified tick of each change.

## What a shape is

Commit `bb1209c0` kept shapes in the attributes of still fires, with a commit protocol and a garbage collector in the client, so that no format changed.
Every reader had to hide those fires, `baton status` counted them, a full quota of entities blocked erasing, and they would have stayed in recordings for good. It was never released.

A shape is now a record in a region's state: a key, a tick and some bytes. Its geometry, counts and interfaces are that commit's.

- **Regions do not read the bytes.** Then no replica depends on floating point, JSON or Unicode's tables. An agency can write junk, but only into its own quota, and readers pass over it.
- **Points are the given doubles,** at 16 bytes. Differences in millimetres should take a quarter of that, but an edge would move, and a GIS could then count differently.
- **The quota is a constant.** A field in `Quotas` would change the hash of every charter and reconfiguration, or need a second encoding of both. No exercise that we know of comes near 2 million points.
- **A shape's tick is its version.** No reader can see between two changes in one tick.

## Where it is kept

| option | regions that a reader of all shapes follows, of 4,096 | if one region halts | verdict |
| --- | --- | --- | --- |
| The region under the shape | all | only its shapes stand still | A list needs the whole world, and a perimeter that moves cannot be replaced in one tick. |
| The control plane | none | nothing | Its entries have no ticks, every server would hold every perimeter, and an outage of it would stop drawing. |
| One region for all | 1 | nobody can draw | One group could forge everyone's shapes, and one shard would carry all their traffic. |
| One region for each agency | as many as there are agencies | one agency cannot draw | The cost of reading grows without bound. |
| **One of eight regions, by agency** | 8 at most | an eighth of the agencies cannot draw | Chosen. |

The home depends only on the agency's number and the number of regions, which no reconfiguration or branch changes. So shapes never move.
A gateway loads those regions whole, which is 0.2% of a full-size world's entities. In a world of up to eight regions it may be all of them.
A reader believes a region only for the agencies whose home it is.

## A file that is longer than a command

| option | verdict |
| --- | --- |
| One command for each shape | Simplest, but a shape could have only 16,000 points, and a full quota or a crash would leave half a file. |
| Larger commands | The limit bounds frames, mempools and proposals everywhere. |
| **Uploads, and then one command that names their hashes** | Chosen. |

A perimeter of up to 8,000 points needs no upload, and is an ordinary command. Uploads need no collector: they expire, and the newest push out the oldest.
Naming them by hash means that two writers cannot mix theirs, and that a retired key cannot slip in a part.
The event of the last command has all the shapes, so no reader knows of uploads. It can be 16 MiB long, which an agency's default quota pays for in 16 s.

## Counts while a region is halted

A count needs the regions under its shapes, and the homes of the agencies that may have such a shape. If it needed all of those to be current, a halt of any home would stop nearly every count.

So a home that is behind is taken as it was last certified. It is named in `stale`, and its shapes' rows are marked. A halted home cannot change a shape, but it may only be cut off from this gateway.
A count still fails by default if a region under its shapes is behind, or if a home cannot be loaded at all, since the number itself would be wrong: it could say that nobody is inside a perimeter.
`allow_stale` is for displays, and is off because a script that overlooked `stale` would act on such a number.
A snapshot or a search by shape has no field for doubt, and so needs its homes to be current.

## Lithgow

The zones were loaded from their file before the start, in 16 regions. The evacuation example played 10,000 residents, while an event list drew 25 perimeters of 1,100 to 2,600 points, one every 2 s.
At 24 ticks, all 83 counts equalled those that Shapely found from the original files and a snapshot, both live and in a replay. Up to 21 entities were crossing a border at those ticks. The recording passed its audit.

It was a development build, with four servers, the gateway and the example on four busy cores. A live count took 8 to 282 ms, and the first 468.
A perimeter took effect 1 or 2 ticks after its time. The same agency also drew all 82 zones while the exercise ran, which took 83 ticks, and held up two perimeters by 18 and 8 ticks.

In another world, 1,000 shapes of 600 points each took 11 s to draw as one file. All four servers were then killed at once, and every shape came back to the bit.

## Counting 2 million people in 100 zones

These figures are from `bb1209c0`, whose counting is unchanged. It had 64 regions, and zones of 81,000 points in all.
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

- A home's colluders could forge its agencies' shapes, as they could its entities. The audit shows a change that no command of the owner's made.
- A count by shape first asks the homes what is now, which is one more round trip.
- A watch cannot be filtered by a shape, since its regions would change with the shape.

## Tests

Two tests of the demo changed, since its buttons are now shown only to the control token, which alone could ever use them. One opens the control link, and the other also checks that a viewer has no buttons.
Of `bb1209c0`'s, the model of writers and sweepers went with its mechanism. Its promises were that a revision is whole or absent at every tick, and leaves nothing behind.
`crates/region/tests/region/shapes.rs` and `tests/test_shapes.py` hold the new mechanism to both.

A second reader checked those two, and the changes to `conftest.py`, `test_map.py` and the guard's list of routes. Each is as strict, or adds to what was checked.

## Under faults

These ran on real servers, with a development build on four busy cores. They found [G1320](bugs/G1320-rings-that-cross-themselves-gave-wrong-counts.md) and
[G1321](bugs/G1321-a-long-file-held-up-other-commands.md), and reading found two more. `baton load --shapes` alone also dropped the entities of an earlier load, with only a count of 0 to show it. It now says so.

| run | result |
| --- | --- |
| The leader killed in mid-upload, thrice; the gateway once; the event list's player thrice | Each file was whole or absent, and the list's rows applied in order. |
| Three writers of the same names at once | One file stood, whole. |
| A drawing that timed out on frozen servers, and then another, eight times | The later one stood. |
| Counts in whole regions and in rims a metre wide, with 720 riders and 72 crossings over 8 ticks | They equalled Shapely's. |
| An heir's `--of` and `agency=`, also in a branch; a world upgraded from format 10 | They worked, and another agency was refused. |
| Four agencies exchanged `.load` files with shapes | They got one id. An altered file was refused. |
| A gateway started while a home was dead | It failed or named the home, as the manual says. |
| A server with an empty disk, after 16 MiB of shapes and a checkpoint | It rejoined in 8 s, and then made a quorum. The recording passed its audit. |
| 48 variants of a file | None was misread. Each refusal named its place. |

One agency drew a million points three times in a row, which took 50 s, while another steered in the same region. Nothing halted, and no steer failed.

| the other agency's wait, ms | median | p99 | longest | changes of leader |
| --- | --- | --- | --- | --- |
| quiet, for 8 s and 25 s | 51, 50 | 105, 97 | 106, 102 | 1, 0 |
| during the drawing, in two runs | 50, 50 | 258, 167 | 779, 1,435 | 8, 8 |

So a file of that size can make the lead move. That was not traced, and the same cores were compiling. Nor was a leader made to lie about shapes.
