# From 40 servers to 800

**In short.** The whole exercise runs: 40 million entities on 800 servers, with a p99 handoff of 65 ms and every promise
audited. A server costs about a tenth of a core and 70 MB at every size. Two things missed their bounds:
healing when all the clients share one link, which is mended below, and one fail-over at the peak of a stampede, which has not been seen again.
The figures are in [`scaling.csv`](earlier-figures/scaling.csv) and [`soak.csv`](earlier-figures/soak.csv).

## How it was measured

- **Machines.** Virtual, on AMD EPYC with AVX-512, and shared with strangers: single machines lost up to 35% of their time
  in some runs, and processors vary. A sync takes under a millisecond. The network is a tunnel with a round trip of about
  1 ms, and it runs on the machines' own cores. Its process took a further 0.03 to 0.04 cores for each server, which is not counted below.
- **Clocks.** They were 2 to 12 ms apart. Before each run every machine was stepped to the judge's clock, by the fastest of
  60 round trips. Where it was measured again at the end, the drift was 1.2 to 1.8 ms on average, and 3.3 ms at most. It is not subtracted.
- **Builds.** Release builds for any x86-64, named in `scaling.csv`. The stampedes and splits used those same builds: the second
  stampede and the lost machine had the last of them. Every run below exited 0, with nothing lost, open or unanswered.

```sh
baton share S.toml --machines machines.txt --start $start --machine N --dir data --report share.json
baton drive S.toml --machines machines.txt --start $start --judge judge-host:7300    # on each driver
baton run S.toml --machines machines.txt --start $start --drivers D --report report.json
```

## Spreading the clients

With all of evacuation.toml's clients on one 4-core machine, the p99 tick lag was 16 ms. On two 8-core ones it was 7 ms
(with a later build, but the earlier one gave 7 ms with those drivers too). So the clients were being measured.

Drivers now each take a part of the map, time what they get, and stream it to one judge. The other design, a recording on
each driver and an audit border by border, was not built: it needs a second audit, and a fixed drain in place of an exact one.
The fear was that one judge could not keep up, so its backlog pushes back on the drivers and never on their clocks.
It did keep up: 0.3 cores at 40 servers, 1.1 at 160, and 5.3 cores and 15 GB at 800, with its report within seconds of the end.
A world half as large again would leave an 8-core judge behind.

## 40 servers against 160, and the whole exercise

All on 4-core machines, with two 8-core drivers for each 40 servers (one, at 800). `evacuation-x4.toml` is four evacuations
side by side. Where there are two figures, they are two runs.

| | evacuation | evacuation-x4 | ratio | cinderline |
| --- | --- | --- | --- | --- |
| servers, machines | 40, 12 | 160, 48 | | 800, 168 |
| entities | 2.03 million | 8.13 million | | 40 million |
| handoffs a second | 14,175 | 58,843 | | 295,293 |
| **p99 handoff, ms** | 57.4, 57.1 | 58.0, 57.9 | **1.01, 1.01** | 65.3 |
| p99.9 handoff, ms | 61.8, 60.0 | 67.0, 68.9 | | 71.5 |
| p99 tick lag, ms | 7.3, 7.0 | 8.0, 7.8 | | 15.4 |
| p99 command, ms | 77, 76 | 78, 79 | | 85 |
| leader changes | 0, 0 | 19, 0 | | 128 |
| **cores a server** | 0.097, 0.092 | 0.113, 0.106 | **1.16, 1.15** | 0.094 |
| MB a server | 71, 71 | 70, 70 | 0.99 | 73 |
| sockets a server: mean, most | 34, 45 | 42, 58 | 1.23 | 47, 67 |
| start-up of three servers, ms | 42 to 53 | 47 to 67 | | 81 to 86 |
| world file | 64 KB | 251 KB | | 1.2 MB |

An earlier pair, with one 4-core driver for each 40 servers, gave 66.1 and 67.7 ms, and 0.080 and 0.088 cores: ratios of 1.02 and 1.09.

- **Cinderline ran once, on an older build** than the other two columns. That build cost 0.091 cores a server for evacuation, on the
  2-core machines. It met all its bounds, with 394,000 commands a second and 1,330 ticks checked. Nothing stopped it. It had no faults and
  lasted 65 s, so it shows neither recovery nor endurance at that size. Its machines held 4.8 servers each, against 3.3, and each driver
  had twice the load.
- **Sockets do rise, by less at each step.** They are clients and the servers of neighbouring patches. The likely reason is the edge of
  the map: most of a small world's patches lie on it, and have fewer neighbours. That would explain the CPU too, with 4% more crossings
  for each server, but the two were not taken apart. Twenty times the world is 1.4 times the sockets.
- **Start-up rises by about 40 ms,** as the world file does by 1.2 MB. It was timed on one idle 8-core machine, from genesis.

### The whole exercise, through faults

One run at `ba050af`, on the same layout and with the clocks stepped as above, but not measured again afterwards. Every `share`, `drive` and `run` was given:

```sh
--set 'fault=[{at_s=5,for_s=5,do="kill",who={agency=3}},
  {at_s=17,for_s=4,do="lie",how="slow",delay_ms=150,who={agency=1}},
  {at_s=27,for_s=4,do="lie",how="duplicate",who={agency=4}},
  {at_s=37,for_s=4,do="lie",how="equivocate",who={agency=2}},
  {at_s=47,for_s=4,do="pause",who={agency=7}}]'
```

It exited 0, and [`earlier-figures.md`](earlier-figures.md) has the figures. The liars logged 894,712, 12,241 and 227,677 acts. Of the 2,036 leader changes, 2,014 were the
faults'. The judge ran up to 153 ticks behind the drivers, which does not enter any time. The servers took 75.5 cores, against 75 before: the saving of
`cores.md` did not show, though this run had 67 liars for a fifth of its time, and other machines. Since `5374efd` the commanders also spend several agencies' budgets
and not one, so the two runs are not quite the same load.

## 40 machines of 2 cores, one server on each

| evacuation.toml | p99 handoff | p99 tick lag | p99 command | cores | memory | leader changes |
| --- | --- | --- | --- | --- | --- | --- |
| first run | 57.4 ms | 7.4 ms | 70 ms | 3.3 | 3.4 GB | 49 |
| second | 56.4 ms | 6.5 ms | 77 ms | 3.7 | 3.0 GB | 6 |

The first missed its bound of 10 leader changes, as did the earlier 12-machine run, with 43. In both the servers were started
2 to 3 s after tick 0, by mistake.

| stampede.toml | p99 stampede handoff | longest stall | slowest replacement | worst p99 lag of neighbours |
| --- | --- | --- | --- | --- |
| three lying leaders, first run | 137 ms | 122 ms | 249 ms | 38 ms |
| second | 131 ms | 149 ms | 163 ms | 27 ms |
| no liars; the machine that leads `[8, 6]` destroyed at the peak | 434 ms | **441 ms** | 741 ms | 42 ms |

The last replaced the scenario's faults with one `kill` at 10 s that is never undone, and ran the shares with `--no-faults`. Its
stall is over the 400 ms that the liars are held to: see `bugs.md`. The report counts the replacement from the scenario's time, about 0.2 s
before the machine went.

split.toml was played both by the servers' own wrapper and on the real network, where healing counts from when it really came back.

| split.toml | drivers | 30% of regions: healed | 30% of servers: healed |
| --- | --- | --- | --- |
| wrapper | 2 | 0.3 s | 1.1 s |
| real | 4 | 0.7 s | 1.5 s |
| real, with `e7e2949` | 10 | 0.7 s | 2.0 s |
| real, twice | 1 | 0.6 s, 0.6 s | **4.4 s, 6.6 s** |
| wrapper | 1 | | **6.9 s** |

The bound is 2 s. In the 10-driver run, one region stalled 559 ms in the first split.

### Why one driver heals late

I first suspected redialling, but the links were up within a second. Blocks that ended 1.6 s after the reunion reached the
clients 4 s later still. The driver's link stood at its limit of about 290 MB/s for 7 s: 2 GB, where the clients had
been reading 32 MB/s. A client follows all four replicas of a stalled region, to hear at once when it resumes, and so all four
send it everything that the group then makes up. Fifty-odd clients did that through one link.

| tried, one run each | healed | the link was full for |
| --- | --- | --- |
| as it is | 6.9 s | 7 s |
| `e7e2949`: on the first full block, drop the other three | 5.6 s | 7 s |
| that, and 64 KB at most unsent in the servers' sockets | 4.8 s | 5 s |

Neither is clearly outside the spread of the unchanged code, so neither was kept. Probably the copies are on their way before
the client can say stop.

**So the servers must stop by themselves.** After a second's stall the client now sends each replica an `Await`, which ends with one block, and
follows whichever answers first (`daccb3d`). That costs a round trip at the end of a long stall. A liar that answers first and then says nothing costs a
quarter of that block's span, once. Following the spares from the present tick was thought through and not built: the client would not learn that its one
source was the cut-off replica until the group had made up everything.

| 12 machines of 4 cores, and one of 8 for all the clients; alternately | 30% of servers: healed, s | longest stall, ms |
| --- | --- | --- |
| `67dc121` | 2.28, 2.42, 2.90 | 399, 703, 554 |
| with `daccb3d` | **1.11, 1.36, 1.31** | 222, 104, 301 |

The split was the wrapper's. The old code did better here than on the 40 machines above, presumably for a faster link, so compare only within the table.

### The leader lost at the peak, again

On those same machines and with `daccb3d`, the stampede's leader was paused for 5 s at five different moments of a tick, with no liars. Its six regions
stalled for 181, 182, 172, 206 and 119 ms, each changed leader once, and the p99 handoff through the fault was 153, 133, 149, 137 and 96 ms.

## Thirty minutes

`baton run scenarios/small.toml --set duration_s=1800 --keep DIR` at `4b8efd9`, on one 8-core machine, sampled every 10 s.
It made 2.5 million handoffs with a p99 of 54.0 ms, and no leader change.

| all 12 servers, at | 1 min | 5 min | 10 min | 20 min | 25 min | 30 min |
| --- | --- | --- | --- | --- | --- | --- |
| memory, MB | 478 | 527 | 530 | 535 | 544 | 553 |
| disk, MB | 1,157 | 2,738 | 2,722 | 2,792 | 2,709 | 2,702 |

Disk and open files are level after five minutes. Memory is nearly so: the largest server stayed at 51 to 55 MB, but the sum rose 5%
in the last 25 minutes, half of it in one step. Crowds spread out as they wander, so the smaller servers may just be filling. That was not
established, and 30 minutes cannot rule out a leak of 0.1 MB a minute in each server.

A second run, at `5374efd` and on a 6-core machine, was sampled for 55 minutes. Its report was not collected, so these samples are all that is known of it.

| all 12 servers, at | 5 min | 15 min | 25 min | 35 min | 45 min | 55 min |
| --- | --- | --- | --- | --- | --- | --- |
| memory, MB | 520 | 548 | 554 | 552 | 562 | 564 |
| disk, MB | 2,591 | 2,613 | 2,583 | 2,621 | 2,627 | 2,601 |

So the rise slows, to about 0.03 MB a minute in each server. It has not been seen to stop.
