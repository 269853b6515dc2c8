# Where the time goes at full size

## The question

On one machine, previews, bets and one-block terms took the p99 handoff from 95 ms to 25, but [cost a sixth more CPU](handoff-figures.md), and a stampede on 12 cores still waits for seconds.
One machine cannot say what is left of that gain among 800 servers on uneven machines, nor which of these holds the last hundredth up: servers' CPU, packets, links, slow hosts or the clients.
The smallest cluster that answers it is the one that gave format 10's figures: 36 machines of 8 cores for the servers, 20 of 5 for the drivers, and one of 8 for the judge.

## A second question

In the first runs the slowest machines sent a sixth as much as the others, and their servers caught up at a fifth of real time with CPU to spare. That points at the pacer, which takes any delay for a queue.
One machine has no uneven hosts, so only the same cluster can show what delays they cause, and whether the same build is quicker with its pacer blind to them.

## The first table, at `1263b8a4`

These are one run each of `calm.toml` and `peak.toml`, with the profile `dist`, on virtual machines whose network is a tunnel on their own cores. Neither lost or doubled anything.
In the peak, 6,208 commands were answered too late for the audit to check.

**The limit** counts only the network, the disk and the tick. A way is 15 ms. A tick reaches a client one way after it is due. A transfer takes four ways and a sync, or a tick and one way, and a handoff is a tick less.
A command takes four ways, a sync and half a tick. Computing is left out, since its [roofline](remaining-costs.md#the-distance-to-the-roofline) of 2.5 ms a tick would hide in those waits.

| ms | limit | calm: typical | slowest 1% | peak: typical | slowest 1% |
| --- | --- | --- | --- | --- | --- |
| **handoff**, outside the stampede | 15 | 149 | 7,725 | 193 | 1,955 |
| **handoff**, in the stampede | 15 | | | 18,366 | 33,302 |
| transfer, of all | 65 | 199 | 7,775 | 250 | 27,442 |
| command | 87 | 344 | 50,553 | 3,533 | 76,322 |
| commands with no answer | 0 | 110,004 | | 3,633,036 | |
| *phase:* held at the border. The peak's are the stampede's | 0 | 0 | 0 | 0 | 13,800 |
| *phase:* a client has the release | 15 | 105 | 4,722 | 169 | 597 |
| *phase:* and then the verdict | 50 | 69 | 1,450 | 17,848 | 20,052 |
| *each tick:* half of the 200 groups have finished | 15 | 107 | 145 | 139 | 380 |
| *each tick:* 90% have | 15 | 384 | 2,037 | 448 | 1,679 |
| *each tick:* the last has | 15 | 32,051 | 37,177 | 14,216 | 19,823 |

| share of the time, from the kernel's accounts of all 36 machines | calm | in the stampede |
| --- | --- | --- |
| a machine computes | 37% | 35% |
| it is in the kernel, mostly sending and receiving | 29% | 28% |
| it is idle, and waits for its disk | 1% | 1% |
| its host has taken its cores | 13% | 14% |
| it is idle otherwise | 20% | 22% |
| a server's voting thread runs | 15% | 15% |
| it is ready, and waits for a core | 29% | 27% |
| it sleeps, for peers, the disk or the clock | 56% | 58% |

The servers took 130 cores, and the tunnels 31. A server sent 88 packets in each tick, and woke 25 times. Each machine's tunnel is one thread, which was 90% busy.

**Why the last were last.**

- *Slower machines.* In the calm, the last tenth of the groups had no more crossings than the others. But their second worst host took 31% of its machine, against 10%. [The pacer](late-machines.md) then throttled those servers.
- *A fault in the client.* The very last group was healthy. Clients that started early all dialled its servers, whose line of handshakes then never emptied.
- *More work.* In the peak the last was the stampede's destination, which also had two slow hosts.

So the tail was of Baton's own making, and comes first. After that the machines are busy: packets and wakes, then a server's computing, and then the commanders' threads, which were saturated.

## A third question

The pacer, the clients' backlog, the packets and heavy blocks have all changed. Where has the bottleneck moved, and do reports, recorders and a gateway fit beside the rest?

## A fourth question

With a million reports a second, 96% of them failed, since each feeder read every region. That is mended at a sixteenth of the servers. Does it hold among 800?

## A fifth question

What do the calm, the peak and the five minutes with reports, recorders and pages take with all of those changes, in the profile that ships?

## A sixth question

Why do the recorders, the pages' gateway, the feeders and the judge fall behind? One machine cannot give them 200 distant, busy groups to read. So a short cut of the five minutes is played with a profiler on each kind of machine.

## A seventh question

Those four have been mended on one machine. Do the five minutes now get a verdict? And how does the new code compare with `e46d6d56` when both are played in turn on the same hosts, which differ too much for any other comparison?

## An eighth question

Threads wait for a core twice as long as they run. If that is what stands in the way, the same world on twice the machines must be much quicker. Is it?

## After the changes

Each column is one audited run, counted as above by [`lab/rehearsal`](../lab/rehearsal/README.md), and every command was answered. `8fe805de` was built with no LTO, and `71648103` with the profile `dist`.
The machines were new for each build, so **the two peaks differ mostly in their hosts,** though we did not show that by running both builds on the same ones. The figures are typical, and then the slowest 1%.

| ms | limit | calm, `71648103` | peak, `8fe805de` | peak, `71648103` |
| --- | --- | --- | --- | --- |
| **handoff**, outside the stampede | 15 | 63; **338** | 89; 379 | 142; 920 |
| **handoff**, in the stampede | 15 | | 248; **450** | 411; **965** |
| transfer, of all | 65 | 113; 388 | 142; 447 | 197; 992 |
| command | 87 | 181; 471 | 208; 1,095 | 264; 22,125 |
| *phase:* held at the border. The peaks' are the stampede's | 0 | 0; 0 | 0; 0 | 0; 0 |
| *phase:* a client has the release | 15 | 48; 259 | 98; 195 | 107; 219 |
| *phase:* and then the verdict | 50 | 55; 258 | 200; 389 | 342; 945 |
| *each tick:* half of the groups have finished | 15 | 48; 68 | 69; 200 | 102; 262 |
| *each tick:* 90% have | 15 | 120; 234 | 113; 299 | 240; 716 |
| *each tick:* the last has | 15 | 276; 598 | 196; 662 | 665; 1,867 |
| longest stall beside the liars; the split heals in | | | 597; 798 | 1,980; 1,273 |
| the median host took; the worst | | 5%; 43% | 4%; 21% | 15%; 41% |
| servers' cores; the busiest agency's Mbit/s | | 129; 500 | 144; 531 | 127; 572 |

| a voting thread in the first 90% of groups | calm | in the stampede, `8fe805de` | `71648103` |
| --- | --- | --- | --- |
| computes | 12% | 15% | 12% |
| is in the kernel, mostly sending | 3% | 3% | 2% |
| waits for a core | 28% | 33% | 30% |
| waits for its host | 3% | 1% | 5% |
| waits for the disk | 7% | 6% | 7% |
| waits for peers or the clock | 47% | 43% | 45% |

The calm's shares are only a sample, and do not leave the last groups out. The sampler names a server that cannot lie by its key's file, which has its number within its agency, so it told only 67 apart.

**Why the last were last.** In the calm, the eight last groups were all on the same four machines, three of whose hosts took 31 to 33%. They had no more crossings than the others. In the first peak, 15 of the last 20 had lost a seat to the split or the liars.
In the second they were on different machines, and seven of the last eight were close together on the map. That points at their one observer, since a driver's host took up to 37%. The commands' tail of 22 s was not traced.

**What stands in the way.** The calm's slowest 1% is 23 times the limit, and the stampede's 30 to 64 times.

1. *A thread waits for a core twice as long as it runs,* on machines that are two thirds busy, since 22 servers wake at the same instants of each tick. A server's cost fell by only [5%](page-faults.md), and its profile is flat.
2. *Packets* fell by [a fifth to a third](packets.md), and wakes not at all. The floor is about 45 packets a tick, where a server still sends and gets 69 to 87.
3. *A group with two slow hosts* is as slow as the better of them. Nothing moves a seat off a slow machine.
4. *A hot destination* takes half of a stampede's time, and a quarter of its work is [packing that needs no region](sketches.md).
5. *Clients.* One that writes to a region [reads all of its notices](visits.md), on one thread.

## With reports, recorders and pages

These are cuts of `cinderline-field.toml`, with its stampede and no fault, built with no LTO. Each is one run, which passed its audit. Times are typical, and then the slowest 1%.

| | `8fe805de`: 100 s, with recorders, pages and a reader, and drivers of 5 cores | `412b5d87`: 40 s, reports alone, and drivers of 8 cores |
| --- | --- | --- |
| reports applied, of a million a second | 20,000 | 860,000 |
| reports that failed | 96% | 7% |
| handoff outside the stampede, ms | 206; 890 | 256; 5,946 |
| in the stampede | 837; 1,381 | 1,221; 2,086 |
| command | 849; 123,619, and 17% unanswered | 316; 13,313 |

A transfer is up to 50 more. [Visits](visits.md) made the difference in reports. The second run's late groups were neighbours on the map and made their blocks, so their observer was probably late.
In the first, [the pages](many-pages.md) waited 14 s for a view. A new gateway had the whole world's density in 1.5 s, and a name in 1.6 s.

### The five minutes, at `71648103`

`cinderline-field.toml` was played whole, with its faults, drivers of 8 cores, eight recorders, 500 pages and a reader. **It has no verdict, and no figure for handoffs or reports.**
The judge took in only half of real time, and was killed when it had filled its 32 GB.

| | |
| --- | --- |
| servers | 161 cores. They sent clients 849 MB/s, and each other 217, of the 1,500 that their links carry |
| recorders | **up to 133 to 153 s behind, and one 320 s** |
| the pages' gateway | 6 cores and 8.8 GB |
| a page's median wait | **7.6 s for a view,** 1 s for the status, and 41 ms for the density. None of the 26 pages that were due a check could be checked |
| a page's traffic | 0.4 to 0.7 Mbit/s |
| a new gateway's first density | 1.2 s, and exact |
| a name | 2 s from cold, and then 830 ms |
| a watch of all aircraft | a p99 lag of 601 ms, on 5 MB/s and 79 MB |
| a snapshot of 1,024 regions | timed out after 98 s |

Why the recorders fell behind was not traced. In the run of 100 s, whose reports nearly all failed, they had kept within 6.3 s.
