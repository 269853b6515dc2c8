# A quarter of the bytes on disk

**The problem.** The evacuation wrote 184 MB/s, against a bound of 50. The log itself was 85: events 28, certificates 22, and inputs 21,
because a block was written with its lock and again with its commit. Prefilling each new segment doubled that for the first two or three
minutes, until segments are recycled, and checkpoints added 11.

**The options.** The figures are from recoding a captured log of `801818b`, and are for the log alone, with its padding.

| | MB/s | cores to encode | |
| --- | --- | --- | --- |
| as it was | 85 | | |
| LZ4 of each flush | 45 | 0.14 | reading one block means decompressing its whole flush, on the thread that votes |
| zstd of each flush | 37 | 0.22 | the same, and a stampede's megabytes are compressed before its votes can leave |
| inputs once | 73 | 0.04 | |
| and one multiproof for each flush | 51 | 0.06 | |
| **and blocks and events packed as on a link** | **23** | 0.21 | |
| and no events | 14 | 0.10 | a client that asks for an old block would make the server execute the region again from a checkpoint |

**The choice** is the packed log with its events (`eb764e3`), and checkpoints compressed with zstd a chunk at a time (`0e18d38`), which
happens on the disk's own thread. Prefilling stays: without it a sync takes about four times as long ([`log.md`](log.md)), and every tick waits for two.

Three things keep a block readable by itself, which the recoding did not have to care about:

- A commit points back to its lock only within one segment, and is written whole otherwise. So trimming and compaction still deal with one segment at a time.
- A flush's certificates are one multiproof in its trailer, with the vote that each is for. Reading one unpacks them all, so at most 64 share it.
  A table of the flush's distinct hashes was the first plan. It needs no hashing to read, but by our count keeps every node of every tree, some 7 MB/s.
- Nothing is packed against an earlier flush, although that would save most of each header.

**The result.** `baton-lab run scenarios/evacuation.toml --set duration_s=40`, alternately, on an idle 32-core machine. The later commit also proposes
on the polka and releases a tick ahead.

| | disk, MB/s | cores | memory, GB |
| --- | --- | --- | --- |
| `6e62f66` | 183.5, 183.8, 183.9 | 6.56, 5.69, 5.84 | 2.56, 2.55, 2.56 |
| `0e18d38` | 46.1, 46.2, 46.3 | 5.63, 5.69, 6.01 | 2.70, 2.71, 2.71 |

**Over the scenario's whole 60 s it is 53 MB/s, which misses the bound** (three runs at `f1893fe`). A shorter run has fewer segments prefilled in it, and
one of 12 s, which has next to none, shows 28. That is about what to expect once segments are recycled, but no run has been long enough to show it.

**A wrong guess** was that writing a quarter of the bytes would save cores. Packing takes about what the copying and checksums did.

**What it costs.** Reading a block back now takes four reads and not one. The first price for that (three times the unpacked bytes, and sixteen times
the trailer's, with 128 certificates to a trailer) was a guess, and failed two tests: a client could not read a replaced disk's history within one burst
of its share, and a mate's fetches came to 17 MB in a second that is meant to show 15. The price is now two and eight times, which is an estimate too.
