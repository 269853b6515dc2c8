# What a server pays once its regions share a chain

**The problem.** The aim is half of the release's 7.4 cores in the evacuation, and 20 MB/s where it sent 33, with no more memory.
One vote for each crew removes most of the consensus. This entry is about the rest: execution, packing, signatures, the allocator and the kernel.

**Where it stands.** With shared chains and the changes below, the evacuation took **5.3 to 5.8 cores and 26.5 MB/s, so both aims are missed.**
Its p99 handoff was 8.4 to 8.9 ms, and so its transfer about 59. Those are eight audited runs of 11 s on a quiet 32-core AMD EPYC, with thin link-time optimisation.
They were the trials below, so three quarters of their servers ran some variant, and the allocator was preloaded.

## How it was measured

The machine has no counters of instructions, and whole runs differ by more than one change gains.

- **Regions alone:** `cargo run --release -p baton-region --example ticks town commands stampede`. One program for each step ran side by side on a busy machine.
  `town` has all 208 regions, so each finds the caches cold. Its figures are medians of four runs, whose ranges are about 10% wide. Every step ended at the same hash.
- **Whole servers:** `--baton` names a script that starts each of a crew's four servers with another variant. Four runs rotate them, and CPU time is added up for each variant.
  On a starved machine this shows nothing, since every server then takes what it is given.

## What was kept

| change | gain by itself |
| --- | --- |
| Free the notes of played lists as they expire, and not at the next checkpoint (`Ledger::prune`) | `town`: 49.0 µs a tick to 47.8. The notes were 2.2 MB of a server, and now live an eighth as long at most |
| Prefetch a target a link at a time: table, slot, page, record, dedup counters | 47.8 to 46.7 |
| Prefetch all of a tick's targets, and not only the first 64 (`Lookahead`) | nothing in `town`. 10,000 commands a tick: **15.1 ms to 6.6**, in one run |
| Prefetch the slots that arrivals will take | nothing in `town`. A stampede's destination: 2.9 ms to 2.6, which is within the noise |
| Prefetch leavers' places in the index | 46.9 to 45.2. A stampede's source: **6.6 ms to 4.7** |
| Begin each spoke of the wheel with a cache line | 45.2 to 45.2 in these runs, and 49.5 to 47.2 in three others |
| Write a packed number in one step, into 64 bits | packing a block's events: 5.3 µs to 4.3, or a ninth against the same runs' execution |
| Check a poll's commands' signatures as [one batch](#batches) | **2.6% of a server:** 7,093 µs a tick to 6,911, and lower in all four runs |
| Sign an agency's commands once for each crew | bytes from clients: 0.9 MB/s to 0.6 with three crews. With ten they are **2.0,** where [earlier runs](say-less.md#what-it-gave) had 3.7 |
| Keep waiting lists apart from those that blocks have held | 6 and 13% of the pool's time in two pairs of runs, or 0.3% of a server |
| Give freed blocks back to the system from 256 KiB on, and not from 1 MiB | after a minute, **3.4 and 3.7 MB less** on each server, in two runs. CPU was 0.3 and 2% higher, which is within their noise. It came after this entry's other figures |

A signature for each crew costs a client about 20 µs a tick for each crew that it commands. That is 4 ms for one that commands in all 200 crews of the whole exercise, which was not measured.

### Batches

A frame of commands is unpacked when it arrives, and then waits until the step begins. `Unchecked` has gathered its signatures, and checks them with `ed25519-zebra`'s batch verifier.
That only fills the verifier's cache. If the batch fails, each signature is checked singly, and the sender of a bad one is charged for the whole batch. The others pay what they always did.
The batch's random weights come from a hash of all its claims, so the core needs no randomness. The tests of ZIP-215 now hold the batch to the same answers.

A batch of 2 is dearer than single checks, one of 4 saves 8%, and one of 16 saves 27%. Half of what is left is decompressing points, and half of those are keys that we hold decompressed: the library takes only their bytes.

**The lab flatters this.** Its commanders sign for six or twelve agencies in one frame. Twelve separate clients share a batch only if their frames come in one poll, which a busy server sees and an idle one seldom does.

## What lost

| trial | result |
| --- | --- |
| Neighbours' certificates in the batch ("Let neighbours' certificates join the batch of signatures", then reverted) | 5% more time in signatures with three crews, and no change with ten on a starved machine. Not tried with ten on a quiet one |
| huge pages | 2.6% less CPU, for 8.3 MB more on each server |
| huge pages, with mimalloc's pages a quarter as large | 1.7% less, for 5.4 MB more |
| those smaller pages alone | nothing |
| snmalloc | 2.6% less, for 15 MB more |
| glibc's allocator | 7% more, and 3.9 MB more |
| a line in mimalloc that prefetches its next free block | 3.0% less, before chains were shared, and no more memory. It needs a fork of the library, or `unsafe` |
| prefetching the due records before the tick begins | nothing: the processor is already fetching as many lines as it can |
| a hash table for `Departures` | nothing that showed |
| a bit writer with no branch | nothing |

**A wrong reading.** One variant seemed 2% dearer because it was another file: ten servers shared its code in the cache, and thirty the other's.

**Letting only votes wake a server was not built.** A server sleeps about 12 times a tick. In traces two or three of those wakes were clients', and about half of these were for commands.
The rest were searches and subscriptions, on the same connections. They would wait up to 20 ms too, and the p99 command is 77 to 83 ms against a bound of 80. Neighbours' slices already wake nobody.

## What main had cost since the release

Side by side on three crews, `269953dc` took 5% more samples than `89dbdb8d`. No function accounts for more than 0.7%. The most were in B-trees, the population and the allocator.
Of memory it had no more heap. Its program is 6 MB longer, and 1 MB more of that was resident in each server.

The lab adds up resident sizes, so the program's 14 to 16 MB count forty times, though a machine holds them once. A server's live heap after a minute was 50 MB, before the notes were freed early:

| | MB |
| --- | --- |
| entities' records | 32.0 |
| their index, the ticks since which they are live, and the wheel | 5.8 |
| played lists: notes, the pool's table and the checkpoint's list | 4.0 |
| the log's index | 2.0 |
| departures, and dedup counters | 2.0 |

After a minute on three starved crews, the peak was 853 MB for the release, 855 for `269953dc`, and 835 with shared chains and these changes. The full evacuation took 2,320 MB over 11 s, and was not run for its whole minute.

## The distance to the roofline

A server-tick takes about 6,900 µs. With one voting step, and execution as it was, the least is 1,900 warm and 2,450 cold. So it is **nearly three times the roofline.**
These are shares of a profile of the whole evacuation on a busy machine.

| | share | what could go |
| --- | --- | --- |
| executing and committing regions | 18% | It is flat: fetching the due records is the largest line, at 6% of this |
| sockets, TLS and waking | 19% | one voting step |
| signatures | 12% | one voting step, for 1% |
| packing and unpacking for links | 11% | a third is slices, each of which comes twice |
| packing for the log, writing and syncing | 13% | siblings' batches need not be logged |
| the mempool | 5% | nearly every command is a list of its own |

Of the 26.5 MB/s, 11.0 pass between servers, 13.5 go to clients and 2.0 come from them. By arithmetic, and not by counting:

- Outlines are about 4 MB/s, since they name some 175 inputs a tick by 32 bytes each. Six-byte names for commands, and none for siblings' batches, would save about 2.5.
- Slices are most of the other 7. Each carries its region's header, stream heads and path, which are several times its batch, and each comes twice.
- Events are about 9 of the clients' 13.5. A turn takes 13 bytes, of which the place, the velocity and the wait are 10. A reader that lacks the entity cannot guess those, so better codes might save a tenth.
  That would need a second packing beside the stored one, and was not built.
