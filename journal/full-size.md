# Crews and the one vote at full size

## What one machine could tell

`cinderline-field.toml` was scaled to 40, 200 and 800 servers, with a twentieth of the entities and commands for each server, two ticks a second, and no delay or faults.
The machine had 32 cores, and other work.

| servers | thousandths of a core for each | MB each | kB/s between servers, each |
| --- | --- | --- | --- |
| 40 | 19 | 24 | 28 |
| 200 | 17 | 22 | 31 |
| 800 | did not fit: the load rose to 760, and the run could not be checked | | |

By a mistake in scaling the file, the 200 servers had 256 regions and not 1,024. So this shows no growth from 40 to 200, and does not rule it out.

## What only more machines can answer

At 20 ticks a second the exercise needs about 105 cores, which is 20 times `field.toml`'s 5.3.

1. Does a handoff still take one tick when 22 servers share a machine and its link, and all have their ticks at the same instant?
2. Does anything grow with the number of servers beyond 200: the council's gossip, proofs of lies, or links?
3. Do leaders keep their accounts on machines that are half busy?

The smallest set-up that the release can play too is that of [the last runs](whole-exercise.md). Runs of 45 s come first.

## The first run had no verdict

At `066d6f8d`, 20 drivers of 3 cores were saturated, and got answers to a tenth of their commands. The host took over half of the time of two of the servers' machines.
The servers took 126 cores on the 35 machines that reported, and 270,000 entities crossed each second.

So the next question is what the drivers spend, and what the servers do once their clients keep up. A quarter of the exercise on 12 machines of 6 cores has the same load for each core.

That quarter had the same mistake, and so 256 regions. Its two runs with faults did not start. Fifteen calm seconds on uncapped links gave a handoff of 67 ms at p50 and 134 at p99 (transfer 184),
a tick lag of 53 and 92, and 30 cores. Every command was answered. Of 135 changes of leader, 107 came in the first two seconds.

## The bottleneck: searches

The first run's profile had `Index::find` at the top, with `Region::sight` near it. One command in 800 names an id that was never issued. The client then asks every server, and each looks in all its regions.
Both the number of such commands and the price of each grow with the world. By count, each of 800 servers was asked 400 times a second, and a client that fell behind had ever more searches open.

| option | verdict |
| --- | --- |
| Ask the birth region to reject the command first. | Not built. Colluders there could then disown an entity that lives elsewhere. |
| Space a client's searches by a millisecond for each server, and let the ids that come meanwhile share the next. Servers look them up together. | Taken (`8eea85d1`). At 800 servers, a command for a lost entity can wait 0.8 s longer. |

With that change, 18.8 million of 19.7 million commands had been answered when the drain ended, against 1.9 million, and `Index::find` left the top of the profile.
**This is not the gain of the change by itself:** the machines were others, and the drivers had 5 cores and not 3. That run has no times either. The judge works at two thirds of real time, and my script stopped it too soon.

## In turn with the release

One run each on the same machines, `a952620e` first. The scenario was cut to 45 s: calm for 17, then 6 of the stampede, 4 of the split and 5 of the lying agency, with rests between.
[The manual](../docs/performance.md#the-whole-exercise) has the table. The servers' machines were 64 to 85% busy, and 74 to 90% with the release.

**The machines' clocks were not compared, and the times are too low.** The median tick lag was 19 ms, though two hops take 30 and the quarter gave 53. So the drivers' clocks must have been behind the servers', by 11 to about 35 ms.
That bears on both builds alike, and not on stalls, cores or bytes. The next run should measure the offsets.

The release's drivers left 636,275 commands unanswered. The new code answered all, and its median handoff was within a few ms of its tick lag, so most handoffs still take one tick.

## What is next

- **CPU.** A server costs 0.18 of a core here, against 0.13 in `field.toml`. A split needs the lab's own build of the server, whose share of that was not measured. The tunnel between the machines takes a further sixth of each.
  The profile is flat: the allocator leads it, with 6% of the servers' time. All 22 servers of a machine want a core at the same instant of each tick.
- **The calm p99 rose to 567 ms just before the stampede,** and was not traced.
- **Clients choose the same seats.** In the quarter, agencies sent between 2 and 23 MB/s to clients. Blocks to clients are nearly half of all bytes.
- Not run: the five minutes, three runs of each build, recorders, a gateway and position reports. The four clusters took 108 core-hours, half of it for runs with no verdict.

## On one machine, against the release and the baseline

`a952620e` ran in turn with each, for 15 s. In the second turn against the release, the machine waited 77 and 38 s for its cores. Every audit passed.

| scenario | code | p99 handoff | p99 transfer | cores | network, MB/s | disk, MB/s | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| field | `89dbdb8d` | 98, 104, 104 | 148, 154, 154 | 8.3, 8.6, 8.8 | 34 | 29 | 2,350 |
| | new | 57, 106, 56 | 107, 156, 106 | 6.1, 6.4, 5.4 | 27 | 27 | 2,420 |
| evacuation | `89dbdb8d` | 10, 19, 9 | 60, 69, 59 | 7.9, 9.1, 6.8 | 34 | 31 | 2,300 |
| | new | 9, 10, 9 | 59, 60, 59 | 5.8, 5.9, 5.0 | 26 | 28 | 2,390 |
| evacuation | `d4a333e` | 65, 64, 63 | not reported | 6.2, 5.9, 5.6 | 135 | 818 | 1,920 |
| | new | 8, 9, 8 | 58, 59, 58 | 4.9, 5.2, 5.0 | 26 | 28 | 2,380 |

`field` gave 51 to 52 ms in [earlier runs of 60 s](one-tick.md). Whether the host, the shorter run or the code accounts for the difference was not settled. A fresh `make build` took 188 s.

Of 6,540 new simulator seeds, two failed because an honest server handed a calm region over: 20000000800500338 and 800510221. Seed 20000000000002001 leaves five commands unanswered, as it did at `066d6f8d`. None of the three is traced.
