# The allocator: mimalloc

**The question.** Every vote, block and event is allocated, so the allocator is a share of the cores
that a world takes. Is another one worth a dependency?

**The measurement.** `baton init w --grid 5x4 --population 200000`, then `baton up w`: four servers
with 20 regions each, the ratios of the test-scale world, with no commands. CPU is that of all four over
30 s, after 5 s of warm-up; memory is their resident total at the end. Three worlds of each kind ran at
the same time, at commit 7626465, on a busy machine (load average 45 on 32 cores).

| allocator | CPU seconds | resident MB |
| --- | --- | --- |
| glibc | 13.5, 13.8, 14.0 | 175, 175, 175 |
| mimalloc | 11.1, 11.1, 11.3 | 222, 222, 227 |
| mimalloc, with `MIMALLOC_ALLOW_THP=0` | 11.9, 12.1, 12.2 | 182, 186, 179 |

An earlier round of the first two agreed: 14.7 to 16.1 s against 12.1 to 13.4 s.

**The choice.** mimalloc as it comes: 19% less CPU for 12 MB more a server. It was expected to win on
both, and does not: its huge pages cost nearly all of that memory, and buy a third of the saving. Cores
matter more here, and an operator who is short of memory can set the variable.

## Again, on twelve machines

Memory now has a bound of 2.5 GB, and the evacuation took 2.7. These are runs of `field.toml` for 20 s on twelve real machines, at `0a19154`
(the first three rows) and `9030218` (the last two).

| | cores | memory, GB |
| --- | --- | --- |
| mimalloc, thin LTO | 4.7 | 2.77 |
| mimalloc, fat LTO and one codegen unit | 4.4, 4.5, 4.7 | 2.77, 2.78, 2.74 |
| the same, with no huge pages | 4.6 | 2.28 |
| **the same** | 4.6, 4.6 | 2.33, 2.32 |
| jemalloc, fat LTO | 4.6, 4.5 | 2.63, 2.63 |

Huge pages were then turned off, and [tried again later](page-faults.md), since what they save is lost in the noise here. Fat LTO is on, though its gain too is near the noise: an earlier pair of runs gave 4 and 11%.
Over all that day's runs of `field.toml`, thin builds took 4.7 to 5.5 cores and fat ones 4.4 to 4.9. The price is `make build`, which went from 85 s to 377.

**A wrong guess.** 7% of the profile is in mimalloc's fast path, which reads a cold free list. jemalloc keeps its free blocks in an array,
so we expected it to win most of that back. It won nothing. The cache miss probably only moves to the first use of the block.
