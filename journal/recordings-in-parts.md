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

[The page on performance](figures-of-older-code.md#recordings) has the figures from a quiet machine, at `8f1dcfa9`. The aim was an audit at 60 times real time on 16 cores, and it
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

## The finer rules at format 10

It is a folder of compressed **parts**, each with its own index. A part holds up to an hour of one crew's regions, as in `crew-003.0000072000.5e1f09ab.part`,
where the long number is a tick near its beginning. The parts called `notes` hold amendments, schedules and evidence: always keep those.
The other parts have copies of the amendments and schedules that their blocks need. Those of format 9 have none. If their notes are missing, or those of a later run, those ticks get no wall times, and an audit that lacks an amendment exits with 3.
A finished part never changes, so it can be copied or moved to an archive while the recorder runs.
The folder may be moved while the recorder is stopped. A copy counts as another recording, also at the same path on another machine. Leave `recorder.place`, by which the recorder knows how far it had got. If the newest part of a crew is missing when it starts, it records those ticks again, as far as the servers have them. If most have dropped the tick where it stopped, it waits up to 10 s for a checkpoint from any one. Failing that it records the ticks after its last without one, and warns: until the next checkpoint, read them `--with` the archive.

The recorder syncs once a second. After a crash, and while it is still running, the recording can be read up to
the cut, and each command says that it is cut short (`"cut_short": true`). A power cut may garble what had not been synced, and `unread_bytes` says how much that is.
Damage to anything that was synced, or the loss of its end, is an error that names the part. Move that part away, and the rest can be read, with a gap.
To go on with a recording, after a stop or a crash, run the same command again.
At its `--until` a recorder tells the servers that the recording is over, and waits up to `--timeout` for them to hear it. It also waits for the checkpoints that it still lacks.

A recording of format 8 is one file, `entries.bin`. Every command reads it, but must first go through all of it. A recorder leaves it as it is, and goes on in parts beside it.

The recorder does not see commands being sent, only their certified answers. So the audit of such a *passive*
recording checks everything about entities, handoffs and chains of blocks. But it cannot check that each command which took
effect was really sent, or that each command which was acknowledged is in the history. A recording made by `baton-lab run --record` covers those too.

A passive recording also names each command only by its id. If an id takes effect twice, or out of order, either the servers replayed a
command, or the agency signed different commands under one id, which honest servers apply. The audit cannot tell which. So it lists
the agency under `reused ids`, and reports a violation only if it happened to one entity or region within one tick, which no honest server allows.
If your agency is listed, and you know that its clients never reuse an id, then its commands have been replayed.

`audit`, `custody`, `export` and `branch` all take `--with`, as often as you like. They read from the other folders whichever regions and ticks the first one lacks,
and check that those continue its chains. To join recordings for good, copy their `.part` files into one folder. Each recorder needs a folder of its own.
Where recordings overlap, one is replayed, and `audit` compares the others' headers with it. A certified rival is a fork, and `custody`, `export` and `branch` refuse the ticks from there on. If that region's seats have changed since, retired keys may have forged it, and `audit` exits with 3.

A recorder waits for a region that is down. It can itself be down for as long as [any server of each group keeps history](../docs/operating.md#a-recorder-that-is-behind).
If they have dropped ticks that it lacks, it marks a **gap**, goes on from their oldest checkpoint, and exits with 3 when it is stopped, as does each later run while the folder has a gap. Any agency's recording can fill the gap.

| | with a gap | without some regions |
| --- | --- | --- |
| `audit` | checks both sides, lists the gap, and exits with 3 | checks the others, names those, and exits with 3 |
| `custody` | shows both sides, lists the gap, and exits with 3 | refuses |
| `export` | leaves those ticks out, and lists the gap | exports the `--regions` whose neighbours it has too |
| `branch` | works at any tick outside it, and lists the gap | refuses |

### A recording from someone else

Whoever hands over a recording can begin it late, end it early, and leave out evidence. So each command says which ticks it has checked, and says nothing of the others.
A block that is altered, or left out in between, is an error, unless you ask only for ticks before it, or after a later checkpoint. So is a severed border whose reason is not in the recording.

They can also leave out the last changes of the clock, which moves wall times. A recorder therefore keeps the council's newest entry once a minute and when it stops, and that proves the times before it.
`export` and a replay say after which tick the times are not proven. In JSON that is `times_proven_until`, or the audit's `clock.proven_until`. It is normally within a sixth of `outage_s` of the end, and in format 9 at the last change.

They may also have the keys of servers that have been [replaced](amendments.md#old-keys), so your folder must [know every amendment](../docs/limits.md#retired-keys).
If a region's blocks end in a roster that has been changed since, `custody`, `export` and `branch` stop one block earlier. If it has been changed twice, nothing vouches for them:
`export` and `branch` refuse, and `audit` and `custody` exit with 3.

None of that applies to your own recording. A recorder signs what it writes with its agency's key, and a signature is believed if that key is in the folder of `--world` and has not been changed since.
Recordings of format 8 have no signatures, so read an old one of your own with `--its-own-world`.

It checks every block in the recording, and says up to which tick every region is recorded. With `--json`, each proof includes its whole certified block.
A loan that changed in a gap is shown with no proof. For an entity that was retired in one, `gone_by` is the first tick after the gap.
