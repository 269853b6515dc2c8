# Page faults, and what else a tick can spare

**The problem.** At full size a server spends 6 ms of user CPU on a calm tick, and the machines are saturated. A crossing costs a crowd's destination about 3 µs, against a roofline of 0.3.
The aim was 35% less for all but the network's part.

**Where it stands. That aim is missed.** A calm server took about 5% less, and one that carries a crowd about 12% less. Most of both came from the allocator's settings, and [most of that was given up again](#the-bound-on-memory) for the bound on memory.

## How it was measured

`field.toml` was cut to 63 regions on 12 servers, which shared five cores of a busy Xeon, with their disks in memory. The crowd adds 100,000 crossings a second on one border between two groups.
The builds had no link-time optimisation. Each run gave each server one of the variants, the next run rotated them, and the figure is the voting thread's CPU time over 8 s. All audits passed.
One server differs from the next by about 5%, so a mean of 24 is good to about 1%, and one of 8 to about 2%. Mixed runs say nothing of handoff times.

## The profile

These are shares of all of a calm server's samples, at `e6b442c8`.

| | % |
| --- | --- |
| sockets, TLS, and packing for links | 27 |
| executing regions: turns 5, commands 2, crossings 4, the rest 4 | 15 |
| signatures: commands 5, neighbours 4, votes 4, signing 1 | 14 |
| unpacking frames | 6.5 |
| committing regions and mempools | 6 |
| packing inputs and events, and the log's records | 6 |
| the threads for the disk | 4 |
| the allocator, within all of those | 6.5 |

No caller of the allocator has more than 0.6%, and most have 0.1. So no arena or reused buffer can win much by itself.

## The allocator

Freed blocks of 256 KiB or more [went back to the system at once](remaining-costs.md#what-was-kept). That was judged on calm servers. But every buffer of a crowd's tick is that long, so its servers took **1,100 page faults a tick.**

| for each server and tick | calm: µs, faults, MB (24 each) | destination, µs (4 each) | source, µs (4 each) | faults, mean of all 12 with the crowd |
| --- | --- | --- | --- | --- |
| before | 5,873, 13, 62 | 22,200 | 16,400 | 745 |
| freed memory is kept for a second | 5,912, 10, 67 | 21,600 | 14,600 | 133 |
| **that, with huge pages** | **5,639, 1, 79** | **19,800** | **14,300** | **17** |

**Two trials that measured nothing.** Huge pages first seemed to change neither time nor memory. The lab's own allocator had switched them off for its process, and the servers inherited that.
Then a longer delay seemed to add faults. The variable was given as 32768, which means KiB in a build and bytes in the environment.

## The bound on memory

We estimated that forty servers would take 3.1 GB with both settings, against the evacuation's bound of 2.5. These are whole audited runs of `evacuation.toml`, one each, on 12 cores of a busy machine, with no link-time optimisation.

| | MB | cores |
| --- | --- | --- |
| freed memory is kept for a second, with huge pages | 3,993 | 4.48 |
| the same with no huge pages | 3,292 | 4.83 |
| neither | 3,092 | 4.80 |
| **no huge pages, and long buffers are kept only in a crowd** | **2,975** | **4.63** |

The last two behave alike in this calm world, so they show the noise. A gateway also took 810 MB in a test that allows 700, though not in every run. It passed four times of four afterwards.

So huge pages are off again, and `MIMALLOC_ALLOW_THP=1` turns them on. They were in "Let the allocator use huge pages". Keeping freed memory gained a calm server nothing, so a server now does that only for two seconds after a block with 512 crossings (`console/src/crowd.rs`).
That should keep the second row of the table above, which is 11% for a crowd's source and 3% for its destination. It was not measured again.

**The bound is [still missed](bugs/L1932-the-evacuation-takes-too-much-memory.md),** as it was without either setting.

Four servers with 200,000 entities played for 10 s, in good health, under `ulimit -v 500000` and under `ulimit -d 300000`. No limit of a control group was tried.

## The code

| change | gain by itself |
| --- | --- |
| A search asks each region about all its ids at once, and prefetches | Not measured. Searches were up to 5% of a server at full size, and are next to nothing in this world |
| A list of commands is not copied as it comes | `Crews::on_commands`: 1.4% of a calm server to 0.9 |
| A review keeps no trees of hashes, and skips empty inboxes | 0.9% to 0.6 |
| A commit leaves quiet borders alone, and looks for askers only if there are any | 1.9% to 1.2 |
| Open crossings are prefetched | Not measured by itself |
| A motion is encoded in one write | 17 ns to 12 in a loop. Its share of a crowd's profile *rose* from 1.1% to 2.1, probably because its wide load now waits for earlier writes |
| A square root begins from the processor's | 26 to 38 ns, and now 20, in a loop |
| **Those seven together** | **calm: 6,123 µs to 6,031 (24 each). With the crowd: 13,809 to 13,617 (12 each).** Both are near the noise |
| Merkle trees are one list, notices and outlines are hashed without being made, and a frame's queue is reused | `mi_wmalloc_small`: 4.6% to 3.2, of which some is the huge pages |
| A message's length is found without walking its batches | That was at least 0.6% of all samples with the crowd. Not measured after |
| The index keeps half of each id's hash, so a table grows without reading records. It costs about 6 bytes an entity | A destination's p99 tick in `ticks stampede`: 5.3 to 5.6 ms, and then 5.1 to 5.3. Its mean did not move |
| An arrival is copied once, and not boxed for its event | The same: 4.8 to 4.9 ms. Its mean went from 1,375 to 1,447 ns a crossing, to 1,167 to 1,399 |

Shares are from one profile before and one after. The later one also had the regions' proven indexes, so its total cannot be compared.
The last two rows are three runs of each program side by side, in the profile `dev`, and all ended at the same hashes.

**Tests that changed.** Three calls of `on_commands` now pass the list by value, and the harness's `locate` asks about a list of one. The index's test demands distinct pairs of a table and a check, where it demanded distinct hashes.
The planted bug "a header does not cover a block's rejoins" edits the new line that hashes them.

## What stands in the way

- **The cost is spread over hundreds of functions.** This is the fourth pass, after [these](remaining-costs.md) [three](cold-code.md) [others](group-cost.md), and each has found about 2% in the code.
- **A [guided build](cold-code.md#what-won-a-profile-guided-build)** gave 11 to 15%, and is the largest saving that is known. It was not measured again.
- **Signatures** are at the library's speed, so only fewer would help. A follower could take a neighbour's seals on the word of their links, and check them only if it must pass them on. That would save up to 3%, and changes a proof.
- **Holding** costs a source 3% of its samples, where executing takes 41. It cannot be free while blocks must have their `Waiting` events, as [found before](cheap-crossings.md#holding-is-not-free).
- **A destination** costs twice what a source does. A quarter of that is packing: it unpacks each entity, packs it for the lock, and packs it again for the event.
  If a long batch were packed by itself, the log could take it as it came, for about 7%.
- **Half of the bytes to the disks** in a short run are the zeros that fill new segments. Those end when the history has reached its budget, after about an hour, and segments are reused.
