# A server's cost, once more

**The problem.** A server takes about three times its roofline, and a nearly empty one takes 40% as much as a full one. The aims were 3.8 cores and 20 MB/s in `field.toml`, 7.5 cores in `field-f2.toml`, and half the cost for an empty world.

**Where it stands. All of those are missed.** `field` takes 6.0 to 6.3 cores and 25.6 MB/s on 32 quiet cores (AMD EPYC), in three audited runs of 11 s. That is 7,400 to 7,900 µs for one tick of one server,
against a [roofline](remaining-costs.md#the-distance-to-the-roofline) of 2,450: **still three times as much.** The old program has no run on that machine, because the lab had made its disks in the new format.
Those runs had the batch of signatures that was later removed. `field-f2` and the whole of `evacuation-x4` were not run. Half of the latter, on 16 cores, had a p99 handoff of 33 ms in one run, so a transfer of about 83.

Old and new were compared in turn on 16 cores of a busy Xeon, with `field` cut to 8 s and the data in memory. All audits passed. The new build had both trials of signatures below, and also the previews for clients,
which cost about 3% of the CPU and are what shortened the handoff. The transfer is 50 ms more than the handoff.

| | cores | MB/s | p99 handoff, ms |
| --- | --- | --- | --- |
| `3ecdd37c` | 5.18, 5.20, 5.30 | 25.8, 26.1, 25.9 | 102, 105, 103 |
| new | 5.07, 5.18, 5.12 | 27.2, 27.3, 27.4 | 78, 76, 78 |

## The profile

These are shares of all a server's CPU at `3ecdd37c`, in `field` at half scale, on a busy Xeon. The empty world has a thousandth of the entities and commands, and no watchers.

| | full: 3.0 cores | empty: 1.2 cores |
| --- | --- | --- |
| executing regions | 19.6 | 4 |
| committing them, with the mempools | 7.0 | 5.8 |
| signatures: commands, neighbours, votes, signing | 5.0, 4.3, 3.3, 0.9 | 0, 0, 8.7, 2.5 |
| sockets, TLS and waking | 15 | 25 |
| unpacking frames; packing them | 6.9; 2.7 | 4.3; 2 |
| the log: events, locks, flushes | 3.5, 3.0, 1.6 | 2.4, 3.2, 4.0 |
| the threads for syncs and for jobs | 3.7 | 5.4 |
| the allocator, within all of those | 7.8 | 7.4 |

The whole evacuation is alike, but its neighbours' signatures take 5.8. All that an empty server does for each *region* adds up to under 30%. So making the group's block the only unit **cannot halve an empty world.** The rest is two votes a tick, with their signatures, syncs and wakes.

## What was kept

| change | gain by itself |
| --- | --- |
| A leader builds ahead on a block that takes a checkpoint | The p99 tick lag at half scale was 54.7 and 49.6 ms, and then 47.1 and 45.2. The p99 handoff went from 92.7 and 93.6 to 92.2 and 91.2, with a transfer of 50 more. Those runs had the other changes too |
| Siblings' certificates share one record in a flush, and a lock's header is stored apart from its inputs | The log's share of an empty server's profile went from 9.6% to 5.4 |
| A late reader is sent events as they are stored, and no inputs are unpacked for it | That work was 3.5% of an overloaded server. Not measured after |
| X25519 for handshakes. The library had chosen P-384 | The key exchange was 0.4% of an overloaded server. Not measured after |
| Turns are skipped when notices are gathered | Not measured. Gathering was 1% |

Two runs that gave half the servers each program, and then swapped them, put the first four together with the batch below at **-1.9% in `field`, and +0.4% in the empty world.** The latter disagrees with the profile, and we did not find out why.

**Checkpoints.** With 21 siblings, 1.75% of a group's blocks take one. The state is now frozen when such a block is pinned, and what has expired is freed only at its commit, so the block can still be undone.
Only a block that must already vouch for that checkpoint waits, which cannot happen with the default limits. No rule of execution changed. So siblings need not checkpoint together, which would put 21 captures in one tick.

## What lost

| trial | result |
| --- | --- |
| Our own batch equation, with keys that stay decompressed ("Check batches of signatures with keys that stay decompressed") | A fifth of a batch, or about 1.3% of a server |
| A single check on both halves of the key at once ("Check a single signature with half the doublings") | 44 µs against 54 cold, and 31 against 39 warm. 0.8% of a server |
| Huge pages | 0.9% less CPU, for 7 MB more a server |
| mimalloc keeps more full pages, and collects less | +0.1% |
| `opt-level = "s"` for `group`, `server` and `transport`, in one codegen unit each | 4% more than the default, in each of three runs. We had guessed that cold code would gain by being small |
| One codegen unit for each of the server's five crates | 3% less, in each of three runs. The profile `dist` has that already, and other builds would be slower |

The first two worked, and agreed with `ed25519-zebra` in every test. They were removed because `SECURITY.md` says that Baton has no signature code of its own, and 2% is no reason to [change that](signatures.md).

**Not built,** with our estimates:

- *Storing events as they came, and packing them only for readers:* 1.5% at most, less the cost of writing three times the bytes, and the history would be far shorter.
- *One log entry for a whole lock:* under 1% more. A region must still be read by itself.
- *No hashes for siblings' batches in an outline:* 2 MB/s. An outline could then no longer be checked against its headers when it arrives.
- *One list of commands for each agency, group and tick:* up to 8%, since nearly all of a command's cost is its list's. It is the largest saving that is left.

## Where to cut the voting thread

The three callers of `Region::stage` take a fifth of a calm server, and 28% of an overloaded one. Packing the events and the lock's inputs, and gathering notices, take 5% more. They need only what that call takes and returns, so they should move with it while the data is warm.
The commit must follow the region to its thread. Checking commands and unpacking neighbours' slices take 14%, and need no region. Each handover costs two wakes, about 1.3% of a server for each one in a tick, by the thread for syncs. So hand over a group's whole block, or one hot region, and never each region.

## Tests that changed

| test | change |
| --- | --- |
| `a_block_that_takes_a_checkpoint_is_committed_before_the_next_is_proposed` | It is now `the_next_block_is_proposed_ahead_of_one_that_takes_a_checkpoint`. It demands the proposal, and still that the right block vouches and the leader stays |
| `each_block_can_be_staged_before_the_last_is_committed`, `two_staged_blocks_are_undone_without_a_trace` | Every block must now be pinned, and the checkpoints' bytes must still be the same |
| `a_sweep_lists_the_same_keys_in_order_whatever_the_salt` | Renamed with its method |
| The planted bug "a block that takes a checkpoint is pinned" | Replaced by two: a checkpoint taken with the next block staged, and a block that is staged without vouching |

**A second reader's verdict.** Each of those is as strict as before, and the list lacks only a change of type in `trimming.rs`. Six tests in `extremes.rs` failed, because their twins staged a block that had to vouch for the pinned one. They now allow that refusal only where the limits call for it, and throw their dice as before.
The property tests have no keys or uploads, so `rounds_that_fail_around_checkpoints_change_nothing_while_keys_and_uploads_expire` was added. It found nothing. The 29 stored worlds of formats 8, 9 and 10 open whole.
