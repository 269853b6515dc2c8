# The commands' tail is the client's thread, short of a core

## The problem

`evacuation-x4` had a p99 command of 55 s, and nobody had traced it. The suspects were searches, chases, windows and the client's own work.

## The trace

A cut of that scenario shows the same on 16 cores: 1.2 million entities, no watchers, and still 160 servers and 80,000 commands a second.
Its servers were on time, with a p99 handoff of 76 ms, and no agency was throttled. Yet the median command took 3.9 s.

The clients took only two cores, which first suggested a window or a quota. That was a wrong guess. By the kernel's `schedstat`, each of the eight commanders ran for 28% of the time and waited for a core for the other 72%.
It needs 30 to 40%, and gets no more than any of the 160 servers. The load is open loop, so a small shortfall becomes a backlog for the whole run. The backlog then made each command dearer:

- Look-ups in the tree of queues took a quarter of the thread.
- Each step scanned the whole outstanding run of every queue that had news, and a popular entity always has some.
- Each step walked every open search and every bulletin in flight.
- A region that seemed to have stalled cost a search for each new command. A late client takes every region for stalled.

Chasing did not show in the profile, so forwarding by regions was not built.

## What changed

| change | commit |
| --- | --- |
| Queues are found by hash, and a run is scanned only when one of its copies is due. A stall costs only the rationed searches. | `e1ed0a0b` |
| A search costs nothing without news. Ids share the next search: two may be unanswered for the same regions, and the whole world is asked once in a millisecond for each server. | `0399eb8c` |
| The client's thread is woken once for a run of commands, and the gateway awaits a batch's answers in order for its first 300 ms. | `8ea737b8` |
| Python greets with a unary call. | `cca594b1` |

The first two were not timed apart. The third does not bear on the lab's commanders, which have no thread or gateway in between.

**What they cost.** At 800 servers, a command for a lost entity can wait 0.8 s longer. While two searches of its regions are unanswered, a third waits up to 250 ms.
In a batch, `command_seconds` now counts a command as answered when those before it are, for the first 300 ms.

## The figures

`evacuation-x4`, cut to 10 s, on a quiet machine of 32 cores. The runs were in turn, each passed its audit, and all commands were answered. Times are in ms.

| | before, `cdc0d436` | after, `cca594b1` |
| --- | --- | --- |
| command, p99 | 30,193; 5,406; 3,419 | 3,285; 3,120; 2,748 |
| command, median | 7,815; 687; 567 | 888; 530; 604 |
| handoff, p99. A transfer is 50 more | 2,562; 960; 685 | 1,063; 799; 932 |
| tick lag, p99 | 1,998; 806; 543 | 822; 607; 722 |
| clients' cores | 6.7; 6.4; 6.5 | 6.5; 6.1; 6.3 |

The first run's host made it wait for its cores, so it is no fair comparison. **The aim of 80 ms is far off.** Servers and clients take 24 of the 32 cores on average, all at the same instant of each tick, and ticks are up to 0.8 s late.
No command can be sooner than its tick, and the commanders still queue for cores with the servers.

The rest ran on a machine that was shared with builds, before and after the same changes.

| | before | after |
| --- | --- | --- |
| the cut above on 16 cores: p99 command | 11,360; 35,756 with 4,605 unanswered; 16,791 | 7,146; 18,456; 22,275 |
| one agency offers twice its quota to one region: answered a second | 31,700; 31,000; 31,100 | 32,800; 32,300; 32,900 |
| the same: clients' cores | 0.83; 0.86; 0.88 | 0.66; 0.61; 0.61 |
| a gateway feeds 20,750 reports and 8,250 commands a second to 256 regions: its cores | 0.61; 0.65; 0.67 | 0.45; 0.51; 0.48 |
| the same: its client's thread | 0.35; 0.38; 0.39 | 0.28; 0.32; 0.31 |
| the same: p99 of a table of reports | 284; 873; 948 | 612; 674; 852 |
| the same: p99 of a batch of commands | 268; 768; 906 | 520; 670; 723 |
| Python's greeting, median | 6.2; 6.4; 5.4 | 1.9; 1.4; 1.9 |

The quota pays for about 30,000, so that collapse had been mended already. The times of the cut and of the feed follow the machine's other load, and show no clear gain.
Four times that feed is what one gateway must carry. By these figures that is about 1.9 cores, but **1.2 of one thread,** so it does not fit yet.

## Searches of the whole world

`lab.readers.whole --parts feed` once left 90% of a second gateway's commands `unknown`. The benchmark drew new places for the same 83,000 keys, so their entities raced across the map, and the next report for each had to search for it.
That was mended in the benchmark, but the fault was the client's ([G1541](bugs/G1541-lost-reports-held-up-commands.md)).

A server gives an agency's questions 150 ms in a second, answers them in order, and stops reading a link on which 64 KiB of ids wait. There it had 85 regions, so it could look for 7,000 ids a second.
The pace bounded how often the world was asked, and not how much. A search that timed out after 2 s was made again while the servers still held the first. Commands' own cheap searches waited behind those, timed out too, and then asked the whole world.

A search of the world now takes a server 10 ms at most, and each seeker has two under way. The other ids wait in the client, in turn.
With the old draw put back, on a quarter of the world and 12 busy cores, the second gateway had these figures. The runs were in turn, but for the first of each.

| | before | after |
| --- | --- | --- |
| seconds for its first 33,000 commands | 25.0; 53.0; 60.0 | 1.8; 1.7; 1.6 |
| of those, `unknown` | 0; 537; 29,612 | 0; 0; 0 |
| p99 of single commands meanwhile, ms | 2,715; 6,672; 5,379 | 297; 230; 197 |
| seconds until the first two rounds of reports had ended | 45; 55; 62 | 30; 33; 33 |

Reports are still seconds late until every entity has been found, and the timed part now begins before that. In the three runs after the change, 2,030, 0 and 6 rows failed there.
A search that times out is still made again, so more than f servers that stay connected and answer nothing are sent two questions every 2 s.

## What lost

**Running the lab's commanders before its servers** (`988b944f`, removed by `3ec2ae08`). With their priority raised, the cut's p99 command fell from 8,361 to 485 ms, or to 857 with the old client.
But its p99 handoff rose from 66 to 547, since the servers now got the whole load and less CPU. It moves the queue, and would make every earlier run incomparable.

## Not built

- **One list for each agency, group and tick.** An agency already signs once for each group and tick. What is left for each list is unpacking, pooling and naming it, about 6% of a server.
- **Notices for one agency alone.** Signatures, unpacking and subscriptions are a fifth of a feeding gateway's thread. The rest is its tracks and queues, mostly as cache misses.
- **A first command that asks few servers.** It asks its entity's birth region, and all servers if that has forgotten the entity. The questions are now shared, but each server still looks for each id. A home that knows where each entity is would end that, at a message for each crossing.

No test of the client changed. `test_a_ctrl_c_ends_the_call_that_would_send_the_rest_of_a_load` no longer allows for a greeting among the streams, and checks the same cancellation.
