# The log

**The problem.** Each of a tick's three flushes (now two: `cores.md`) must be on disk before its votes leave. A first probe gave 0.3 ms for `fdatasync` on a
prefilled file, and 1.7 ms (p99 4 ms) with 40 processes on one disk.

**A library, or our own?** raft-engine and fjall group their writes, which our flush has done already, and neither runs on the simulator's disk
without threads. Neither tells a torn tail from damage, and that decides whether a server may vote. So the log is ours, some 200 lines. Neither
library was measured.

**Through the page cache, or around it?** `baton run scenarios/evacuation.toml`, 15 to 30 s, on a quiet 32-core machine:

| | commit | disk MB/s as counted | worst tick lag, ms | leader changes |
| --- | --- | --- | --- | --- |
| cached; segments prefilled 256 KB at a time | d4a333e | 822, 821, 821 | 27, 39, 32 | 0, 0, 0 |
| `O_DIRECT`, with the last 2 MB kept in memory | 69e08eb | 190, 193, 190 | 72, 53, 38 | 0, 0, 0 |
| the same, with the quicker fail-over | 40170a2 | 203, 203, 204 | 40, 69, 70 | 0, 11, 6 |
| **cached; prefilled a page at a time** | dddcd40 | 186, 186, 186 | 34, 32, 50 | 0, 0, 0 |

The first row looked like terrible write amplification. The kernel caches a file in lumps as large as the writes that made it, and counts a
whole lump for each flush. `O_DIRECT` cured the figure, and we kept it for half an hour.

Then honest leaders began to be deposed on a quiet machine, and the obvious suspect was the new, shorter timeout. Logging every turn over 25 ms showed
otherwise: whole patches stalled for 20 to 35 ms at a time, with no slow sync. Slow watchers and checkpoint readers were being served from a disk that
had no cache, on the thread that votes. With the cache back the stalls went, and the timeout stayed.

**Left.** Half of the 186 MB/s is prefilling, which stops once segments are recycled, after about three minutes. History is still read on the
main thread, so a server whose page cache is too small for it will stall in the same way.
