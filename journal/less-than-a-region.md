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
| counts | each kind in about 16 by 16 squares, the open releases, and the verdicts | every 400th tick, the same in all regions | a sweep over the 200 ticks before, which changes correct |

- **Each tick has a root of its own,** so a long block proves its middle, and all regions can be read at one tick. A header repeats no hash on a link unless the root has changed.
- **Nothing is undone, and a checkpoint holds nothing of the index.** Each tick's index shares most of the last one's. What depends on the past, which is the trie's backlog and which classes are crowded, is forgotten whenever a checkpoint is due.
- **A key's last bit says whether its bearer is listed.** If only listed entities can have a name, a second round trip fetches those regions' lists, and no region is loaded.
  Otherwise the regions that may have it are read as they always were. So are they if the bearer is in a release that may be unjudged, or in a crowded class.
- **The key is frozen.** It hashes a name's plain letters, by a table of 8 KB that is part of the format. A test compares it with the client's own Unicode tables for every character.
- **A wide watch asks how the lists have changed** since the tick that it has. It makes them whole again and compares the hash, so a false change is no better than a false list. It follows a crowded region in the mirror.
- **Everyone who is crossing counts once,** because the source lists its open releases and the destination its verdicts, at the same tick. Squares are never mixed with the mirror's newer counts, and serve only cells that are exact sums of them.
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
| **counts every 400 ticks, swept over 200** | see the figures | chosen. They are still three times newer than the checkpoints that they replace |
| every name put into the trie in the block in which it comes | a stampede with distinct names cost **three times** as much to execute | the first draft |
| no index for a region with many names | nothing | no. Every search would load every town |
| a hash of each part in turn, with the later headers as the proof | as the chosen one | no. A proof would need 16 headers for each region, and the root would change in every tick |
| **a trie that lags, with the recent keys beside it** | see the figures | chosen |
| a root for each class's events | 32 B in nearly every header, and a second hashing of events | no. A cold start would still need a checkpoint and a minute of every region's headers |
| **lists of whole entities** | about 25 compressions of BLAKE3 in a tick that changes one | chosen |
| verdicts in each tick's root, so that lists alone settle H6 | the root would change in every tick of a busy region, and refusals need an event | no. Hops settle all but one rare case, which the manual states |
| f+1 replicas that give the same answer | a scan for each question | no. Nothing could be audited |

## Figures

They are yet to be taken.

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

No promise of format 10 has changed. A watch of over 512 regions was refused before, and only such a watch leaves out ticks.

## Tests

New: `indexes.rs` in the tests of the client, the audit and the server, `wide.rs` in the gateway's, `tests/test_wide_reads.py`, and 17 planted bugs.
The liar `mislead` hides entities from counts, searches and lists (`lab/drill/src/lies/hide.rs`), and the simulator's roamer checks all three against its snapshots. No test was deleted or loosened. These changed:

| test | change |
| --- | --- |
| every seed of the simulator | Half of all attributes are now text, so that entities have names, and the roamer asks more. No draw was added, but any seed may go another way. |
| `neglected_by_its_neighbour` in the region's tests | Its count of events leaves out `Unacknowledged`, which the first tick now has. It counts all others as before. |
| the client's fake group and server, and the gateway's simulation | They keep and serve indexes. The simulation's old seeds make the same draws. |
| `lab/readers/whole/reads.py` | The density is asked for as the map asks. If its regions have one tick it must be exact, and not within 2%. |

## What is left

1. These still read every region: `search`; a snapshot or GeoJSON by `type` or `tag`; names in GeoJSON, at a past tick or with shapes; over 16 names; and all reads before tick 1. Names with no plain letter in common use share one key: Ethiopic, for one.
2. A density with `columns` and `rows`, with cells under a sixteenth of a region, or in a pause, downloads its regions as before. So does one without `max_age_s`, if the mirror has any of them.
3. A name that only attributes spell, and a label in a crowded class, load their region. Fires and vehicles with no label cannot be watched in over 512 regions.
4. Each wide watch asks for itself, and two with one filter share nothing. Most of its bytes are the four other hashes of each header.
5. An agency can crowd its own classes in over 512 regions. A wide watch is then refused unless it names other agencies.
6. The audit does not check that a header of format 11 has an index, nor that `Unacknowledged` names enough. An excerpt is not compared with other headers of its height, so a fork is not noticed through it.
