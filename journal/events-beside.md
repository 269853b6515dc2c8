# Events beside the log

**The problem.** The evacuation wrote 53 MB/s against a bound of 50. Each byte of the log is written twice for a server's first three minutes, once to
prefill its segment ([`log.md`](log.md)). We parsed the logs of all 40 servers, and found 1,512 bytes for each block of each replica:

| the commit, nearly all of it events | the lock, with header and inputs | padding to whole pages | votes | certificates |
| --- | --- | --- | --- | --- |
| 629 | 390 | 253 | 131 | 109 |

That was on a loaded machine, with 2.6 flushes a tick where a quiet one has 2, so the padding is a little high.

## The options

**Shorter records.** Votes could be packed with the flush's certificates, and a header's checkpoint could point to an earlier one. By arithmetic that is a tenth
of the log at most, which leaves the total at 48 to 50 MB/s. Not built.

**No prefilling: `fallocate`** (2d7bbac, removed by cb31986). It is the simplest, and takes the disk to 29.5 MB/s. But then each sync must also record which blocks
have been written. With three or four servers to a disk we could not tell the difference, and with forty on one we could:

| | handoff, p50 and p99 in ms | disk, MB/s |
| --- | --- | --- |
| `field`, 30 s, on twelve real machines, one run each: prefilled | 89.7, 99.2 | 51.9 |
| allocated | 89.2, 104.1 | 29.6 |
| `evacuation`, 10 s, on one loaded machine, alternately: prefilled | 5.2, 22.5; 5.9, 25.7; 9.7, 110 | |
| allocated | 10.5, 56.9; 9.9, 67.8; 12.2, 119 | |

One writer alone synced 12 KB in a median of 535 µs when it was prefilled, 643 when it was allocated and 799 when it appended. That file system has no journal, and one
with a journal should do worse. `FALLOC_FL_WRITE_ZEROES` would be the right call, but these disks do not support it. Handoff time matters most, so this lost.

**Prefilling before the run,** with larger segments or in `init-disks`, would only move the writes out of the minute that is measured.

**Events in a file of their own** (`server/src/store/events.rs`). No vote waits for them, so they need neither prefilling nor a sync in each tick. This was chosen.
Over the scenario's whole 60 s the disk took **42.0 MB/s**, in one run on a loaded machine, and 41.5 in `field` on twelve real ones.
The CPU was the same with the events in the log and beside it ([measured within a run](cores.md#cold-caches)). 15,000 new seeds passed.

## What it costs

A crash now loses up to a second of events, though never a block. A start already executes every block since the newest checkpoint, so it writes their events
again, in their old places, and the CRC in each commit says which are lost. (It now writes all that it replays: [S14](bugs/S14-events-after-a-failed-sync.md).) What is hard is to be sure that a start *will* execute a block. It will not if:

- a checkpoint at or above the block is on the disk. So all events so far are written before any checkpoint, and a block that one already covers keeps its events in the log;
- the replica came by a mate's checkpoint that is not yet written. So its events stay in the log until it takes a checkpoint of its own.

Once segments are recycled this saves no bytes. Each sync for a prevote is then still some 12 KB shorter.

`server/tests/servers/lost_events.rs` starts a server on what a power loss could leave after each operation on its disk, and asks it for every block. The store's older tests
make up their blocks, which nothing can execute, so most of them run with the events in the log.

## Events that cannot be made again

At first we took the replay to be enough, and listed rot as a limit. A review showed that it was worse. The replay stops at a damaged flush, and another version may pack the same events
differently. Mending then did nothing and said nothing. The index still listed the blocks, so the backfill saw no gap, and compaction dropped them with their sound inputs and certificates.

Now a start checks every CRC, which reads no more than it did when the events were in the log, and any later read may find more (`store/lost_events.rs`). A block without events stays in the log,
through compaction too, and is a gap to the backfill. What a mate sends is logged with the inputs that we have. Events that the replay packs differently are logged as well. We did not leave those to the
backfill, since a group whose servers all stopped and changed version would have no mate to ask.
