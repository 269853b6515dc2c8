# Recordings in parts

## The problem

A recording was one file, with no index and no checkpoint after the first. One thread wrote it, and one read it.
A stress test put a full-size week at 87 TB, its recorder at 2.5 cores on one thread, and its audit at over 20 days.
To see one tick, all before it had to be replayed. A recorder that fell too far behind ended its recording for good.

## What was chosen

**Parts, chunks and windows.** A part is one crew's blocks and checkpoints for an hour. Each second's blocks are one compressed chunk,
filed under a window of 64 ticks. A reader takes one window of all parts at a time.

I first meant to merge chunks in the order in which they were written. But a region that halts for an hour is written an hour late,
and a reader would have had to hold all the others' blocks meanwhile. Filing by tick bounds that, and also puts in order the blocks that two recordings give for one region.

**No merge command.** Part names end in a random number, and the reader chooses a part for each tick of each region. So `--with` and `cp` both join
recordings. A merge would copy terabytes, and let another agency's bad part spoil one's own recording.

**The index is not trusted.** It only says where to look. An entry that is not where the index says is left out, so the reader that
vouches for old rosters and the one that replays see the same chain. A mark of a gap is not signed, and so excuses nothing: the audit exits with 3.

**A file of format 8 is one part,** indexed by reading it through, which takes seconds for each gigabyte. Its index is not saved, since its folder may be read-only.

**Compression knows nothing of the types.** Rows of one length, such as events or entities, are stored a column of bytes at a time under Zstandard.
The reader only puts bytes back in order, so no new event changes the format, and it shares nothing with the packing on links.
`crates/audit/tests/stored` pins it. Certificates get no treatment of their own: a crew's are adjacent, and Zstandard finds the repeats.

| MB, from real runs of `field.toml` | as format 8 stores it | Zstandard, by crew and second | by columns too |
| --- | --- | --- | --- |
| 40 s of blocks, a chain for each region | 324 | 159 | 119 |
| 40 s of blocks, a chain for each crew | 355 | 163 | 127 |
| 183 checkpoints | 146 | 75 | 55 |

Zstandard alone would have missed the aim of half, once checkpoints were added: 61%, against 47%. That is the blocks of the second row and 1 MB/s of checkpoints,
over those blocks as they were. The machine was overloaded, so blocks were fewer and longer than they should be. Higher levels of Zstandard were not tried.

**Checkpoints come from the servers,** with their proofs, so a reader can begin from one without trusting the recorder. One is fetched once the blocks since the
last outweigh it, and at least each minute. They cost about 1 MB/s of disk and of link. The recorder cannot make them itself,
since a checkpoint holds what events do not show.

**The audit still goes through time in order,** with the regions side by side and the next window unpacked and verified meanwhile. Auditing each minute by itself
would use any number of cores, but needs a world in memory for each, and cannot see a command that is applied again later. I did not build that.

- It hashed each entity at each event, to compare checkpoints that come late. That was 13% of its profile. In a recording a checkpoint comes in time, so it is now
  compared entity by entity. That is also stricter, as it must be now that readers begin from checkpoints.
- It kept two bits for each command in hash tables, which I put at 55 GB for a full-size day. They are now compressed bitmaps.
- It kept everything that was ahead of the slowest region, even if that had ended.

**One recorder has one client thread.** More threads in one process would need the same shares as more processes, which also spread the link and the disk.

## Measured

[The page on performance](../docs/performance.md#recordings) has the figures from a quiet machine, at `8f1dcfa9`. The aim was an audit at 60 times real time on 16 cores, and it
**ran at 58**. Of its CPU, an eighth is the kernel's, and the rest of the profile is flat. The recording was meant to be an hour, and time ran out at 44 minutes.
Signatures are about a twentieth of it.

On a busy machine, with one recording of format 8 (100 s of `field.toml`), in turn. The new program was a development build:

| audit | seconds | CPU seconds | GB |
| --- | --- | --- | --- |
| `269953dc` | 11.3, 10.9, 12.0 | 20.9, 22.7, 21.2 | 1.8 |
| `8f1dcfa9` | 9.3, 7.1, 6.1 | 21.4, 19.1, 18.3 | 1.0 |

So the gain is in using the cores, and hardly in the work. Beside real servers, the released recorder took 13 s of CPU and 110 MB for 100 s of that world. The new one took 24 s,
15 of them on the client's thread, and 300 MB, again as a development build. That run also found [A400](bugs/A400-checkpoints-held-up-the-start.md).
No recorder has run beside a world of four times the size, or of the full size.

## A promise reworded

Promise 55 was: "A recording has no gaps, can be read after a crash, and goes on when the same command is run again." It held because a recorder that
had lost ticks gave up, and so lost the rest of the exercise too. It now allows a marked gap where the servers have dropped the ticks.

A second reader found that this goes no further than going on after a gap needs. Ticks that the servers keep must still be recorded, any other gap must be marked, and the rest is word for word.

## Tests that changed

| before | now |
| --- | --- |
| `alone/recordings.rs`: cuts, flipped bytes, zeros, power cuts and formats, in the one file | the same faults in parts, under the same names but for three that are joined in the test of power cuts. `alone/format8.rs` keeps them for the old file |
| `a_passive_recording_can_be_cut_at_any_byte` | `a_passive_recording_that_is_cut_anywhere_gives_its_whole_chunks_and_says_so`, which also checks the ticks |
| `an_older_recording_keeps_its_entries_and_names_our_format_once_a_recorder_goes_on` | `a_recorder_goes_on_in_parts_after_a_power_cut_and_leaves_the_file_as_it_is` |
| a timeline said `TooLate` after a spoilt block, and `TooEarly` when asked to go back | it says `Spoilt`, and goes back |
| `a_forged_checkpoint_cannot_hide_behind_a_false_genesis` | `..._behind_a_false_state`. That decoy is no longer read, so there is a second that is |
| a decoy block before the genesis was passed over | states are read first, so it begins the chain, and nothing is vouched for. One after the chain is passed over |
| a recorder that had lost ticks failed with "this one ends here" | it exits with 3, and another test fills its gap |
| the witness damaged `entries.bin`, and let the disk fill at its end | it damages the largest part. The disk fills within an index after a kill, or within a new part after a stop |

Each planted bug of the old reader was carried over. Those whose tests are in the audit's crate were planted again, and caught.
By hand, a recorder was killed, or given an I/O error, at each of its first writes and syncs with `strace`: after all 42 runs the audit passed, and had lost no tick.
GeoPandas 1.2 and GDAL 3.13 opened an export of 2 million entities, and one of events. The tests use neither on Parquet.

### A second reader's verdicts

| test | verdict |
| --- | --- |
| Faults in parts | As strict. The joined test of power cuts asserts the exact tick, where one of the three had only a least count. |
| Faults in the old file | **Weaker, and mended.** `format8.rs` had lost another world, another format, damage that is passed off as unsynced, and that a refusal to go on names the damage and leaves the file alone. |
| A cut at any byte | Stricter. |
| Going on with an older recording | Stricter: the file must not change, and the audit must pass. |
| `Spoilt`, and going back | Stricter: it names the region and the tick. `TooEarly` is still asserted before the first checkpoint, and ticks in any order are compared with a replay from genesis. |
| A false state | As strict for the old decoy, and it has one more. |
| A decoy block | As strict about what is vouched for. A recording that begins with the decoy now gives nothing, which its maker could bring about anyway. |
| Lost ticks | As strict, under the new promise. The second test checks the mark and the counts. |
| The witness's damage | **Narrower,** since it never hits the notes. `damage_to_a_passive_recording_never_passes_for_a_cut` changed each byte of each part, and now also leaves out each of the first half. |
| The witness's full disk | The same verdicts, in two places for one. As before, nothing demands that the limit is met. |

That reader also found [A450](bugs/A450-a-fork-between-two-recordings.md).
