# Asking for less than a region

**Problem.** A server could only send a region whole. So a gateway downloaded every entity to draw the density or to find a name, and could not follow the world's aircraft at all.
At 40 million entities that is 2.6 GB each minute for the density, and 260 CPU-s and 13 GB for one name.

**Where it stands.** Counts and names are built. **The watch of one class is not**, a name whose region must be loaded **misses its 200 ms**, and **the 5% of a server is not shown**. [What is left](#what-is-left) has each.
Nobody but its author has tested any of this.

## The design

Each header of format 11 has an *index* of up to two hashes. One request, `Request::Index`, gets a commit and a part of that index for each region of a chain. One replica is enough, and a liar can only be slow.
[The specification](../lab/spec/region.md#the-index) has the exact rules.

| | what is certified | when | how it is kept |
| --- | --- | --- | --- |
| names | a Merkle trie of 32-bit keys | in every header | a persistent trie. A block copies only the nodes above a key that came or went |
| counts | each kind in about 16 by 16 squares, the open releases, and the verdicts | every 120th tick, the same in all regions | a sweep over the 30 ticks before, which changes correct |

- **A name only narrows a read.** The regions that prove its key absent at tick "now" are left out, and the rest are read as they always were. So H6, spelling and namesakes need no new code, and a region that proves nothing is read whole.
- **A block lists all that it held at any of its ticks.** Otherwise a long block would prove nothing about its middle, and a group that is behind would have every search load its regions.
- **The key is frozen.** It hashes a name's plain letters, by a table of 8 KB that is part of the format. A test compares it with the client's own Unicode tables for every character.
  A name that attributes spell went through `char::is_whitespace`, so that list is frozen too.
- **Everyone who is crossing counts once,** because the source lists its open releases and the destination its verdicts, at the same tick.
- **Old headers keep their bytes.** The index follows a mark in the place of `amending`'s tag. A region has one from the block after it adopts the reconfiguration that the control plane makes by itself after an upgrade.
  That is within seconds of the resume, unless the region or the control plane waits for a new server. A new world has one from tick 1. Until then, and at tick 0, readers do as before.

## Options

A server of `lab.readers.whole` spends 270 ns a second on each entity, so 5% is 13 ns. Figures marked *est.* were worked out and not built.

| option | server | header | verdict |
| --- | --- | --- | --- |
| three roots in each header, each made afresh | a scan in each tick: over 200 ns, *est.* | 96 B in each | no |
| counts in each header, kept incrementally | an entity changes squares with no event, so each needs a second wake. About 12% cross a 64 m square each second: 15 ns or more, *est.* | 32 B in each | no. No map asks more often than every 1.5 s |
| counts scanned in the tick that is counted | as the sweep, but every server stalls at once: 2 to 9 ms for 200,000 entities, *est.* | 32 B in 40 | no. That tick would be the p99 handoff |
| counts at staggered ticks, or with checkpoints | least | the same | no. Those who cross would count twice or not at all |
| counts every 40 ticks, swept over all 40 | **about 10%**: 6.0 for the sweep, 1.6 for corrections, and most of the 3.7 in `Motion::position` | the same | built first, and too dear |
| the same, swept over the last 10, with prefetching | **still about 9%**: 6.4, 0.6 and most of 3.5. That profile was of a world four times as large | the same | too dear |
| **the same, every 120 ticks** | a third of that: 3%, *est.* | 32 B in 120 | chosen |
| names once a second | a scan and a sort, or the same trie | 32 B in 20 | no. A search would wait for the next second, or miss a spawn that was acknowledged. In a pause it would wait for ever |
| **names in each header, kept incrementally** | 0.4% with one entity in 200 named, and 0.4% for keeping 40 commits | 32 B when a name comes or goes | chosen |
| f+1 replicas that give the same answer | a scan for each question | none | no. Nothing could be audited, and one search would read all memory |

A header grows by 34 B in Borsh, and by 66 when it is counted. On a link it grows by two bits, unless a root has changed.

## Figures

From `python -m lab.readers.whole --parts density name`, on 16 cores of a machine whose load was over 100, with the files in `/dev/shm`. **All had counts every 40 ticks,** and the final code was not timed.
The whole world had 14 cores for its servers and 2 for the gateway. Its servers were short of CPU, so that a command took 100 to 270 ms. The old code was not run in turn.

| | 256 regions, 2.5 million | 1,024 regions, 10 million | aim |
| --- | --- | --- | --- |
| first density, s | 0.09, 0.09 | 0.31 | 5 |
| all that the gateway takes in after that, with four commanders, MB/s | 0.23, 0.25 | 1.12 | 1 |
| its memory, MB | 44, 40 | 70 | |
| densities that summed exactly to the population | all | all | |
| a name from cold, ms | 510, 500, 520 | 1,080, 960 | 200 |
| `baton where NAME`, median of five, ms | 700, 992, 777 | 1,151, 1,441 | 200 |
| a name whose region is loaded, median, ms | 12 | 68, 40 | |
| a name that nobody has, median, ms | 3 | 111, 267 | |

One reading of the counts takes about 800 B a region, so every 120 ticks it should be 0.14 MB/s for 1,024 regions, where it was 0.4. [Lanes](lanes.md#figures) has 6 to 11 s for a cold name on 256 regions.

From `cargo run --release -p baton-region --example ticks server stampede`, three runs each, also with counts every 40 ticks:

| | a region's tick, mean µs | a crossing at the source, ns | at the destination |
| --- | --- | --- | --- |
| swept over 40 ticks | 45, 44, 33 | 1,948, 1,221, 1,193 | 1,462, 969, 951 |
| over 10, with prefetching | 31, 32, 38 | 1,132, 1,156, 1,190 | 921, 924, 970 |
| the same with `named`, so that everyone has a name of their own | 37, 41, 35 | **3,681, 4,251, 3,182** | **2,791, 3,244, 2,453** |

**So a stampede in which everyone has a different name costs its two regions three times as much to execute.** That is far over 5%.

## Wrong guesses

- **I expected a sweep to take 8 ns an entity, and it took 46.** I blamed the processor's prefetching, but our own gained nothing that a server's profile showed.
- **I thought that nothing stores a packed header,** and added a bit to all. Logs do, and nearly every stored world then failed to start. The bits now follow only a header that has an index.
- **I expected the proofs to be the slow part of a search.** On 256 regions they are a hundredth of it. The rest is loading one region, at about 2 MB/s. The likely cause is that a download begins at 1 MB/s (`DOWNLOADS` in the transport).
- **The audit cannot tell which refusals a region must list,** since acknowledgements are in no event. Totals of refusals would have needed new state in checkpoints, and would not say which release was refused. So a rare event, `Unacknowledged`, gives the number.

## Promises that changed

`docs/gateway.md` said of every density that "`fire` counts the fires in each cell and `counts` all else", and that regions outside the mirror "are counted from their last checkpoints, up to a minute old".
Over more than 64 regions, a square that several cells cut is now shared among them by area. Cells that are multiples of the squares stay exact, as the map's are, and totals are exact among squares of one tick.
In a pause, regions are still played on to its tick, which downloads the whole world as before. The squares are shown meanwhile. Showing only those, up to 120 ticks old, would be far cheaper, but would weaken that promise.

## Tests

New: `indexes.rs` in the tests of the client, the audit and the server, unit tests of the trie, the squares and the key, and nine planted bugs, which fit the source and have not been tried.
The lab's liar `mislead` now also hides entities (`lab/drill/src/lies/hide.rs`). The simulator's roamer checks counts and searches against its snapshots.

No test was deleted or loosened. These changed:

| test | change |
| --- | --- |
| every seed of the simulator | Half of all attributes are now text, so that entities have names, and the roamer asks more. No draw was added, but any seed may go another way. |
| the client's fake group and server | They keep and serve indexes. |
| `lab/readers/whole/reads.py` | A density whose regions have one tick must now be exact, and not within 2%. |

What has been run, mostly without optimisation:

| code | passed |
| --- | --- |
| final | clippy, the tests named `indexes`, `packed` or `runs` of the client, the audit and the server, and a world of 81 regions with densities and a name through a gateway, and `baton send` by name |
| before the last rebase | `protocol`'s 190 tests, and the stored worlds of formats 8 and 9. Of format 10's, `expelled` timed out in `baton send` with three such suites on four cores. It passed when run by itself, and the cause was not traced |
| before the mending of packed headers | all 537 of the client's `session`, and the new unit tests of `protocol` and `client` |
| with counts every 40 ticks | the audit's `alone`, 166 of `region`'s 234 before they were stopped, the new unit tests of `region` and `gateway`, and 95 seeds: 7100 to 7159, 20 of crews and 15 with amendments. Those checked 111 counts and narrowed 371 searches, and `mislead` told 5,134 lies of all kinds |

**Not run:** the rest of `region`, `audit`, `server` and `gateway`; all of `group`, `baton`, the drill, the simulator's tests, the fuzzers, Python and the map. Tests that compare whole lists of events or of breaches may meet the new ones.
No test has a density in a pause or with a halted group, or an excerpt under a changed roster.

## What is left

1. **Watching one class.** A name's trie cannot narrow it: 2,000 aircraft are in 86% of 1,024 regions. Its events under a root of their own would add 32 B to nearly every header, and a cold start would still replay a minute of every region's headers.
   I would instead give the index a third hash, over *pages*: one for each kind and agency, holding the labelled entities, aircraft and fires, whole, with their open releases and verdicts. A class of over a few hundred in one region would say only "too many", which bounds the hashing.
   An excerpt of a page is then a snapshot, and needs no checkpoint or replay. Asking each chain five times a second takes about 300 B for each region whose page is unchanged, or 1.5 MB/s, *est.*
   The gateway needs a `Source` that turns pages into ticks, and such a watch could not show every tick.
2. **A name in 200 ms.** The hit's region is loaded whole, and the command line replays its blocks without runs. The same pages would prove the hit itself in the same round trip.
3. **A server's CPU.** Time it in turn with the code before. An array with each slot's square, and the tick at which it leaves that, would spare the sweep about three records in four, *est.*
   A named crowd could be spared by not indexing a region in which many names come and go, which would then be read whole.
4. Without `max_age_s`, the mirror's regions stay `live` beside older squares, so one who has crossed between those may count twice or not at all.
   `search`, `type` and `tag`, names in GeoJSON or at a past tick or with shapes, more than 16 names, and all reads before tick 1 still read every region. So do names with no plain letter in common use, which share one key: Ethiopic, for one.
5. A density always reads the whole world's counts. In a world's first 120 ticks, and as long after all of a group restart, there may be none. One with cells under 64 m still downloads its regions.
6. The audit does not check that a header of format 11 has an index, nor that `Unacknowledged` names enough. An excerpt is not compared with other headers of its height, so a fork is not noticed through it.
