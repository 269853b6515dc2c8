# Figures of earlier code

This was `docs/performance.md` at `801818b`, and "the present code" below is that commit or an earlier one. All of it was measured on links with no cap.
[`performance.md`](../docs/performance.md) has today's figures.

With 2 million entities on 40 servers, the p99 handoff is **58 ms**, of which 50 are the tick itself, and all the servers together
use **5.7 cores** (the worst of six runs on idle machines). On earlier code the whole exercise, 40 million entities on 800 servers, had a p99 of **64 ms** while five agencies in turn died, lied or paused.
It **does not run on one 32-core machine**.

Unless it says otherwise, a figure is from a release build on one otherwise idle virtual machine (32 AMD EPYC cores, 128 GB, ext4),
which ran the servers, the clients and the audit. Signatures, TLS and syncs were on. Each figure names the commit at which it was measured.
[`scenarios.md`](../scenarios/README.md#the-report) defines the terms. `journal/earlier-figures/plot.py` draws the plots from the CSVs beside it.

**Unless a section says otherwise, its figures are from before `0d66b11`, and do not describe the present code.** They predate the changes in the
[changelog](../CHANGELOG.md), among them the quotas on bytes and motion, the new rate limits and the library's signature checks.
They were also measured on links whose bandwidth had no cap, so they do not show what a slow link does. At those commits `baton-lab run` was `baton run`.

## The present code

These are the README's figures. Each run is `baton-lab run scenarios/NAME.toml`. Every one exited 0, under the default quotas.

| scenario | commit | runs | p99 handoff, ms | cores | bounds missed |
| --- | --- | --- | --- | --- | --- |
| evacuation | `56a3dd8` | 3 | 58.1 to 58.2 | 5.5 to 5.7 | none |
| small | `56a3dd8` | 1 | 53.6 | 0.9 | none |
| wan | `56a3dd8` | 1 | 181.2 | 8.7 | none |
| stampede | `56a3dd8`, `1a7ba05` | 2 | 78.0, 74.7 | 6.0, 5.9 | none |
| split, which holds crossings for 20 s | `56a3dd8`, `1a7ba05` | 2 | 19,385, 19,381 | 4.6, 4.7 | none |
| blackout | `56a3dd8`, `1a7ba05` | 2 | 3,955, 3,883 | 0.9 | none |
| rogue-agency | `56a3dd8`, `1a7ba05` | 2 | 59.4, 59.2 | 5.8, 6.0 | the stall under `replay`: 630 and 836 ms, against 500 |
| rogue-agency, after [a fix](proven-liars.md) | `eafe347` | 3 | 58.5 to 59.9 | 5.5 to 6.4 | none, but that stall is 262, 458 and 478 ms, where the first round had 125 |
| siege | `1a7ba05` | 3 | 55.3 to 56.4 | 1.2 to 1.3 | none |

The worst honest server in those three runs of `siege.toml`, whose bounds are 400 ms, 0.5 cores, 250 MB and 12 MB/s:

| attack | longest stall, ms | cores | memory, MB | disk, MB/s |
| --- | --- | --- | --- | --- |
| wedge | 97 | 0.08 | 48 | 3.1 |
| grind | 95 | 0.29 | 94 | 2.2 |
| hoard | 107 | 0.20 | 184 | 6.2 |
| bloat | 68 | 0.11 | 120 | 9.2 |

**The defences and the library's signature checks cost cores.** Run alternately with `0d66b11`, three times each, the evacuation went from
4.6 to 5.1 cores to 5.5 to 5.7, and its p99 handoff from 56.8 to 57.0 ms to 58.1 to 58.2. Memory fell from 3.0 to 2.7 GB, and the network from
147 to 142 MB/s. About 0.3 cores of the rise is [signatures](signatures.md). The rest has not been traced.

## The earliest figures

| | entities | servers | handoffs a second | p99 handoff | cores | commit |
| --- | --- | --- | --- | --- | --- | --- |
| an evacuation, on one machine | 2 million | 40 | 14,000 | 57 ms | 4.9 | `ae8a1e2` |
| with a stampede, through three lying leaders | 2.8 million | 40 | 74,000 at the peak | 79 ms | 5.2 | `ae8a1e2` |
| with agencies 30 ms apart | 2 million | 40 | 14,000 | 182 ms | 7.8 | `ae8a1e2` |
| the whole exercise, while five agencies in turn die, lie or pause | 40 million | 800 | 295,000 | 64 ms | 76 | `ba050af` |

The first three rows are the worst of three runs on a quiet machine. On another machine the evacuation took up to 58 ms and 5.0 cores,
and the stampede up to 139 ms. A busy host misses two of the evacuation's bounds. The last row is one run of 65 s, on 168 machines.

## The bounds

Each standard scenario sets bounds on its own report, such as a p99 handoff of at most 80 ms in the evacuation. `make bench` runs the seven scenarios below, and now also `siege.toml`.
In three runs of each of the seven at `ae8a1e2`, **all 105 bounds were met** every time. Every run exited 0, with no handoff left open and no command
lost or unanswered. The table gives the range of the three runs, with times in ms. [`bench.csv`](earlier-figures/bench.csv) has each run, and those of earlier commits.

| scenario | bounds met | p50 handoff | p99 handoff | p99 tick lag | p99 command | cores | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small | 6 of 6 | 52 | 53 | 3 | 66 | 0.7 | 490 to 494 |
| evacuation | 13 of 13 | 53 | 57 | 7 | 74 to 75 | 4.4 to 4.9 | 2,955 to 2,974 |
| wan | 9 of 9 | 133 to 134 | 180 to 182 | 69 to 72 | 156 to 158 | 7.7 to 7.8 | 2,933 to 2,940 |
| stampede | 23 of 23 | 55 to 56 | 74 to 79 | 9 to 10 | 77 | 5.0 to 5.2 | 3,824 to 3,851 |
| split | 9 of 9 | 53 to 54 | 19,370 to 19,406 | 19,005 to 19,029 | 18,933 to 18,967 | 4.0 to 4.4 | 4,218 to 4,229 |
| rogue-agency | 32 of 32 | 53 | 57 to 58 | 7 to 8 | 73 to 74 | 4.6 to 4.9 | 3,286 to 3,327 |
| blackout | 13 of 13 | 52 | 3,899 to 3,952 | 3,360 to 3,410 | 3,667 to 3,744 | 0.8 | 592 to 614 |

Split and blackout show latencies of seconds because that is how long their faults last: a crossing is held while a region is cut off or has no quorum.
The thinnest margins are in evacuation: up to 77 ms against 80 for a command, and 5.0 cores against 6. **A busy host misses both.** On one such host,
8 of 12 runs took 6.3 to 7.4 cores, and over 100 ms for a command ([`cores.md`](cores.md)).
With servers and clients all on one 8-core machine, stampede and split miss several bounds, and keep every promise. In the worst such runs, at `ae8a1e2`,
the stampede's p99 handoff was 4.8 s its slow leader kept the lead for 6.0 s, and a split took 5.6 s to heal.

Three runs of `ba050af`, on another idle machine of the same size, also met all 105. Its evacuation had a p99 handoff of 56 to 58 ms and a p99 command of 74 to 77 ms, on 4.0 to 5.0 cores.
**Its stampede was slower,** with a p99 handoff of 94 to 116 ms. The cause seems to be the machine and not the code. When the two commits were run in turn on it, `ae8a1e2` gave 139, 99 and 108 ms, and `ba050af` gave 109, 118 and 120.

## Through faults

The worst of the three runs of `ae8a1e2`, in ms. [`faults.csv`](earlier-figures/faults.csv) has each fault.

| fault | longest stall with a quorum | leader replaced | healed | p99 handoff |
| --- | --- | --- | --- | --- |
| stampede: three lying leaders, at 74,000 handoffs a second | 144 | 150 | 59 | 85 |
| split for 20 s: 30% of regions | 105 | 108 | 223 | held |
| split for 20 s: 30% of servers | 104 | 106 | 1,316 | held |
| rogue agency: ten kinds of lie | 125 | 179 | 58 | 108 |
| rogue agency: a flood | 105 | 2,207 | 56 | 103 |
| a leader killed or paused | 76 | 96 | 54 | 54 |
| an agency's disks wiped, rolled back or corrupted, or its clocks wrong | 56 | 52 | 53 | 54 |
| two of a group killed for 5 s | 54 | | 652 | held |
| all power cut for 3 s | | | 652 | held |

The plots are of a later run.

![Handoff time through the stampede](earlier-figures/stampede.svg)
![Handoff time through the split](earlier-figures/split.svg)

## Against the baseline

`baton-lab run scenarios/evacuation.toml`, run in turn on `d4a333e`, the first commit that could play it in full, and on `ae8a1e2`.
[The journal](baseline.md) has an earlier such comparison.

| | p99 handoff, ms | p99.9 | cores | memory, GB | disk, MB/s | bounds missed |
| --- | --- | --- | --- | --- | --- | --- |
| `d4a333e` | 65.3, 63.2, 66.8 | 69, 66, 72 | 6.58, 5.51, 6.16 | 2.1 | 817 | 2, 0, 2 |
| `ae8a1e2` | 57.2, 56.7, 57.1 | 59, 73, 59 | 4.94, 4.44, 4.78 | 3.0 | 186 | 0, 0, 0 |

![Against the baseline](earlier-figures/baseline.svg)

## The ceilings

`baton-lab run scenarios/evacuation.toml --set duration_s=8 --set KEY=VALUE`, three times on each of two commits, alternately. Times are in ms.
A run of eight seconds shows what Baton can take in a burst, and not a rate that it can keep up. The host was busy during the third run of each. [`ceilings.csv`](earlier-figures/ceilings.csv) has lower rates too.

| set | load a second | commit | p99 handoff | p99 command | leader changes | servers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| `crowd.cars.speed_mps=[240,600]` | 348,000 handoffs | `767be16` | 92, 87, 155 | 177, 159, 174 | 6, 0, 0 | 12 to 15 |
| | | `ae8a1e2` | 74, 79, 90 | 118, 118, 129 | 0, 0, 0 | 11 to 12 |
| `crowd.cars.speed_mps=[360,900]` | 520,000 handoffs | `767be16` | 239, 339, 320 | 3,221, 27,975, 39,733 | 84, 217, 95 | 15 to 16 |
| | | `ae8a1e2` | 135, 251, 293 | 163, 223, 270 | 5, 0, 0 | 14 to 15 |
| `commands.0.per_s=396000` | 400,000 commands | `767be16` | 134, 78, 362 | 236, 185, 459 | 0, 0, 0 | 11 |
| | | `ae8a1e2` | 94, 78, 105 | 208, 199, 211 | 0, 0, 0 | 10 to 11 |
| `commands.0.per_s=796000` | 800,000 commands | `767be16` | 254, 380, 524 | 21,339, 26,799, 37,141 | 43, 82, 188 | 12 to 13 |
| | | `ae8a1e2` | 333, 354, 510 | 18,866, 16,153, 20,271 | 11, 12, 6 | 12 to 13 |

- **Crossings.** The p99 handoff passes 250 ms at about 520,000 crossings a second, which is 37 times the evacuation's rate.
- **Commands.** The ceiling is between 400,000 and 800,000 a second. At the higher rate a quarter fewer handoffs are done, and commands wait up to 20 s.
- **Past either ceiling it recovers.** All twelve runs of `ae8a1e2` exited 0 with nothing open, lost or unanswered. Three of `767be16` left commands unanswered, and one of
  those exited 1 for a lost command. That command was acknowledged at tick 996, and the audit had checked only up to tick 982. So it was probably not lost, and the audit
  made the mistake that is described under [The whole exercise](#the-whole-exercise). The run was not recorded, so this cannot be confirmed.
- **These are the ceilings of servers and clients on one machine.** Profiles on ten cores show that the threads of the commanding clients are the first to run out of CPU
  ([`overload.md`](overload.md)). `ae8a1e2` also spreads those clients over several agencies' rate limits, which is part of its gain.

## As the world grows

On 4-core virtual machines, with the clients on others. [`scale.md`](scale.md) has the commands (`baton-lab share`, `drive` and `run`)
and the caveats, and [`scaling.csv`](earlier-figures/scaling.csv) has every run. Where a cell has two figures, they are from two runs.

| | evacuation | evacuation-x4 | cinderline |
| --- | --- | --- | --- |
| commit | `342f7a1`, then with `e7e2949` | the same | `0e9af21` with `5044fb8` |
| servers, machines | 40, 12 | 160, 48 | 800, 168 |
| entities | 2 million | 8 million | 40 million |
| handoffs a second | 14,175 | 58,843 | 295,293 |
| p99 handoff, ms | 57.4, 57.1 | 58.0, 57.9 | 65.3 |
| cores a server | 0.097, 0.092 | 0.113, 0.106 | 0.094 |
| MB a server | 71 | 70 | 73 |
| sockets a server | 34 | 42 | 47 |

From 40 servers to 160, p99 handoff grows 1.01 times and a server's CPU 1.16 times. The bound on both is 1.25.

![The scaling curve](earlier-figures/scaling.svg)

**With one server on each of 40 machines,** the evacuation's p99 handoff was 56 to 57 ms and the stampede's 131 to 137 ms. Three things missed a bound there:

- Losing the leader's machine at the stampede's peak stalled its region for 441 ms, against 400. Five later tries, pausing the leader on twelve machines
  with `daccb3d`, stalled it for 119 to 206 ms.
- A split healed in 4.4 to 6.9 s, against 2, when all the clients shared one link. On twelve machines, `daccb3d` cut that from 2.3 to 2.9 s to 1.1 to 1.4 s.
- One evacuation had 49 leader changes, against 10. Its servers were started late.

On twelve machines, [real partitions and power cuts](machines.md) healed in 0.8 to 1.5 s and lost nothing.
In a [30-minute run](earlier-figures/soak.csv) of small.toml, disk use stopped growing after five minutes, and memory rose 5% in the other 25. In a longer run, at `5374efd`,
memory rose 5% from the 5th minute to the 15th, and 3% in the next 40.

## The whole exercise

**On 800 servers it met every bound, through five faults.** This is one run of 65 s at `ba050af`, on 168 machines of 4 cores with the clients on 21 more:
295,000 handoffs and 394,000 commands a second, on 76 cores and 66 GB. Over the whole run the p99 handoff was 64 ms and the longest 208 ms, and the p99 command 83 ms.
Nothing was open, lost or unanswered. It does not show endurance at that size. [`scale.md`](scale.md) has the command.

| one agency's 67 servers | regions that lost their leader | longest stall, ms | all replaced, ms | p99 handoff there, ms |
| --- | --- | --- | --- | --- |
| are killed | 294 | 83 | 65 | 64 |
| send 150 ms late | 365 | 108 | 115 | 66 |
| propose duplicates | 373 | 93 | 67 | 64 |
| equivocate | 677 | 70 | 114 | 64 |
| are paused | 305 | 102 | 111 | 66 |

**On one machine it fails.** `baton-lab run scenarios/cinderline.toml --set world.servers=48 --set duration_s=15` runs out of cores. At `767be16` all 32 were busy within seconds,
about half of them with the clients and the audit. Memory (80 GB, of which the servers had 39) and disk (23 GB) sufficed. Neither run had recovered when the 30 s for draining ended.

| one run each | p50 handoff | leader changes | ticks established | handoffs open | commands unanswered | exit |
| --- | --- | --- | --- | --- | --- | --- |
| `767be16` | 44 s | 21,160 | 240 | 1.0 million | 4.6 million | 1 |
| `ba050af` | 30 s | 2,448 | 480 | 13,804 | 1.2 million | 2 |

The first run exited 1 because the audit counted 27,219 acknowledged commands as lost. That was the audit's mistake. Its clients had fallen far behind,
and it took a command for lost even if they had never reached the tick at which it was acknowledged. Since `6313bd9` it reports those separately.
The second run exited 2 because it could not be fully checked: 2,833 commands were acknowledged after the end of the recording. Nothing in the recording contradicted any command.

## What an agency needs

From all the runs above.

| for each server, with about 20 replicas | measured | allow (extrapolated) |
| --- | --- | --- |
| CPU | 0.08 to 0.14 cores; 0.21 in wan; 0.4 at the ceiling | 2 cores |
| memory | 70 to 85 MB; 106 MB through a split | 1 GB; 4 GB to bear an agency that fills every region to its quotas |
| network | 3.4 to 4.1 MB/s, counting each byte once; 5.2 in the stampede | 1 Gbit/s, for catching up |
| round trip between agencies | p99 handoff 57 ms at 1 ms, and 187 ms at a simulated 30 ms | 30 ms at most |
| disk writes | 4.8 MB/s, and 6.8 in the stampede, with syncs under 1 ms | an SSD that syncs as fast, and bears 0.4 TB a day |
| disk space | 230 MB, level, in small.toml | 10 GB |

These are means over the servers, and one that holds a hot region needs more. Slow disks, and processors without AVX-512, were not measured.
Each of twelve agencies runs 3 or 4 servers for the evacuation, which one 4-core machine held. For the whole exercise it runs 67:
they were measured on 14 such machines, and add up to about 6 cores, 5 GB, 280 MB/s of network and 320 MB/s of disk writes.

## At `f1893fe` and `cd7c24d`, against the baseline `6e62f66`

### On real links

Twelve 4-core virtual machines, one for each agency, and the clients on a thirteenth. The round trip is 30 ms with 4 of jitter, each agency's link is capped both ways,
and each sync takes 2 ms. Packets are of up to 60,000 bytes, and the machines' processors vary. The commands are [`baton-lab share --real-links` and `run`](../scenarios/README.md#on-several-machines).

`field.toml`, at 100 Mbit/s, the baseline and `f1893fe` in turn:

| | baseline | `f1893fe` | `cd7c24d` | bound |
| --- | --- | --- | --- | --- |
| p99 handoff | 12,463, 11,337, 8,995 | 95.8, 95.3, **102.8** | **148** | 100 |
| p99 transfer | the same | 145.7, 145.2, **152.7** | **198** | 150 |
| p99 tick lag | 8,845, 5,771, 4,109 | 45.8, 45.2, **52.7** | **89** | 50 |
| p99 command | 8,398, 6,306, 4,403 | 170, 168, **180** | **205** | 175 |
| leader changes | 455, 367, 279 | 0, **16**, 0 | **24** | 10 |
| network, MB/s | 127 to 129, all that fits | 37.0 | 38.7 | 40 |
| the busiest agency, Mbit/s | 89 to 92 | 27 | **35.5** | 35 |
| cores | 3.8 to 4.0 | 4.7 to 4.9 | **6.1** | 5 |

The runs of `cd7c24d` at 100 Mbit/s are worse throughout, and took a sixth to a quarter more cores. Twenty more machines of the same provider were fully busy with seeds
for part of that time, which may be the reason. That is not proven.

Through faults. Each baseline figure is one run. Misses are in bold.

| scenario | figure | baseline | `f1893fe` | `cd7c24d` | bound |
| --- | --- | --- | --- | --- | --- |
| field-rogue: eleven kinds of lie | p99 handoff / transfer | 11,904 | **193** / 243 | **245** / 295 | 150 |
| | the worst p99 handoff in a fault, the flood aside | | **278** | **396** | 250 |
| | longest stall | | 247 | **424** | 300 |
| field-stampede: 300 Mbit/s, three bad leaders | the stampede's p99 handoff | 5,845 | 504, 455, 304 | 313 | 600 |
| | p99 transfer, of all | 5,810 | 504, 455, 350 | 352 | |
| | bystanders' p99 lag | 1,201 | **219, 200.2, 207** | 144 | 200 |
| field-siege | p99 handoff / transfer | 1,405 | 199 / 249 | **212** / 262 | 200 |
| | longest stall | 2,721 | 427 | 302 | 500 |
| overrun: more than the links carry | the stampede drains in | it does not | 18 s | 22 s | 25 s |
| | bystanders' p99 lag | 32,015 | **696** | **1,488** | 300 |
| | leader changes | 862 | **78** | 20 | 20 |

In overrun the links are filled by the destination's blocks on their way to clients, which the border's window does not see. A shorter `queue_ticks` did not cure that:
at `862af1a` bystanders lagged by 976 ms with 1, and by 1,703 with 2.

### On one machine

An idle 32-core AMD EPYC ran the servers, the clients and the audit: `baton-lab run scenarios/NAME.toml`, three times each, the two commits in turn.

| evacuation, with no delay or cap | baseline | `f1893fe` | bound |
| --- | --- | --- | --- |
| p99 handoff | 58.3 to 58.8 | 8.7 to 9.7 | 25 |
| p99 transfer | 58.3 to 58.8 | 58.7 to 59.7 | 65 |
| p99 command | 76 to 79 | 78.5, 79.5, **80.7** | 80 |
| network, MB/s | 142 | 37 | 40 |
| disk, MB/s | 187 | **53** | 50 |
| memory, GB | 2.7 | 2.4 | 2.5 |
| cores | 5.7 to 6.0 | **6.3 to 6.9** | 4 |

**The cores went up.** No part of the profile is large: regions and signatures take about a sixth each, and the kernel, the log and allocation about a tenth.
Packing costs more than the bytes that it saves. Nearly half of the disk's bytes are for prefilling the log, which ends after about three minutes ([the journal](packed-log.md)).

- **wan**, at `f1893fe`, met every bound three times: p99 handoff 75 to 76, transfer 125 to 126, tick lag 25 to 26, command 133 to 135.
- **field with imitated links,** whose packets are of 1,500 bytes, misses its bounds: p99 handoff 102 to 106, tick lag 52 to 56, and 8 cores.
  Those are three runs of 12 s at `27cd024`, built without link-time optimisation. Reno in place of Cubic made no difference.
  **A host that keeps the cores waiting costs much more:** on one such, `f1893fe` gave 174, 268 and 168, and `1b661e2` in turn with it 269, 318 and 169.
- **shelter, backlog and siege** met every bound three times at `f1893fe`, on 8 cores and under the default quotas. In shelter the last evacuee had crossed 1.4 s after the road
  opened. In backlog the slowest command was answered 30.7 s after a power cut of 30 s began.
