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
