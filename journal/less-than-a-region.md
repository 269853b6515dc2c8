# Asking for less than a region

**Problem.** A server could only send a region whole. So a gateway downloaded every entity to draw the density or to find a name, and could not follow the world's aircraft at all.
At 40 million entities that is 2.6 GB each minute for the density, and 260 CPU-s and 13 GB for one name. Servers' CPU is what limits the exercise, so the remedy may add 5% to it at most, and should add 2%.

## The design

Each header of format 11 has an *index* of one or two hashes. One request, `Request::Index`, gets a commit and a part of that index for each region of a chain. One replica is enough, and a liar can only be slow.
[The specification](../lab/spec/region.md#the-index) has the exact rules.

| | what is certified | when | how it is kept |
| --- | --- | --- | --- |
| names | a trie of 32-bit keys that is up to 31 ticks behind, and the keys that have come since | after every tick | each tick brings one of the trie's 32 parts up to date |
| lists | for each kind and agency, its aircraft and labelled entities, whole | after every tick | a tick hashes only those that it changed. A class of over 256 or 64 KiB is only counted |
| counts | each kind in about 16 by 16 squares, the open releases, and the verdicts | every 400th tick, the same in all regions | a sweep over the 100 ticks before, which changes correct |

- **Each tick has a root of its own,** so a long block proves its middle, and all regions can be read at one tick. A header repeats no hash on a link unless the root has changed.
- **Nothing is undone, and a checkpoint holds nothing of the index.** Each tick's index shares most of the last one's. What depends on the past, which is the trie's backlog and which classes are crowded, is forgotten whenever a checkpoint is due.
- **A key's last bit says whether its bearer is listed.** If only listed entities can have a name, a second round trip fetches those regions' lists, and no region is loaded.
  Otherwise the regions that may have it are read as they always were. So are they if the bearer is in a release that may be unjudged, or in a crowded class.
- **The key is frozen.** It hashes a name's plain letters, by a table of 8 KB that is part of the format. A test compares it with the client's own Unicode tables for every character.
- **A wide watch asks how the lists have changed** since the tick that it has. It makes them whole again and compares the hash, so a false change is no better than a false list. It follows a crowded region in the mirror.
- **Everyone who is crossing counts once,** because the source lists its open releases and the destination its verdicts, at the same tick. Squares serve only cells that are exact sums of them, and stand beside the mirror's newer counts only for a caller who allows no old ones.
- **Lists have a mark for each border,** above the last release that brought a notable entity. So a reader knows that a later one is not accepted. See [the tester's findings](#what-a-tester-found).
- **Old headers keep their bytes.** The index follows a mark in the place of `amending`'s tag. A region has one from the block after it takes up format 11. Until then, and at tick 0, readers do as before.

## Options

A server of `lab.readers.whole` spends about 270 ns a second on each entity, so 2% is 5 ns. Figures marked *est.* were worked out and not built. The first draft is the commit "Let one replica prove a region's counts, or that it lacks a name".

| option | cost to a server | verdict |
| --- | --- | --- |
| three roots in each header, each made afresh | a scan in each tick: over 200 ns, *est.* | no |
| counts in each header, kept incrementally | an entity changes squares with no event, so each needs a second wake: 15 ns or more, *est.* | no |
| counts scanned in the tick that is counted | every server stalls at once, for 2 to 9 ms, *est.* | no. That tick would be the p99 handoff |
| counts at staggered ticks, or with checkpoints | least | no. Those who cross would count twice or not at all |
| counts every 40 ticks | **about 10%**, whether swept over 40 ticks or over 10 with prefetching | too dear |
| counts every 120 ticks, swept over 30 | 3%, *est.*, and 10% in the ticks of the sweep | the first draft |
| **counts every 400 ticks, swept over 100** | see the figures | chosen. They are still three times newer than the checkpoints that they replace |
| every name put into the trie in the block in which it comes | a stampede with distinct names cost **three times** as much to execute | the first draft |
| no index for a region with many names | nothing | no. Every search would load every town |
| a hash of each part in turn, with the later headers as the proof | as the chosen one | no. A proof would need 16 headers for each region, and the root would change in every tick |
| **a trie that lags, with the recent keys beside it** | see the figures | chosen |
| a root for each class's events | 32 B in nearly every header, and a second hashing of events | no. A cold start would still need a checkpoint and a minute of every region's headers |
| **lists of whole entities** | about 25 compressions of BLAKE3 in a tick that changes one | chosen |
| verdicts in each tick's root, so that lists alone settle H6 | the root would change in every tick of a busy region, and refusals need an event | no. Marks and hops settle all but one rare case, for which the destination is followed |
| f+1 replicas that give the same answer | a scan for each question | no. Nothing could be audited |

## Figures

All are from a machine of 32 cores whose load was 60 to 90, without LTO, and with a sweep of 200 ticks unless they say otherwise.

**A server's CPU,** as shares of `perf` samples in all servers over 20 s, which is one count. The total of the code before was not timed in turn, since the machine's noise was larger than the difference.

| | counts | names and lists | `Motion::position`, only part of which is the index's | in all, at most |
| --- | --- | --- | --- | --- |
| `field`, where only aircraft are listed | 0.5% | 0.3% | 0.7% | 1.5% |
| `lab.readers.whole --share 0.25`, where one in 200 has a label | 1.6% | 1.3% | 1.9% | 4.8% |

These leave out the index's calls of the allocator and of BLAKE3, which may add 0.7% to the second, *est.* Corrections were half of the counts' own cost, so the sweep was then halved. That gain was not measured by itself.

**A stampede,** from `cargo run --release -p baton-region --example ticks stampede`, in ns for a crossing. The two versions ran in turn.

| | source, before | with the index | destination, before | with the index |
| --- | --- | --- | --- | --- |
| no names | 1,306, 1,036, 1,292 | 1,177, 1,152, 1,356 | 1,122, 925, 1,107 | 995, 993, 1,116 |
| `named` by attributes | 1,011, 1,018, 1,278 | 1,759, 1,626, 2,073 | 884, 893, 1,128 | 1,494, 1,393, 1,729 |
| `labelled` | 2,203, 1,804, 2,647 | 2,863, 2,444, 3,468 | 1,466, 1,204, 1,785 | 2,136, 1,796, 2,553 |

So names make a stampede 1.6 times as dear to execute, where the first draft made it 3. Two fifths of that was the making of keys, which then got a path for ASCII.
With that, a named crossing took 1,382, 1,554 and 1,289 ns at the source, and one with no name 1,018, 1,167 and 959: **1.35 times**. Each of those has other changes to the region too.
A calm region's tick, in `ticks server`, took 28.5, 26.9 and 27.0 µs before, and 29.4, 29.4 and 37.1 with the index. If everyone has a name it took 37.0, 32.5 and 41.9. A server spends about 140 µs on one in all.

**Readers,** from `python -m lab.readers.whole`, on loopback, each from a new gateway. A watch of 256 regions still uses the mirror, so watches were timed on 529. Each watch's last table equalled a snapshot, and each density summed exactly.

| | 256 regions, 2.5 million | 529 regions, 5.2 million | aim |
| --- | --- | --- | --- |
| first density, s | 0.09, 0.06 | 0.06 | 5 |
| all that the gateway takes in after that, with four commanders, MB/s | 0.16, 0.15 | 0.28 | 1 |
| a name from cold, ms | 100, 50 | 140, 110 | 200 |
| `baton where NAME`, median and worst of five, ms | 48 and 53, 51 and 56 | 144 and **333**, 156 and **222** | 200 |
| every aircraft: lag p50 and p99, ms | | 202 and **396** | 250 |
| one agency's engines: the same | | 93 and **290** | 250 |
| a single command through an idle gateway meanwhile: p99, ms | | 318, 284 | |
| a watch's MB/s, for aircraft and then engines | | 1.5, 2.4 and 1.3, 1.6 | 5 |
| the gateway's memory, MB | 34 | 42 | 1,000 |

**The watch's 250 ms is not shown.** The servers were short of CPU and behind, as the commands show, and it was not run on a quiet machine. An earlier run gave p99s of 248 and 133 ms, but its clock could be up to 50 ms too kind.
**At 4,096 regions a watch would take 7 to 10 MB/s,** *est.*, and so needs `every_ticks=8` to stay within 5. A replica that is behind answers with an older tick, and each such answer costs as much again.
The first draft took 500 ms for a cold name on 256 regions, and the code before it 6 to 11 s.

## Wrong guesses

- **A sweep was expected to take 8 ns an entity, and took 46.** Prefetching gained nothing that a server's profile showed.
- **Packed headers were thought never to be stored,** and got a new bit. Logs store them, and nearly every stored world then failed to start. The bits now follow only a header that has an index.
- **The proofs were expected to be the slow part of a search.** They were a hundredth of it. The rest was loading one region, which is why lists now prove the bearer.
- **The audit cannot tell which refusals a region must list,** since acknowledgements are in no event. So a rare event, `Unacknowledged`, gives the number.

## What a second reading of the first draft found

- It shared a square among the cells that cut it, by area, and so was less exact than `docs/gateway.md` promises. Such grids are now made from entities, as in format 10.
- It put the mirror's live regions beside older squares, so one who had crossed between them counted twice or not at all.
- A new gateway that had not reached all servers in 1.5 s began to download each region that it lacked. Those now stay `loading`, and are asked again.
- A world had no counts in its first 120 ticks, so a map that was open at the start downloaded all of it. The first tick is now counted.

One promise of format 10 has changed, as [below](#the-density-in-a-pause). A watch of over 512 regions was refused before, and only such a watch leaves out ticks.

## Tests

New: `indexes.rs` in the tests of the client, the audit and the server, `wide.rs` in the gateway's, `tests/test_wide_reads.py`, and 17 planted bugs.
Fifteen of those were tried, ten and five at a time, and each one's test failed. The tally's rider and the audit's own check were not tried.
The liar `mislead` hides entities from counts, searches and lists (`lab/drill/src/lies/hide.rs`), and the simulator's roamer checks all three against its snapshots. No test was deleted or loosened. These changed:

| test | change |
| --- | --- |
| every seed of the simulator | Half of all attributes are now text, so that entities have names, and the roamer asks more. No draw was added, but any seed may go another way. |
| `neglected_by_its_neighbour` in the region's tests | Its count of events leaves out `Unacknowledged`, which the first tick now has. It counts all others as before. |
| the client's fake group and server, and the gateway's simulation | They keep and serve indexes. The simulation's old seeds make the same draws. |
| `lab/readers/whole/reads.py` | A watch's lag counts from when a tick was due, and no longer from some time after that. The density is asked for as the map asks. If its regions have one tick it must be exact, and not within 2%. |

## What a tester found

[G1850](bugs/G1850-a-wide-watch-kept-one-that-was-retired.md), [G1851](bugs/G1851-a-paused-density-counted-crossers-twice.md), [G1852](bugs/G1852-a-large-map-downloaded-its-world.md) and [G1853](bugs/G1853-a-density-moved-entities-over-a-line.md) are fixed.
A search that lists answered did not tell the client that it had shown that tick, as other reads do so that "now" never goes back. It does now. No run showed a wrong answer from that.

**How a watch learns a verdict.** None of these was timed.

| option | verdict |
| --- | --- |
| read the destination's blocks for each release that has no later copy | no. Most are simply unjudged, so every look would take a second round trip |
| the destination lists those who have just vanished | no. A source can be cut off for longer than any such list lasts, and a checkpoint does not hold it |
| each tick's root has the number of verdicts on each border | no. The root would change in nearly every tick, and the headers on links with it |
| **a mark that rises only when a notable entity arrives, or a checkpoint is due** | chosen. The root changes in such a tick anyway |

The first version of the fix dropped an accepted release before it compared hops, so an earlier release of the same entity came back. Its test caught that.

### The density in a pause

Format 10's manual did allow the double count: "An entity that is crossing may count twice." It did not say that one may be missed, as happens between checkpoints of different ticks. The manual now says both.
It also promised that regions "in a pause are played on to its tick". That is a download of the whole world, and the aim for a large world's density is 1 MB/s.
So that promise no longer holds for a grid of whole squares over 250,000 entities, in a world of over 64 regions, whose caller allows counts of 20 s or more. Such a grid says its tick, and the map's legend says its age. Without `max_age_s` it holds as before.

The limit has since been [raised to 4 million](one-tick-densities.md#the-pause), and every grid has one tick. A block without ticks could certify the counts of a pause's own tick. That would restore the promise with no download, but a group would have to decide such a block in every pause. It was not built.

### At 4,096 regions

In a run of 40 million entities at `8fe805de`, the watch of all aircraft was reported as timed out, with 8.6 GB. The machine's samples show that it ran for 90 s on about 6.5 MB/s and 0.7 cores.
What failed was the lab's check, a snapshot of all aircraft, which loaded every region. Users would ask for that too, so a snapshot of the present over 512 regions now reads the lists.

Each density of the whole world took about 55 ms of CPU, since it went through 1.2 million squares. The run's 100 such pages would need 3.7 cores. Each region's squares are now summed once for each size of cell, which leaves about a twelfth as many at 256 m.
A caller that allows old counts no longer waits for the servers' time, nor for a new count while the last is young enough. These gains are not measured at that size.

### The changed tests

| test | verdict |
| --- | --- |
| `neglected_by_its_neighbour` | It was less strict, since it would have passed with `Unacknowledged` in any tick and with any number. It now counts every event again, and asserts that one. |
| `no_undone_block_and_no_restart_changes_an_index` | It now also has blocks without ticks, and sketches that are given up or finished. They have their own draws, so its blocks are as they were. |
| `lab/readers/whole/reads.py` | Beyond 1,024 regions, where its check could not run, it compares two rows of regions and the whole count. Its lags begin at the first whole table, and no longer at the first within 250 ms, which hid a slow world's. |
| the witness | A third of its finds are now by name. It makes the same draws. |

## What is left

1. These still read every region: `search`; GeoJSON, or a snapshot of the past, by `type` or `tag`; names in GeoJSON, at a past tick or with shapes; over 16 names; and all reads before tick 1. Names with no plain letter in common use share one key: Ethiopic, for one.
2. A density with `columns` and `rows`, which is the default, or with cells under a sixteenth of a region, downloads its regions as before. So does one without `max_age_s` in a pause.
   While the world runs, those are counted at their checkpoints, which have different ticks. A region that has given no counts in 30 s is downloaded too, as after a restart in a pause if its checkpoint is newer than its last count.
3. A name that only attributes spell, and a label in a crowded class, load their region. Fires and vehicles with no label cannot be watched in over 512 regions.
4. Each wide watch asks for itself, and two with one filter share nothing. Most of its bytes are the four other hashes of each header.
5. An agency can crowd its own classes in over 512 regions. A wide watch is then refused unless it names other agencies.
6. The audit does not check that a header of format 11 has an index, nor that `Unacknowledged` names enough. An excerpt is not compared with other headers of its height, so a fork is not noticed through it.
