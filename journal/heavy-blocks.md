# Where a crowd of 120,000 a second spends its time

## The problem

With [credit](border-credit.md), `one-border` still had a p99 of 4.6 to 11 s, against an aim of 300 ms. The destination's blocks took 100 to 350 ms, though executing an arrival costs 1 µs in a benchmark.

## The trace

The eight servers of the two groups logged every message, commit and long step. All runs here are audited, on 16 cores of a busy Xeon, with no LTO and the data in memory. The trace is the commit `7434b0a3`, which was never in the product.

**A hot server waits for a core about as long as it runs.** In 8 s each ran for 2.5 to 3.5 s, and was runnable but waiting for 2.2 to 3.8 s. The 40 servers take 7 cores, and the lab's verifying clients over 5 more. So every time below is about twice its CPU.

One pair of blocks at the destination, before [bets](bets.md):

| ms | |
| --- | --- |
| 120 | The leader executes four ticks and 24,000 arrivals. It holds the last block's quorum of precommits, but that block's verdicts leave only afterwards. |
| 13 | It builds the next block at once, with 6,000 arrivals. Another 30,000 lie unread in its sockets. |
| 15 + 117 | The proposal travels, and a follower executes it. |
| 70 | Two votes and the commit, with 15 to 28 for packing the events. |

So a pair takes about 330 ms, one of its blocks is nearly empty, and the leader is idle while the followers execute. **Batches are late** for the same reason: one took 300 ms from its commit to the destination's inbox, because it waited for an execution at each end.
The lead also moved seven times in 8 s in each group, since every leader was late, and each heir must execute a block before it can build.

**The roofline.** A crossing costs each of these servers about 3.5 µs of CPU, against [0.3 for executing it](cheap-crossings.md#the-roofline). At 120,000 a second that is 42% of a core, and 85% of the time with the waits for a core. Leader and followers in series need more than there is.
The profile is flat. The kernel has a quarter, mostly for page faults, and no function has over 6%.

## What was tried

These are p99s in ms, for `one-border` with its crowd cut to 6 s. The p99 transfer of all handoffs was within 50 of the crowd's p99, in the first three rows. The builds had a first draft of [the credit's rule](link-or-lateness.md), which falls sooner.

| | crowd | bystanders' lag |
| --- | --- | --- |
| `e46d6d56`, in turn with the last two of the next two rows | 8,358, 8,416 | 317, 206 |
| with credit and bets | 4,952, 5,091, 6,093 | 791, 570, 716 |
| **and a respite** | **1,247, 2,704, 2,958** | 665, 965, 867 |
| a respite, 4 MB from a border in a block, and the allocator keeps large buffers | 4,082 | 764 |
| the same with huge pages | 4,513 | 1,800 |
| no respite, and the allocator keeps large buffers | 4,128 | 439 |

So today's main gets the crowd across sooner than the last release, and **its bystanders are two to three times as late.** The aim is missed by far. `one-border-200k` was not run.

**The respite** executes no heavy block for 4 ms after a vote or a commit. Votes and batches then leave first, and the next block has what came meanwhile. It changes no message.

**Wrong guesses.** `BORDER_BYTES_FULL` is not the limit: with a larger one, blocks of 54,000 arrivals took 450 ms, and the crowd was no sooner. The allocator gives every buffer of 256 KiB back at once, but keeping them changed nothing that could be told from the noise.

## What is done and left

The respite is the commit `32ee8264`, and passed 200 simulator seeds. It is not on main. The server's tests have not been run with it, and it may cost bystanders something. Two of the group's 532 scripts fail:
its own new one, and `after_a_heavy_block_a_leader_that_is_behind_takes_fewer_ticks_at_a_time`, which lets no time pass for a respite.

[Sketches](sketches.md) have since taken its place, and done the second and fourth of these. What was left, in order:

1. Measure with a core for each hot server. Half of each time above is this machine's.
2. Execute off the voting thread, and [beside the leader](group-cost.md#where-to-cut-the-voting-thread). Only that takes execution out of the votes' and batches' way, and protects the destination's siblings.
3. Make [holding free](cheap-crossings.md#holding-is-not-free). Once the credit runs out, the source's events grow from 300 KB a tick to 500 and more, and its lag from 200 ms to 900.
4. Keep a leader that is late only because its blocks are heavy.
