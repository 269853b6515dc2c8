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

It has since been traced: see [the recorders](recorders-at-full-size.md), [the judge](late-judge.md), [the writers](late-writers.md), [the pages](many-pages.md) and [wide reads](wide-reads.md).

## Format 11 and format 10 on the same hosts

`765e33bf` and `e46d6d56` were played in turn on one cluster, both with the profile `dist`, as root. The median host took 4 to 10% of its machine, and the worst 41 to 61%. No run broke a promise.
Two of the old code's peaks and its calm did not finish their work in time, so their audits are incomplete. Figures are p99s in ms, in the order of the runs.

| | `e46d6d56` | `765e33bf` | aim |
| --- | --- | --- | --- |
| **peak:** the stampede's handoff | 8,755; 4,778; 10,501 | **640; 277; 342** | 300, met once |
| the other handoffs | 14,336; 1,676; 2,207 | 1,006; **2,647**; 573 | |
| transfer, of all | 14,152; 3,979; 8,647 | 1,046; 2,657; 615 | |
| command | 70,998; 69,033; 69,707 | 1,150; 11,577; 10,889 | |
| commands with no answer | 2.8; 1.0; 1.3 million | none | none |
| longest stall beside the liars | 46,524; 3,996; 47,050 | 2,040; 3,843; 471 | 400, missed |
| the split heals in | never; 2,633; never | 1,463; 1,237; 797 | 1,000, met once |
| servers' cores | 138; 136; 134 | 128; 128; 131 | 80, missed |
| the busiest agency's Mbit/s | 475; 463; 518 | 555; 579; 544 | 350, missed |
| **calm,** one run each: handoff; transfer | 18,199; 18,246 | 521; 571 | 100, missed |
| command; those with no answer | 56,349; 657,831 | 919; none | 250, missed |

The old code did far worse here than in its first runs, whose calm was 641. So these hosts were worse, and the new code's calm of 338 at `71648103` was luck of the same kind.
The stampede's gain includes [its servers' priority](crowds-first.md), which was not switched off for comparison, and may be part of why the other handoffs are later than the crowd's.

The next table is of the new code, counted as above. Each cell is the typical figure, and then the slowest 1%. The last two columns had 72 machines, with half the link each.

| ms | limit | calm | best peak | worst peak | calm on 72 | peak on 72 |
| --- | --- | --- | --- | --- | --- | --- |
| handoff outside the stampede | 15 | 87; 521 | 86; 573 | 96; 2,647 | 75; 2,075 | 90; 753 |
| handoff in the stampede | 15 | | 127; 342 | 143; 277 | | 315; 565 |
| transfer | 65 | 137; 571 | 138; 615 | 150; 2,657 | 125; 2,125 | 143; 791 |
| command | 87 | 208; 919 | 208; 10,889 | 220; 11,577 | 198; 16,417 | 227; 7,309 |
| *phase:* a client has the release | 15 | 66; 402 | 66; 434 | 72; 1,940 | 52; 1,881 | 69; 623 |
| *phase:* and then the verdict | 50 | 58; 345 | 57; 311 | 59; 854 | 55; 434 | 56; 369 |
| *each tick:* half of the groups have finished | 15 | 67; 98 | 64; 166 | 69; 195 | 52; 84 | 68; 152 |
| *each tick:* 90% have | 15 | 174; 379 | 146; 371 | 335; 2,444 | 253; 650 | 187; 436 |
| *each tick:* the last has | 15 | 399; 1,066 | 399; 1,133 | 985; 4,665 | 1,486; 4,268 | 595; 2,094 |
| the median host took; the worst | | 7%; 50% | 6%; 54% | 10%; 55% | 17%; 71% | 22%; 64% |
| *a voting thread in the first 90%:* computes; sends | | 12%; 2% | 12%; 3% | 12%; 3% | 14%; 3% | 14%; 3% |
| waits for a core; for its host | | 27%; 4% | 26%; 3% | 26%; 3% | 12%; 13% | 11%; 12% |
| waits for the disk; for peers or the clock | | 7%; 48% | 8%; 49% | 8%; 48% | 8%; 50% | 9%; 51% |

**A wrong guess.** We expected twice the machines to remove most of the miss. The wait for a core fell from 27% to 12%, but the hosts took three times as much, and the tail was no better. So that test neither proves nor refutes it.

**Why the last were last.** In the worst peak, the last groups were held up by cores and hosts for 60% of the time, and made under a third of the usual blocks. Their servers shared machines.
In the best peak and on 72 machines, the last groups mostly made their blocks, and were neighbours on the map. That points at their observer, and on 72 machines two drivers whose hosts took 56% were 3 to 4 s late.
**The commands' tail is mostly the drivers'.** In the best peak, the median driver's p99 was 636 ms. The two whose hosts took 37 and 51% had 8,926 and 30,567, with their commanders awake for 93 to 95% of the time.

**What stops each miss.**

| miss | what stands in the way |
| --- | --- |
| handoffs, stalls and healing | A group with two slow hosts is as slow as the better of them, and nothing moves a seat off a slow machine. A hundredth of the crossings is two groups' worth. |
| the typical handoff, six times the limit | Threads wait for a core twice as long as they run, and each machine's tunnel is one thread that is 80 to 90% busy. |
| commands | A client writes on one thread, which needs half a core here. With less it is seconds late, though it [no longer collapses](late-writers.md). |
| cores | A server takes [three times its roofline](remaining-costs.md#the-distance-to-the-roofline), and its profile is flat. Notices and previews cost most of what [was saved](packets.md). |
| the link | More goes to clients than between servers, since a writer [reads all notices](visits.md) of its regions. |

## The five minutes, at `2a3e9ae8`

This is one run of the whole of `cinderline-field.toml`, with drivers of 8 cores, eight recorders, 500 pages and a reader. **Every promise held, and every command was answered, but the machines were overloaded.**
It had 89 million handoffs, 118 million commands and 300 million reports. The judge was up to 125 s behind, and took 24 GB.

| ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| handoff outside the stampede, with the split's | 15 | 237 | 4,278 |
| handoff in the stampede | 15 | 246 | 801 |
| transfer | 65 | 287 | 4,300 |
| command | 87 | 313 | 23,770 |
| position report | 62 | 494 | 29,967 |
| *each tick:* half of the groups; 90%; the last | 15 | 165; 598; 1,773 | 1,482; 3,193; 20,218 |

| | |
| --- | --- |
| servers | 148 cores, and 740 Mbit/s from the busiest agency. A voting thread computed for 14% of the time, sent for 3%, and waited for a core for 38%, its host 3%, the disk 4% and peers 38%. |
| faults | The longest stall was 9.5 s. The split's backlog was gone in a few seconds, but its regions were not all within three ticks of the clock at once for 175 s. |
| reports | 86% were applied, 14% superseded, and 0.2% failed. All but one failure were one driver's, whose host took 36%. |
| recorders | **1.2 s behind, and at worst 9.3,** where they had been up to 320. |
| 500 pages | The gateway took 5.6 cores and 12.5 GB. **Half of the views were refused,** and the median wait was 10 s. A page took 0.2 to 0.66 Mbit/s. Only 2 of 26 could be checked, and they were right. |
| a new gateway, whose host took 42% | The density took 5.3 s. A name took 3.5 s from cold, and then 1.3. A watch of all aircraft lagged 891 ms at p99. A snapshot of 10.6 million took 172 s, and its check against the command line did not end in time. |

The last groups were those that the split had cut off, or their neighbours. **One gateway of 8 cores cannot show this world to 500 pages that look everywhere.** Following their third of it takes about three cores, and drawing gets too little of the rest.
It takes servers that send tiles, or several gateways.

## A ninth question

What does a hop really take between two loaded machines, and do previews and an earlier timetable gain there, where packets are dear? One machine has no tunnels, and its rig charges nothing for a packet.
Two ninths of the world answer that: 176 servers on 8 machines, each with its full-size load, four drivers and a judge. The same cluster then times each change by itself.

## A tenth question

Do the changes of format 12 halve the handoff among 800 servers, and keep a lying or dead agency's harm to its own groups? A third of the world shows neither the flood of entries nor the slowest hosts.
So `91fc6f47` and the new code play the peak in turn on the full cluster, and the new code then plays the three long faults.

## Format 12 and format 11 on the same hosts

`523be3f9` and `91fc6f47` played `peak.toml` in turn on one cluster, with the profile `dist`, eight recorders, and the lease renewed every 10 s in both. Every audit passed, and every command was answered.
**These hosts were good:** the median one took 1 to 3% of its machine, and the worst 7 to 33%, where earlier runs had 10 to 16% and 46%. Their processors differed, and some lacked AVX-512. So compare only within this table.
The peak has a split, so all of its servers are the lab's own, and lack [the guided build](guided-build.md). Times are in ms, in the order of the runs, and a transfer is 50 more than a handoff.

| | `91fc6f47` | `523be3f9` | aim |
| --- | --- | --- | --- |
| calm seconds: typical handoff | 105, 79, 80 | **38, 39, 36** | half, met |
| calm seconds: p99 | 301, 239, 241 | 189, 193, 181 | half, **missed** |
| the whole run: p99 outside the stampede | 1,612, 1,331, 1,590 | **198, 210, 189** | |
| the whole run: p99 transfer, of all | 1,648, 1,360, 1,624 | 278, 269, 269 | |
| the stampede: p99 handoff | 761, 1,111, 589 | 311, 245, 346 | 200, **missed** |
| an agency lies: typical handoff in the worst second | 1,009, 690, 1,033 | **48, 52, 42** | 1.5 times the calm, met |
| longest stall beside the liars | 2,478, 2,913, 1,595 | **262, 359, 275** | 1,000, met |
| the split heals in | 1,163, 1,338, 787 | 736, 744, 793 | 1,000, met |
| command: typical; p99 | 233, 209, 211; 2,230, 1,268, 1,518 | 209, 205, 208; 590, 558, 534 | |
| changes of leader | 2,746, 2,568, 2,360 | 326, 367, 311 | |
| servers' cores | 136, 139, 140 | 143, 143, 143 | 85, **missed** |
| the busiest agency's Mbit/s | 637, 595, 628 | 518, 528, 503 | |

The new code then played each of these once. The first three have the calm's load for 75 s. All but the split ran guided servers. The old figures are from other, worse hosts.

| | `91fc6f47` | `523be3f9` | aim |
| --- | --- | --- | --- |
| an agency is killed for 10 s: longest stall | 3,958 | 242 | 1,000, met |
| another's disks are wiped: longest stall; until all vote | 3,098; 43,785 | 284; 36,509 | 1,000, met; 30,000, **missed** |
| three tenths are cut off for 45 s: heals in | 1,648 | 976 | 1,000, met |
| all lose power for 5 s: heals in; slowest command | 22,965; 85,164 | 11,315; 17,363 | 10,000, **missed**; 20,000, met |
| `calm.toml`: handoff, typical; p99; servers' cores | | 37; 188; 127 | |

In the first of those runs, one group's lag still reached 3.5 s, and a few others' 1.3 to 2 s, outside what the faults' own figures cover. That was not traced.

### Where the time goes now

These are the second pair of peaks, and the calm. Each cell is the typical figure, and then the slowest 1%.

| ms | limit | peak, `91fc6f47` | peak, `523be3f9` | calm, `523be3f9` |
| --- | --- | --- | --- | --- |
| handoff outside the stampede | 15 | 97; 1,331 | 40; 210 | 37; 188 |
| *phase:* a client has the release | 15 | 73; 874 | 31; 111 | 31; 106 |
| *phase:* and then the verdict | 50 | 61; 612 | 54; 198 | 53; 190 |
| *in the stampede:* the release | 15 | 60; 270 | 41; 112 | |
| *in the stampede:* and then the verdict | 50 | 187; 1,038 | 157; 246 | |
| *each tick:* half of the groups have finished | 15 | 66; 535 | 31; 39 | 31; 42 |
| *each tick:* 90% have | 15 | 114; 1,051 | 63; 107 | 58; 85 |
| *each tick:* the last has | 15 | 188; 2,986 | 117; 326 | 102; 325 |
| *a voting thread of the first 90%, in calm seconds:* computes; sends | | 14%; 3% | 13%; 3% | 12%; 3% |
| waits for a core; for its host | | 26%; 1% | 24%; 1% | 21%; 1% |
| waits for the disk; for peers or the clock | | 7%; 50% | 8%; 51% | 9%; 54% |

**Why the last were last.** In the peak they had lost a seat to the split or the liars. In the calm they were neighbours on the map, on different machines, and made all their blocks. That points at their one observer.

**What a hop really takes.** A datagram's round trip between two loaded machines was 36 to 41 ms, with a p99 of 42 to 68, against 33 when idle. At full size it was 47, with a p99 of 75. So the tunnels add 2 to 7 ms to a hop, and we were wrong to blame them.
Lateness is a queue for cores. In one run of the old code, groups on machines with 15 servers had a typical lag of 30 ms, and those on machines with 29 had 120. The full size has 22.

**Each change by itself.** On that uneven cluster of 176 servers, in one run each, the handoff was 113; 314 with the old code, 83; 285 with previews when late, and 67; 244 with a trial of the head start too.
The others were timed alone on one machine: [the spreading](spreading-entries.md), [the head start](head-start.md), [packets](quiet-links.md), [cache misses](cold-misses.md), [clients](reading-first.md) and [crowds](onsets.md).

**A run that failed.** At a third of the size, a build with no LTO left 493,000 commands unanswered. One driver's host took 48% of it, and its backlog outlasted the servers, which we stopped 15 s after the end.
That one driver made the whole world's p99. Clients were changed again after that, but no host was as bad in the later runs.

**What stands in the way.**

| miss | what stands in the way |
| --- | --- |
| the calm's p99, 12 times the limit | It is now the verdict, whose p99 is 190 ms where the release's is 106. We infer that a group with a head start has proposed its next blocks before a release reaches it, so the crossing waits for a later one. That was not measured. |
| the stampede | Its verdict takes 157 ms, which is the destination's three hops with heavy blocks. The first few batches make the p99. |
| cores | [Cache misses](cold-misses.md) gave 5% and the guided build 13%, but the peak took 3% more than before. A punctual group makes a block for every tick, and sends [97 packets where a late one sends 58](quiet-links.md). So what is saved is spent on being on time. |
| wiped disks, and the blackout | Catching up costs [2.2 ms of CPU a tick](onsets.md), and all 22 servers of a machine do it at once. |
