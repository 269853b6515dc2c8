# A twentieth of a server, from cache misses

**The problem.** At full size the servers take 126 to 135 cores, against an aim of 85 and a [roofline](remaining-costs.md#the-distance-to-the-roofline) of about 45. Groups there are late because their threads queue for cores.
We looked for whole pieces of work that are done twice or need not be done.

**Where it stands. There were few, and the aim is far off.** The changes below take **5.3% off a server's CPU** (7,210 µs a tick to 6,829, standard error 0.7%), for about 1 MB more memory. The last of them came later, and adds about 0.3%.

## How it was measured

The world is `lab/rehearsal/calm.toml` cut to 120 regions and 24 servers, each with its full-size load. The servers shared four cores of a busy Xeon with AVX-512 IFMA, and were built with no LTO.
Half of each group ran each variant, and four runs of 12 s rotated them. All passed their audits, so old and new code agreed on their blocks. Whole runs took 5.0 to 7.3 ms a tick as the machine's load changed, so only variants within a run compare.

`perf` sampled the same runs, with stacks. One change's gain is too small for the total to show, so it is given as the samples in its functions, in percent of all the old variant's 107,000.
**A build with fat LTO and a profile may gain less,** which was not measured. One with thin LTO had the same costs to begin with.

## The profile

These are shares of all threads, with the kernel's time, before the changes.

| | % |
| --- | --- |
| executing regions | 19 |
| signatures: neighbours' certificates 5, commands 4, votes 3, signing 0.6 | 13 |
| polling, reading, TLS and writing | 13 |
| packing events and inputs, and the log | 8 |
| committing regions and mempools | 6 |
| unpacking servers' frames | 5.5 |
| packing and queuing for servers | 3 |
| the threads for checkpoints and syncs | 4 |
| the allocator, within all of those | 7 |

**Little is done twice.** A slice's second copy is unpacked, but its certificate is not checked. A vote beyond the quorum is not checked, unless it comes before its height. No block was executed twice often enough to show.

**Nothing showed that grows with the world.** A cut of 200 servers and 1,024 regions at 4 ticks a second had the same profile, but for a larger share of sockets. That run overloaded its cores and did not finish, so it gave only shares.
By reading, all servers, regions or links are walked only when the members change or somebody is convicted. A crew in the middle of the map has about twice the neighbours of these, and so twice their certificates and slices.

## What was kept

| change | its functions, before and after |
| --- | --- |
| A move's event is written in its place. Copying it there read bytes that had just been written, which waits for every earlier write's cache miss | turning: **2.83 to 2.12** |
| A move is read without making an `Event`, and a block's events are prefetched for packing | packing events: 3.75 to 3.27. Finding notices: 0.90 to 0.48 |
| The timing wheel has two levels, and the undo log is prefetched | finding who is due: 2.80 to 2.31 |
| Departures enter their table 32 at a time | 0.50 to 0.26 |
| A lock's inputs are prefetched for all regions at once | packing them: 1.70 to 1.07, for about 0.2 of prefetching |
| A lock's polka is shared, and not copied twice | 0.46 to 0.20 |
| A crew slice's length comes from its headers' and batches' | 0.83 to 0.45 |
| The log's index looks at its last two blocks first | 0.59 to 0.28 |
| A slice's second copy is dropped before a commit is made for each stretch | 0.75 to 0.51 |
| A list that lasts longer than all committed ones is not looked for among them | 0.83 to 0.62 |
| Shares and unpackers are in hash tables | 1.59 to 1.33 |
| A position is found by an unsigned division, and the sweep prefetches as it goes. The signed one was compiled to a branch on the direction | the sweep: 1.06 to 0.71, in eight runs on starved cores |

**A mistake that a new test caught.** The first wheel opened no sector at its start. So an entity that was due a whole revolution later could be filed in the past, and would never have woken.
All the other tests that we ran passed, and so did the audits of mixed servers. The test now tries ticks on both sides of each revolution, with blocks undone around them.

## What lost

| trial | result |
| --- | --- |
| huge pages (`MIMALLOC_ALLOW_THP=1`) | **2.7 and 2.3% less CPU,** each ±1, for 6.5 MB more of 67. They stay off, since [the bound on memory](bugs/L1932-the-evacuation-takes-too-much-memory.md) is missed already |
| the same addresses in every process, so that they would share the branch predictor's entries | +0.2%, ±1 |
| mimalloc's `page_max_candidates=0`, and `page_full_retain=32` | the allocator's 6.8 became 7.4 and 6.9 |
| prefetching a block's inputs before its commit | 6.25 to 6.25 |
| the same before it is freed | 0.12 less, for 0.10 of prefetching |
| one count of crossings for each region, and not each border | 0.84 to 1.00 |
| no branch on the direction in `next_turn` | worse, since its `map` was not inlined |
| room for a whole checkpoint before it is encoded | nothing |

## What stands in the way

- **The allocator's top line is one load.** 88% of the samples in `mi_wmalloc_small`, which is over 4% of a server, wait for the link in a free block that has left the cache. No caller has more than 0.5%.
  To prefetch the next block [saves 1.5 to 3%](cold-code.md#what-lost), and takes `unsafe` or a fork of the library.
- **Signatures are at the library's speed.** These ways round it were not built, and their gains are estimates.
  - *Believe f+1 of a neighbour's seats, and check no certificate:* 4 to 7%. But two colluders of four could then send in batches that no honest seat has executed, and leave no proof.
  - *A follower checks all of a tick's certificates as one batch when the outline comes:* 2%, on the vote's path.
  - *Keep keys decompressed in a batch:* 1 to 2%. `ed25519-zebra` takes only their bytes. `ed25519-dalek` takes points, but not by the rules of ZIP-215, so it could only be a first try, with a second library behind it.
- **Each slice is packed and unpacked twice,** and the second time is about 2% here. The copies differ in their certificates and in their connections' memories, so neither can stand for the other.
- **The rest is hundreds of cache misses,** none above 1.2%. A server wakes eleven times a tick, mostly after another has used its core.
