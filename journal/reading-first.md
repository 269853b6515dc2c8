# A client that is short of CPU reads first

## The problem

At full size one driver whose host took half of its machine made the world's p99. After a blackout of 5 s, one driver's commands took 85 s.

## The trace

Two commanders had a full-size driver's 19,700 commands a second, for 208 regions on 24 servers. They want 0.6 of a core between them. Both were pinned to one core, of which another thread took 68% in bursts of 40 ms.
A patch that was not kept counted their messages. **They read ever later, up to 17 s.** A step took all the time that it wanted, often half a second, and reading then had 10 ms for each agency.
So copies went to regions that their entities had left, each of those began a search, and windows stayed shut for want of answers that had come.

## What changed

| change | what it gains by itself |
| --- | --- |
| **Reading gets four times as long as the other work has just taken,** up to 750 ms, while more than f agencies have frames waiting (`client/src/unread.rs`). | Most of the table below. The backlog now waits unsent, where it makes longer lists. |
| **A strained client gathers each group's commands for up to three ticks.** It is strained if it has been idle for under a quarter of 250 ms. A list that was full goes in every tick. | 11% of its CPU, and two thirds of the signatures and frames that servers get from it. It adds about 50 ms to the typical command, and only while 256 are open. |
| A strained client races no replicas, and asks for no previews for its commands. | Not timed apart. Second copies had been up to half as many again as a late commander's blocks. |
| Places and queues are drawn into the cache many at a time. | About 4% of a late commander's CPU. |
| A window does not count the client's own delay as a wait in the region. | None that the rig could show. It is right by reading: a step of two ticks used up all the wait that lets a window grow. |
| A reader decodes a block's events once, and not three times. | The two that went were 14% of a watcher's profile and 17% of an observer's. Whole threads were not timed on a quiet machine. |
| A race is a dead heat within 10 ms for each block, and then goes by the client's own order of the seats. | Thirty watchers had taken 53 to 98% of each group's blocks from one replica, and now take 33 to 76%. A plain stream may be 10 ms later. |

The machine was shared, and the runs were not all in turn. Every audit passed, and every command was answered.

| commands at half the CPU, in s | p50 | p99 | worst |
| --- | --- | --- | --- |
| before | 6.7; 12.2 | 19.5; 34.6 | 28.6; 43.4 |
| reading first | 0.8 | 1.5 | 4.2 |
| and gathering, on other cores | 1.9 | 7.6 | 16.5 |
| all but the prefetching | 1.3; 0.8 | 6.5; 2.0 | 9.7; 4.2 |
| all | 0.7; 0.4; 0.8 | 1.6; 0.8; 2.1 | 4.6; 2.9; 5.1 |

Half is close to what they can just do with, so these figures swing widely. The changes after the first are within that noise.

## The blackout

The full size's most popular engine gets 10,000 commands a second, which is a fortieth of all. So one commander has twice the others' load, and one queue that must drain through one window.
That was played with 120 regions on 24 servers, whose power was cut for 5 s.

| CPU for both commanders, which want 0.4 to 0.5 | slowest command before, in s | after |
| --- | --- | --- |
| 0.55 of a core | 9.7 | 8.5 |
| 0.4 | 33.3 | 36.9 before the last changes; 10.5 with all, on a quieter machine |

**With less CPU than the commands need, nothing drains until the load ends.** That is probably the 85 s, though it was not traced at full size.
A window is at most a quarter of a mempool, which is 8,600 such commands for each round trip. At a round trip of 0.9 s that engine's backlog would never shrink.

The servers healed in 2.8 to 4 s on seven cores. A profile of their start was flat, with no line above 3%, so nothing there was changed.

## Wrong guesses, and what was not built

- **That a late observer has a slow source.** With previews, all but one of 19,645 blocks were complete within 5 ms of their precommits, on the rig with two slow hosts. So readers were spread, and not moved to the quickest.
- **That the servers were slow to heal.** In the first runs they had inherited the clients' cores, since the lab starts those that lose power itself.
- **One certificate for a run of blocks.** Signatures are 23% of a watcher and 5 to 7% of the others, and a late reader already checks them in batches. Recordings and proofs of forks need every block's certificate.
- **No race while the source's preview waits for its votes.** Races still add a quarter to what observers read from slow groups.
