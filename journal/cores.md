# Where the cores go

A profile of all 40 servers in the evacuation, just before commit 478f361, on a shared machine. The rows overlap a little.

| | share |
| --- | --- |
| executing blocks | 14% |
| checking signatures | 12% |
| syncing and writing the log | 14% |
| sending, with TLS and the loopback's own receiving | 9% |
| waiting, waking and reading | 10% |
| BLAKE3 | 9% |
| allocation | 6% |
| prefilling segments and writing checkpoints | 4% |
| Malachite | 2% |

We expected about 3 cores from the sum of the parts, and the first run took 6. No part is slow. Forty processes take turns on shared caches,
and each wakes some twenty times a tick with cold ones: consensus alone costs 118 µs a replica-block in a tight loop, and everything together about 320.

Between d4a333e and 69e08eb the evacuation went from 6.34, 5.92 and 5.87 cores to 5.25, 4.88 and 4.95 (15 s each, alternately, on a quiet machine).
These went in together, so their shares are not known:

- Neighbours' frames no longer wake a server. They are read when it is awake anyway (`transport/src/muffled.rs`).
- A parcel from a replica on the same server is not verified again.
- A client follows up to six regions at one server, so their blocks share a packet.
- Ed25519 uses AVX-512 where the processor has it: 17% of the profile became 12%.
- mimalloc (`allocator.md`), and `O_DIRECT`, which was later taken out again (`log.md`).

**Not done.** One consensus instance for a whole patch would remove most of the votes, seals and headers, perhaps a third of everything. It
would also let one hot or censored region hold up twenty, so each region keeps its own.

**An overload that fed itself.** On a starved machine, the client searched for every entity whose region looked stalled. Searches took 30% of the servers' CPU
and all of the agency's budget, so commands were dropped, and half were never answered. Searches are now rationed at both ends (8b15a0b).

## Buying slack

**The problem.** The evacuation took 5.4 cores against a bound of 6, and 77 ms for a command against 80. One run at 6313bd9 missed both.
Unless it says otherwise, a figure below is `baton run scenarios/evacuation.toml --set duration_s=N`, alternately, on a quiet 32-core machine.
Each table had a machine of its own, and one commit differs by 5% between them, so compare only within a table.

**Was it the later fixes?** No. Over 20 s the two sides cannot be told apart, which leaves the host.

| | cores | p99 command, ms | p99 handoff, ms |
| --- | --- | --- | --- |
| 8868328 | 5.79, 5.18, 5.21 | 80.04, 76.5, 76.6 | 57.8, 57.7, 57.6 |
| c6a57eb | 5.08, 5.36, 5.45 | 77.0, 78.2, 78.9 | 57.5, 57.6, 57.8 |

**The result** is 12% fewer cores, 4 ms off a command and 1 ms off a handoff, for 7 MB more a server. These are 20 s each, and the later commit has other work in it too.

| | cores | p99 command, ms | p99 handoff, ms | memory, GB |
| --- | --- | --- | --- | --- |
| c6a57eb | 5.65, 5.52, 5.71, 5.81, 5.54 | 81.1, 78.0, 79.1, 79.1, 77.9 | 57.6, 58.3, 58.7, 59.3, 58.5 | 2.5 |
| **12c806f** | 4.92, 4.96, 5.10, 4.97, 4.82 | 74.6, 76.0, 75.8, 74.6, 74.6 | 57.1, 57.4, 57.8, 57.3, 57.2 | 2.8 |

It is still far from 3 cores and 55 ms. And **a busy host still misses the bounds**: on one that kept the cores waiting for 6 to 16 s a run,
eight of twelve runs took 6.3 to 7.4 cores and over 100 ms for a command, with the unsynced proposal below and without it.

**The profile** (a busy 12 cores of another processor). In each tick a server made 27 sends, 22 reads and 3.3 syncs, and was switched out 20 times.
Ed25519 was over a quarter of its time, and nothing else came near. Few of the checks could be left out: each root is already checked once,
and a vote beyond the quorum not at all. They are one for each agency, three for each neighbouring patch, and at least seven for the votes.

### Tables of a key's multiples (03c6dbe)

These were later removed, after a closer comparison: see [`signatures.md`](signatures.md).

Those checks are of the same few dozen keys, and most of each is doubling the key. With a table a check is 83 additions, and took 22 µs against 40.
The arithmetic is still the library's, and the tests hold every answer against `ed25519-zebra`, with the 196 cases of ZIP-215.
The tables are cold, and at first reading them cost 4.5% of the profile, so their terms are prefetched. At most 128 keys have one.

With it went a cheaper pool (24cb2ad; 2.3% of the profile became 0.7%) and prefetching of records (3d205f3). Over 12 s:

| | cores | p99 command, ms | p99 handoff, ms |
| --- | --- | --- | --- |
| df9135f, before | 5.47, 5.28, 5.49 | 80.6, 77.7, 78.2 | 57.8, 58.0, 60.1 |
| **3d205f3** | 4.71, 4.87, 4.84 | 75.9, 76.2, 77.2 | 57.2, 57.2, 57.3 |
| that, with `lto = "fat"` and one codegen unit | 4.44, 4.77, 4.91 | 76.0, 76.7, 77.2 | 56.3, 58.4, 58.3 |
| that, proposing 10 ms ahead and prevoting 6 | 4.85, 4.96, 4.92 | 74.1, 74.2, 74.8 | 60.3, 60.7, 60.1 |

Fat LTO gains no more than the noise, and is much slower to build. The last row shows that the two votes' syncs need their 8 ms.

### A proposal without a sync (80c26bf, 03f2716)

A leader synced its proposal so that it could not make another after a crash. Now its vote at the height before, which is on disk, stands for that:
a replica that starts takes round 0 of the next height as used, and lets the next seat propose. Votes are synced as ever.
The proposal is signed under the last synced serial, so no peer can mistake the disk for an old one. With the rule taken out, 40 of 200 seeds fail (`make planted`).

**The price** is a change of leader in each region whose whole group restarts. After blackout's power cut there were 24, and it healed in 702 ms, where the
quiet runs had 602.

**What it bought** is the 2 ms that a command no longer waits, since a leader now proposes 11 ms ahead. With the sync, 11 ms was too little, perhaps because
late blocks missed the prevotes' shared flush (5374efd, 12 s):

| proposal and prevote ahead by | cores | p99 command, ms | p99 handoff, ms |
| --- | --- | --- | --- |
| 13 and 8 | 4.81, 4.55, 4.69 | 76.9, 76.2, 76.6 | 59.4, 57.0, 57.2 |
| 11 and 8 | 4.87, 5.01, 4.87 | 75.2, 75.5, 75.0 | 58.1, 58.3, 58.2 |
| 13 and 10 | 5.19, 4.78, 4.96 | 78.0, 76.5, 77.1 | 59.6, 56.9, 57.2 |

The same comparison without the sync met the busy host, and only one round is worth reading: 11 and 8 gave 4.63 cores, 73.4 and 57.1 ms.
So **a saving in cores from the sync alone was not shown**.

### It exposed a lucky test

`starved_groups_keep_their_leaders` failed with the unsynced proposal. With 48 other rolls of its dice it failed 29 times with the change, and 31 without:
a few quick pulses made a replica forget the strain. The test is as it was.

- Letting the strain fade for every timer left 13 of 48, and stretched the later rounds too: seed 939 took 11 s to recover, against 3. Not committed.
- So only a leader's block is judged by the worst recent strain, six times over (992b9c6). That left none of 48.
- Then rogue-agency, on a busy 12 cores, stalled for 616 ms against 500, just after a hiccup of 200 ms. The memory may have sheltered the liar, so it now ends
  when the strain does (ae8a1e2). Still none of 48, and the next run's longest stall was 212 ms.
- On those cores stampede met every bound before ae8a1e2, and missed ten in one run after it, in which the bystanders too lagged by 730 ms. That looks like
  the machine, and on a quiet one both then met every bound three times (`docs/performance.md`). Every run kept every promise.

### What lost, or was not tried

- **Prefilling a segment in large writes, and dropping it from the cache** (f388a33, removed by 12c806f). The log's own writes then had to fault in fresh pages,
  on the thread that votes: its flushes went from 7% of the profile to 12%, and prefilling was no cheaper. That is one profile, on the busy cores.
- Believing a parcel that f+1 couriers bring, unchecked, could save 8%. But a replica must be able to pass its proof on. Not built.
- A block's inputs are logged twice, with the lock and with the commit. We estimate that at a seventh of the log's bytes, and 1% of the cores. Not built.

## Cold caches

**The problem.** The bound is now 4 cores, and the evacuation took 6.3 to 6.9. That is some 400 µs for one tick of one replica.

**How it was measured.** Whole runs differ by more than any one change gains, and the machine has no counters of instructions. So each comparison is made *within* a run:
`--baton` names a script that starts half of each patch's servers with one program and half with the other, and a second run swaps them. The figure is the ratio of their CPU time over
6 s. Each comparison was made once, and variants that hardly differ came within 0.5%. All were on a loaded 32-core Xeon, in builds without LTO, where the evacuation takes 9 to 12 cores. **A quiet machine has warmer caches, and may gain less.**

**What one server does in a tick,** for its 21 regions, by `strace` and a counting allocator: it sleeps 8 to 11 times, makes 24 sends, 21 reads and 2 syncs, and allocates 4,100 times.
Hardly any of that is repeated work. A vote beyond the quorum is not checked, a root is checked once, and events are packed once. The time goes on the *first* touch of
each place in memory after a sleep: 91% of the allocator's fast path is one load from the block that it is about to hand out.

| change | CPU | |
| --- | --- | --- |
| small maps that lie within their owners, one buffer for all regions' events, prefetching of a block's borders and entities (0517c97); packers that reuse their buffers (4db9025); prefetching of the next replica (57644f5) | **-7.6%** | committing a region went from 3.6% of the profile to 1.3, and executing from 15.5 to 12.4 |
| no turn for new commands, and no votes for Malachite until they make a quorum (68c1f5a, fb93d72) | **-2.7%** | |
| huge pages | -5.7% | 250 MB more, and the bound on memory has not that much slack |
| jemalloc | -1.1% | 340 MB more |
| jemalloc with huge pages | -8.8% | 670 MB more |
| prefetching the allocator's next free block (5ffafd7, removed by a78ac75) | -3.6% | see below |
| tags on the cache of Merkle nodes, so that a cold slot is not read | -0.4% | within the noise |
| comparing hashes as two numbers | slower | `array::map` was not inlined, and took 3% of the profile |

**The allocator's next block.** mimalloc leaves the address of its next free block in the one that it hands out, so a wrapper of ten lines can prefetch it. But that
needs `unsafe`, of which the product has none, and leans on what mimalloc does not promise. It would meet no bound that is now missed, so it was not kept.

**Memory.** Only 36 MB of a server's 47 were live. mimalloc keeps a freed block for four seconds or more, and each checkpoint left its buffers behind. It now gives back those of 1 MiB or
more at once (`.cargo/config.toml`). With a threshold of 512 KiB, that took a server from 46.7 MB to 43.5 after 35 s, and its peak from 64 to 56.

**On twelve real machines the second half of this could not be seen.** These are runs of `field.toml` for 25 s, alternately, at a time when the machines were slow: earlier runs of nearly the same
code as the first row took 5.3 cores. The second row has the fewer turns, the allocator's setting and [the events beside the log](events-beside.md). Over 25 s the first row meets a segment's prefilling
and the second does not, so their disks differ by more than they do over a minute.

| | cores | memory, GB | disk, MB/s | handoff, p50 and p99 in ms |
| --- | --- | --- | --- | --- |
| 458184a | 6.16, 6.14 | 2.44, 2.43 | 57.3, 57.2 | 91.9, 106.0; 93.7, 113.0 |
| 1cd751b | 6.29, 5.84 | 2.37, 2.37 | 30.4, 29.6 | 91.6, 106.6; 90.6, 102.6 |

**Not built,** with our estimates:

- *Checking a tick's twelve agencies' signatures as a batch:* 3%. Commands would wait unchecked until just before the proposal, which would then leave about 0.3 ms later.
- *Believing commands because their agency's own connection brought them:* 1%. A leader must still check them, and every server leads some region for nearly every agency.
- *Reading clients only when awake anyway:* 3%. A hedged request for a block would wait too, and that is part of a handoff's time during a fault.
- *Packing one frame of votes for all three mates:* 1%.

**So 4 cores is still missed.** What is left is flat, in a profile whose disks were in memory: signatures 12%, execution 15%, the kernel 13%, packing and unpacking 12%, the log 8%, TLS and the sockets 8%. We see no way
to take off another quarter, short of one consensus instance for a whole patch.
