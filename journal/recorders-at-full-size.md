# Recorders at full size

## The problem

Eight recorders of three cores, each with 512 regions, [fell minutes behind](where-the-time-goes.md#the-five-minutes-at-71648103) in the run with faults and a million reports a second.
A later run of 120 s with no fault showed two limits.

- **One thread read, and stopped to write.** It ran for 0.55 of each second, and also waited while the others packed and synced. Where the host took 30%, the recorder lost 2 s in every 5.
- **Checkpoints came more slowly than they were made.** Three recorders had every tick at the end, and never exited, since they still awaited checkpoints. A recorder signs for no tick beyond one that it awaits.
  So it would have held the world in the end, while `lag_seconds` showed less than a second.

The run with faults was not traced, since its samples were gone. That the split's backlog met these limits on full links is a guess.

## The roofline

An eighth of `cinderline-field.toml` was played on one machine: 512 regions, 100 servers, 5 million entities and 125,000 reports a second. The recorder had three cores, and was 30 ms away.
It took the same 15 MB/s and one core as at full size, and got 4 to 9 checkpoints a second.

| for each second of exercise | |
| --- | --- |
| blocks | 10,240, of about 860 bytes each |
| events, estimated from the scenario | 550,000, so 16 bytes each with the headers |
| checkpoints | 8.5, of about 0.8 MB each, which travel unpacked |
| what a recorder must receive | 16 MB, or 125 Mbit/s |
| signatures | 1,500 |
| the least CPU, as the profile's shares for unpacking, hashing and compressing once | about 0.3 s |
| CPU before, and now, while catching up | 0.93 s without most checkpoints, and 0.76 s with all |

## What each change gains

The servers were started again on that run's disks, with the world standing still. A recorder that had only the first tick then read 75 s. **Each figure is one run,** on a machine that others shared.
These three had priority on it, and the same new servers:

| recorder | seconds until it had every tick | times real time | CPU seconds |
| --- | --- | --- | --- |
| as it was | 55 | 1.4 | 70 |
| all changes but lanes | 44 | 1.7 | 62 |
| with three lanes | **26** | **2.9** | 57, with the checkpoints that came in the next 13 s |

| change | by itself |
| --- | --- |
| More checkpoints at once, from the least busy crews | From an empty folder to the end took 66 s in place of 139, and the wait after the last tick 14 s in place of 61. That run also had the writer's thread, the longer memory and the kept context. |
| A thread that writes | Not timed alone. The reading thread was busy for 80% of the time before, and 98% after. |
| A longer memory of signatures | 155,000 checks in place of 584,000. Siblings drift seconds apart, and 3,584 signatures were only two seconds of 25 groups. |
| Zstandard's level 1 in place of 3 | 55 CPU seconds in place of 68, for 1% more disk. |
| Keeping its context, and long buffers | The kernel's time fell from 13 s to 6, by the first two rows above. |
| Old blocks share frames | 1,880 to 1,900 MB for everything, where the old servers had sent 2,070 before the last checkpoints. A frame now has about 30 blocks. |

The last row and the two about signatures and levels are from runs with no priority, whose times say nothing.

Beside the running world, with all the changes, it took 0.85 cores and 18.5 MB/s. It had its first states in 12 s, where it had needed 45. After its first 10 s it stayed within a second,
got 519 checkpoints by the end where it had got 193, and exited within 8 s of the last tick.

**Lanes run in turns.** They all read for 50 ms, and then stand still while the recorder takes their news. `Client`'s lanes would have needed a channel for each region, and they cannot name a recorder or ask every server for a checkpoint.
Turns need no lock, and a slow disk stops the reading by itself.

**The writer returns a claim with its batch.** The receipt and `recorder.place` are made from a copy of the tracks that was taken when the batch was closed, so neither can name a tick that is not synced.

## Wrong guesses

- I expected an old block's own certificate to double its bytes. It added about a tenth.
- I took two slow runs for a limit in the pacer. They had only had their share of a busy machine.

## Left

- About a sixth of the blocks come twice while it catches up. A replica must give four times real time or be left, and a download's pace begins at 1 MB/s, which is under twice a group's. That rule is a defence against liars, so it stayed.
- A recorder that keeps up got a quarter more blocks than exist, probably because late blocks start races. It has no need to hurry, so it could do without those.
- A download gives way on a full link. So a recorder cannot catch up while its servers' links are nearly full, as they were at full size. This was not reproduced.
- Events are hashed twice, and decoded once more only to check them. That is about a quarter of a lane's time.
- Checkpoints are two fifths of the bytes, and a recording stores them in under a third as many. To pack them on the link would change the protocol.

## Checked from outside

Someone who had not written these changes read them, and tried them on real processes with 128 to 2,048 regions, so always in lanes. A preloaded library made the recorder's syncs slow, hang or fail, and kept a copy of only what had been synced.

| what was done | what came of it |
| --- | --- |
| 38 stops by KILL, TERM or a disk error. After 22 of them the folder was put back to what had been synced. | The council's tick was never beyond the disk's. The audit passed, and the exported events were byte for byte those of a recorder that had not been stopped. |
| A sync that fails, and a disk that fills halfway through a write | It exited with 2 within about a second, and named the part. |
| A sync that hung for 96 s | Its memory rose from 72 MB to 145, and stayed there. It peaked at 197 as it caught up. |
| Two shares, through a pause, changes of speed, new keys, moved regions, a halted group and a hold | No gap, and the audit passed. |
| A recorder cut off for 30 s, a split of its servers, and a server replaced while it was cut off | The same. |
| Kills and slow syncs for two minutes, while the servers trimmed all that they could | The named recorder had no gap. An unnamed one marked its gap, which the other filled. |

- **Lanes had no limit.** On 32 cores a recorder of 2,048 regions held 33 links at each of eight servers, of the 256 that its agency may have, and took a third of a core in a paused world. There are now at most eight. That number is from the roofline, and was not timed.
- **A very small link is wasted, as it was before.** On 6 Mbit/s, both the old recorder and the new took 97 MB in 130 s, and still lacked two fifths or more of their 512 first states, which come to 38 MB. Probably each chunk is late, and is asked of several servers. This is left.
- A recorder that is frozen during its agency's `rekey` is shut out until it is restarted, as the manual says. It only warns, so its service would not restart it.

## A test that waited for the wrong thing

`a_dead_recorder_does_not_hold_the_world_beside_another_which_fills_its_gap` had failed once under load, and its message was lost. On one core with twelve busy loops it failed in `await_trimmed`. A trace of its world showed two waits whose 60 s began too early.

- `RECORDING LOST` needs an entry with the other recorder's receipt. That one hurries the council after an eighth of its hour, which is 45 s at ten times real time. The 60 s now begin then.
- Servers trim only when a segment is full, and those that fill before that entry trim nothing. The test's wait of 300 s for a segment had been met by the first. So the segment that mattered had only the 60 s of the next wait. It now has the 300.

Its world, its load and all that it asserts are as they were.
