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
