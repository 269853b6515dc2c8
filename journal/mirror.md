# One mirror in the gateway

## The problem

A gateway had three ways to read. Each watch had a thread and its own copy of each of its regions. The map, GeoJSON and TAK shared one more copy.
A snapshot or a find used neither: it fetched a checkpoint and replayed up to a minute of blocks, on the thread that also sends commands.
So a gateway held 56 watches of nine regions, ten seconds behind, a find took about a second, and a snapshot of 2 million entities timed out.
Two pieces of code worked out who owns an entity that is crossing.

## What it could cost

`field.toml` changes about 130,000 entities a second, in 4,160 blocks. A change has to find its entity in half a gigabyte, which is about ten misses of the cache, or a microsecond or two.
So the mirror should take about 0.2 cores, and checking the blocks as much again. A thousand watches make 20,000 writes to sockets a second, at about 15 µs each, which is 0.3 cores.
The floor is therefore about 0.7 cores. To look at every entity of a region in every tick, as each watch did along its area's edge, would take 1.8 billion looks a second.

## Options

| design | why not |
| --- | --- |
| One picture in lockstep, with a queue for each watch | The slowest of 208 regions would set every reader's lag, and a lying leader may be 450 ms late for ever. A slow reader needs a long queue or loses ticks, and a resume needs a second mechanism. |
| A persistent map, with a version for each tick | Each change copies two or three nodes, and so raises about a hundred counts that are all over memory. |
| Copy a region when a reader holds it and a block comes | One whole snapshot would copy the world. With pages of 32 entities, nearly all would be copied within a second. |
| **Each region at its own pace, with a page of what each tick replaced** | Chosen. |

Only the last was built: the others were ruled out on paper. In it, every reader picks its own tick, so the [half second's patience](gateway.md) stays a matter for each watch and its own regions.
A reader whose tick is forgotten gets a second feed of the same kind, so a slow watch still gets every tick, and a past snapshot takes the same code.
A feed needs only a `Source` of checkpoints and blocks. The tests' source is a history in memory, and a recording can be another.

- **Place.** A grid would move a car to another cell every few seconds, nearly doubling the changes. Each entity has the box of its whole leg instead, in four bytes, beside the others of its kind and agency.
- **An area's edge.** A watch works out when each leg will cross it, and sets an alarm.
- **Id.** Each region has a hash table, and a find asks them all. That is a quarter of a find's CPU with 208 regions, and grows with their number. It shows a forged id at no extra cost. A table for the whole world is the next step if thousands of regions are mirrored.
- **Ownership.** `Verdicts`, in the client, is the one record of what a region has accepted. The client's snapshots and the gateway's `Picture` both ask it, and every read of the gateway goes through `Picture`.

## What went wrong

- **A watch spun in a pause** while a region was stale. The old loop had slept as a side effect of asking the time. An existing test caught it.
- **A new watch began with a region stale by one tick,** after a split. The witness caught it, on seed 82601. A private copy had been given two seconds to load, and a shared one that was behind got half a second. A watch now waits for either in the same way.
- **Being behind made a watch slower.** To find an entity at an old tick it searched every later page, which was 18% of the CPU of a starved gateway. Each change now names the one before it, and that share is under 1%.
  Watches that fell off the pages also loaded their regions again, so a page that is still being read is now kept up to four times as long.
- **Open releases were a fifth of the CPU.** I had guessed that there were too few to matter. Every watch ran through all those of nine regions in each tick. Pages now list changes and releases by class.
- **After a restart each region was loaded twice,** for the cursor's tick and for now. With 250 watches, one load took the peak from 558 MB to 351 to 481.
- **A snapshot of a world that was starved kept 35 s of pages,** and the gateway reached 2 GB, because its wait began anew with each region that came. Now only loading gets that allowance, and holds no page.
- **A starved gateway refused 36 of 1,000 watches.** Their errors were not kept. The one refusal that fits is a timeout in the queue for memory, which they stood in even with no limit on memory. They no longer do.

Those shares are from `perf`, with a quarter of `field.toml`, on a machine with a load of 40 to 120. Its times were too noisy to give each change's gain in cores.

## Figures

[The manual](figures-of-older-code.md#reading-through-a-gateway) has those of `aec067f9`. The old reads, at `269953dc`, ran just before on the same quiet machine. There was time for only one run of each, and a second of the new small reads.

| | before | after |
| --- | --- | --- |
| watches served, of 1,000 | 56 | 1,000 |
| their p99 lag, ms | 13,747 | 71 |
| find, p50 ms | 1,485, of two | 2.2, 1.8 |
| a box of 200 m | 507, of five | 10.9, 8.0 |
| one agency's aircraft in the whole world | 15,073, once | 35, 5.2 |
| the first whole snapshot, s | 12.1, with `--timeout 55` | 12.5, 12.0. Later ones take 2.2 to 2.6 |

The watches took 1.57 cores, of which the mirror alone is 0.58. That is twice the floor, and no function has over 5% of the profile.

**The box missed its aim** of 5 ms more than "now". About half of all reads wait for a block, so a median is unsteady, and the benchmark does not yet separate that wait. In a world that stands still, a box took 2.0 ms of the gateway's CPU, and a find 1.1 to 1.2, each with its round trip.
In a [replay](replay.md), which waits for no block, a box of 258 entities came in 2.2 ms and an empty one in 0.45. Python then took 1.4 ms to parse it, which the benchmark counts too. So probably the rest is that wait.

**Four times the size failed.** With 832 regions, 8 million entities and 8 cores for the gateway, the first snapshot had not come when the run was ended, after 135 s. The world itself was 2 to 6 ticks behind.
The cause was not found. My guess is the client's one thread: by the profiles of smaller worlds it needs most of a core just to check the new blocks, and has little left for the old ones. Several reading clients behind one `Source` would test that.
In worlds that stood still, on the busy machine, the mirror's own costs did grow in proportion:

| entities | memory, MB | a whole snapshot: CPU, s | and memory, MB | the first load: CPU, s |
| --- | --- | --- | --- | --- |
| 2 million | 571 | 0.7 | 3 more | 3.5 |
| 8 million | 2,153 | 2.8 to 3.0 | 100 more | 19 |

## What it costs

A region stays in the mirror for a minute after any read. So one snapshot of the whole world now costs a minute of all its blocks, and 1 GB for that long.
After a restart, 250 resumed watches took 8 to 12 s to be level again, on the busy machine. In runs where the world itself was stalling, up to a sixth of them began anew with `reset`.

## Tests that changed

The tests of pictures, departures, waits and densities keep their stories and assertions, on sheets that forget all they may before each tick. Those of late regions now drive real feeds, on Tokio's paused clock.
Every planted bug was carried over. One needed a new test, since retirements are now never forgotten early, and only releases can be. [A second reader](changed-tests-crews.md) found these four as strict:

| test | it asserted | it asserts |
| --- | --- | --- |
| a gateway that cannot start a thread | a watch is refused, a find works, and all recovers with more room | under the same limit, 20 watches, a find, GeoJSON and a snapshot all give the right entity |
| watches that do not fit are refused | 51 to 499 of 500 are served in 2 GB | all 500 are. With 128 MB to spare one is refused, and with room again it is served |
| watches that begin at once | of 100 that pass no entity, some are served and some refused | the same of 100 that pass all 60,000, since only a watch's own table now takes memory |
| searches whose callers hang up | eight searches block a snapshot, and not after they hang up | eight take every permit and block no snapshot, and give them back when they hang up, long before their timeout |
