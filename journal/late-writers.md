# Writers that are short of CPU, and their idle links

## The problem

The peak's p99 command was 22 s on slow hosts, and 7% of a million reports a second failed. Neither had been traced.

The split is not the cause. It lasts 4 s, its commands are counted like any others, and the same scenario had a p99 of 1.1 s on quiet hosts.
A profile at full size showed that a commander needs 0.45 to 0.5 of a core, among some 60 threads of its driver. One of 40 that gets less is enough for the p99.
We did not run both builds on the same hosts, so a regression is not ruled out. But the causes below that bear on commands are older than both.

## The trace

One commander had 10,000 commands a second for 208 regions, of 1,024 on 72 servers. It needs 0.37 to 0.4 cores here. A patch that was not kept made its thread sleep so that it got about half of that, and counted its messages.
It then answered 2,000 to 4,500 commands a second, and ever fewer.

| what it did needlessly | why | what it does now |
| --- | --- | --- |
| It searched the whole world about once a second. On time, it did so only as it started. | A search's two seconds ran out while its answers waited to be read. | A wait runs only as far as the client has listened, with up to 10 s of slack. |
| It asked other replicas for 40 to 130 whole blocks a second. | A step comes after the caller's own work, so each region's block looked overdue. | The same, with 2 s of slack. Beyond that a replica gets a long turn. |
| It took 2,000 previews and 800 precommits a second, and read them late. | The groups that it read first still looked recent. | It asks for none within a second of being 150 ms late. |
| A feeder got about 50 summaries for each visit, where 13 are usual. | A visit lasts until its answer has been read. | While it is late it makes 128 at once, and not 512. |

Up to f agencies whose frames wait do not make a client late, or a liar could excuse its own silence with a flood.

## The figures

The machine was shared with builds. These are single runs, in turn, and the changes were not timed apart. All passed their audits.

| | before | after |
| --- | --- | --- |
| the commander on 0.2 cores: p50 and p99 in s | 12.4; 43.8 | 3.0; 14.8 |
| unanswered, of 200,000 | 3,043 | 0 |
| µs of its CPU for each command, warm-up included | 48 | 29 |
| searches of the world | about one a second | none in the two samples of 5 s that were read |
| a feeder of 30,000 new keys on 0.22 cores, with 4,096 regions: applied a second, of 30,000 | 0 | 11,000, and the rest superseded |
| unanswered at the end, of 750,000 | all | 0 |
| MB/s that it read | 2.7 | 1.3 to 1.8 |

With all the CPU that it needs, in three runs each and in turn, the commander took 44, 42 and 43 µs for a command before, and 40, 38 and 41 after. Its p99 was 336, 286 and 501 ms before, and 297, 299 and 309 after.

**Half of the CPU is still too little.** Reading alone takes about 40% of a commander that is on time, whatever it sends. The profile is flat, and mostly cache misses.

## Work that grew with the world

These shares are from the profile at full size.

- A client that only watches counted the regions that it writes to at each step, by looking at all 4,096. That came with `afc16c69`, and was 10% of the watchers.
- `World::region_at` was 3 to 7% of a feeder. It now starts from a coarse grid, and walks.
- Each send looked at every region twice. Each answer followed a pointer to every list in flight, and each list was copied eight times. Those functions were about 10% of a commander.

## Idle links

In a sample of a driver's sockets at full size, 51 of 58 carried only keepalives and the time: 4.6 packets a second each way, with acknowledgements. A round of keys' homes links a feeder to all 800 servers, and one search of the world does that for a commander.
If all 100 writers have 700 such links, a server gets 20 packets a tick from them, and is woken by half. **That is an estimate, and the gain has not been measured.**

| option | |
| --- | --- |
| Fewer keepalives | A server closes a link that is silent for 2 s, so that changes the protocol. |
| Close each link after its search | A handshake costs a server as much as 7 s of keepalives, and an agency gets nine a second. |
| **Close a link that has been idle for 15 to 20 s** | Chosen. The last 16 groups stay, for the time and for amendments. |

A server that has been asked for its status or its index keeps its link. A survey has one second, so a gateway that is scraped once a minute would otherwise call servers silent while it dials them.
The cost is a handshake for the first command to a distant group after a rest, as for a new client.

## Not built

- **Reading before sending.** A commander that is seconds late still sends copies that are pinned to old ticks. To hold them would send nothing at all for a client that never catches up.
- **No previews for feeders.** That would save an estimated 7 packets a tick for each server, and add a hop to each report's answer.
- **One signature for all of an agency's groups.** Signing is a tenth of a commander, since it acts for twelve agencies. Each list would need a path.
- A late commander still makes five times as many searches of two regions as one that is on time.

No test changed. The simulator handles events as they come and has small worlds, so only the session's tests cover lateness and idle links.

## Checked from outside

A gateway and `baton inject` ran on 80 real servers with 40 regions. After rests of 25 to 45 s came commands, finds, snapshots, statuses and a watch. Meanwhile a server of each group was killed or frozen,
both clients were frozen for 25 s, and the clock was paused and resumed. Every answer was right, and just the dead were called unreachable. A gateway's main session surveys, so only its lanes close links.

**One fault was found,** by counting sockets. The 16 groups that stay were 16 regions' groups, and a group runs many regions. So at full size a resting client would have heard of pauses and amendments from one group alone,
and even a world of 8 servers lost links. The servers are now counted. The test's world had one region for each group, which hid it.

With ten misleading servers, reports, commands, snapshots and finds were right after a rest, and while the gateway was frozen for 0.6 s of every 0.75 s. Only liars were then called unreachable.
**Frozen for 0.6 s of every 0.63 s, it once called 14 servers unreachable, of which ten were honest.** It had lost its links and was slow to make them again. Probably it had not heard those servers for the 10 s that its doubt lasts.
That bound is older than these changes, and was left: a longer doubt would also put off naming a dead server. It was fixed later, as [G3007](bugs/G3007-a-starved-gateway-blamed-sound-servers.md).

`World::region_at` agreed with a scan at the edges and corners of every region of 400 random maps, which had pinwheels and sides from 1 mm to 2,000 km. That test was not kept.
