# Figures of older code

These were measured before `e46d6d56`, and not again since. [The manual](../docs/performance.md) has the current ones.

## On one machine

A 32-core AMD EPYC ran the servers, the clients and the audit: `baton-lab run scenarios/NAME.toml`. The first two rows are of `1754ce76`, and the rest of `b42098a4`.
In brackets is the release, `89dbdb8d`, which ran in turn with them. Times are p99. Every run passed its audit and lost nothing.

| scenario | quiet runs | handoff | transfer | command | cores | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| field | 3 | 51 to 52 (97 to 98) | 101 to 102 (147 to 148) | **166** (170 to 173) | **5.3 to 5.4** (7.7 to 7.8) | **27** (34) |
| field-stampede | 3 | 437 to 452 (312 to 384) | 487 to 502 (362 to 434) | 196 to 204 (178 to 202) | 6.2 to 6.4 (8.2 to 8.5) | 38 (44 to 45) |
| field-far, cut to 10 s | 1 | **182** (295) | **232** (344) | **262** (317) | 5.2 (10.5) | 27 (39) |
| field-f2, cut to 10 s | 1 | 108 (663) | 158 (713) | 198 (562) | **9.0** (16.2) | **40.01** (86) |
| evacuation, cut to 8 s | 1 | 8 (10) | 58 (60) | 76 (78) | **5.0** (6.8) | **26** (34) |

**A stampede is slower than in the release.** Its own p99 is **466 to 502** (321 to 387) against a bound of 220, and bystanders lag by **207 to 256** (112 to 169) against 150.
field's tick lag is **51 to 52** against 50, and its servers take 2.7 GB.

On a busy host, field-far's handoff reached **298**, field-f2's **798** and evacuation's **26**. field-rogue ran only there, and gave **167 and 225** against 105. Each transfer is 50 more.
[The journal](one-tick.md) has every run and bound.

## On real links

**This whole section is of older code:** `caebdde` or earlier, before [many fixes](cost-of-the-fixes.md), crews and the one vote.
The *baseline* is `6e62f66`, from [runs in turn with `f1893fe`](earlier-figures.md).

Twelve 4-core virtual machines, one for each agency, and the clients on a thirteenth. The round trip is 30 ms with 4 of jitter, each agency's link is capped both ways,
and each sync takes 2 ms. Packets are of up to 60,000 bytes. The commands are [`baton-lab share --real-links` and `run`](../scenarios/README.md#on-several-machines).
Each scenario ran three times at `caebdde`. The bounds on this page are those of that commit, and some in `scenarios/` are tighter.

| scenario | figure | baseline | `caebdde` | bound |
| --- | --- | --- | --- | --- |
| field, 100 Mbit/s | p99 handoff | 12,463, 11,337, 8,995 | **100.3**, 97.8, **103.8** | 100 |
| | p99 transfer | the same | **150.3**, 147.8, **153.6** | 150 |
| | p99 tick lag | 8,845, 5,771, 4,109 | **50.2**, 47.7, **53.4** | 50 |
| | p99 command | 8,398, 6,306, 4,403 | 174.9, 172.9, **181.8** | 175 |
| | leader changes | 455, 367, 279 | 7, **12**, 0 | 10 |
| | network, MB/s | 127 to 129, all that fits | 33 | 40 |
| | the busiest agency, Mbit/s | 89 to 92 | 25 to 27 | 35 |
| | cores | 3.8 to 4.0 | **5.8 to 6.2** | 5 |
| field-rogue: eleven kinds of lie | p99 handoff | 11,904 | 142, 127, 149 | 150 |
| | p99 transfer | | 191, 174, 199 | |
| | the worst p99 handoff in a fault, the flood aside | | 172, 186, 208 | 250 |
| | longest stall | | 177, 191, 171 | 300 |
| field-stampede: 300 Mbit/s, three bad leaders | the stampede's p99 handoff | 5,845 | 417, 416, 322 | 600 |
| | p99 transfer, of all | 5,810 | 427, 453, 369 | |
| | bystanders' p99 lag | 1,201 | 130, 158, 161 | 200 |
| field-siege | p99 handoff (transfer is 50 more) | 1,405 | 161, 185, 177 | 200 |
| | longest stall | 2,721 | 262, 304, 259 | 500 |
| overrun: more than the links carry | the longest wait of the stampede | it does not drain | 13.1, 11.6, 13.0 s | 25 s |
| | bystanders' p99 lag | 32,015 | 205, 213, 185 | 300 |
| | leader changes | 862 | 18, 10, 14 | 20 |

**These machines vary by the hour.** `4349f8a` gave field a p99 of 96 to 97 on 4.7 cores, and on the same machines 90 minutes later 148 twice, on 6.2 and 6.6.
In turn with those two, `87175c9` gave 105 and 112. The table is from the slow hours. One more run of field-stampede was void, since the last run's servers still held their ports.

At `87175c9`, once each: field-stampede's p99 was 445 at 150 Mbit/s and 2,869 at 100, with bystanders at 203 and 456. brownout met its bounds, and healed in 9.8 s of the 10 allowed.

### Distance, and larger groups

field for 25 s at `caebdde`, once each, on another twelve machines, which were slower still.

| round trip | p99 handoff | p99 transfer | p99 tick lag |
| --- | --- | --- | --- |
| 10 | 66 | 116 | 55 |
| 50 | 195 | 245 | 104 |
| 70 | 296 | 346 | 155 |
| 150 | 665 | 715 | 319 |
| 30, f = 2, at 300 Mbit/s | 357 | 407 | 206 |
| 30, f = 2, at 100 Mbit/s | 11,593 | 11,643 | 10,138 |

With [two heights in flight](two-heights.md), a group can commit once a tick up to a round trip of about 55 ms. On quicker machines, 50 ms gave 165 and a lag of 67.
At f = 2 the busiest agency needs 132 Mbit/s, and the servers 20 cores.

### The whole exercise

`cinderline-field.toml`: 800 servers on 36 machines of 8 cores for five minutes, with each agency capped at 1 Gbit/s. Every promise held in both runs, which were on different machines.

| | `cd7c24d` | `caebdde` | aim |
| --- | --- | --- | --- |
| p99 handoff when calm (transfer is 50 more) | about **215** | about **400** | 130 |
| the stampede's p99 | 1,055 | 10,151 | |
| longest stall with a quorum: in the split, and when an agency equivocates | **530, 3,632** | **862, 1,139** | 400 |
| leader changes | 4,962 | 11,213 | |
| cores | 132 | 154 | |

The machines are short of CPU, and there **the newer code is worse**. [The journal](whole-exercise.md) has short runs of both on the same machines, and the cause.

## Recordings

On 16 cores of a quiet AMD EPYC, with the files in the cache, at `8f1dcfa9`. `lab/drill/examples/long_recording.rs` made the recordings, with real regions and no servers.
Each time is the range of three runs, but for the long audit, which ran once.

| | `field.toml`, 44 minutes | the same, 2 minutes | four times the size, 2 minutes |
| --- | --- | --- | --- |
| size | 12.4 GB | 0.59 GB | 2.38 GB |
| audit | 45.8 s, which is **58 times real time** (the aim is 60); 1.5 GB | 2.8 to 2.9 s; 1.1 GB | 9.1 to 11.8 s; 3.8 GB |
| export the fires of one tick, which replays every region | 1.1 to 1.2 s, early or late | 1.0 to 1.1 s | 3.6 to 3.7 s |
| export nine regions at one tick | 0.7 s | | 0.5 to 0.6 s |
| export all 2 million entities at one tick | | 1.9 to 2.0 s | |
| custody; branch | | 1.4 to 1.5 s; 3.0 s | |

A jump in a [replay](../docs/replay.md) takes these times. They are from a test build on a machine with a load of 30 to 75, with the files in the cache, over 8 to 20 jumps.

| recording | what is shown | median, s | worst, s | memory, GB |
| --- | --- | --- | --- | --- |
| an hour of 16 regions and 160,000 people | all of it | 0.5 | 0.7 | 1.1 |
| two minutes of `field.toml` | 9 regions | 0.4 | 0.4 | 0.5 |
| | 25 regions, about the most that the map draws | 1.1 | 1.4 | 1.4 |
| | the density of all 208 | 0.2 | 0.9 | 0.2 |
| | a search of all 2 million entities | **5.9** | **8.2** (the aim is 2) | 3.7 |

## Reading through a gateway

`make bench-readers` plays `field.toml`, with 2 million entities, and gives a gateway, Redis and Arrow Flight the same two cores in turn. It checks every watch's table against a snapshot.
The servers are 30 ms from each other, and the gateway reaches them over loopback. The callers are in Python. This is one run of `aec067f9` on a 32-core AMD EPYC, and a second for the small reads.

| | gateway | Redis 7.0 | Arrow Flight 27 |
| --- | --- | --- | --- |
| 1,000 watches of nine regions, with a median of 178 entities each | p99 lag 71, on 1.6 cores and 1.05 GB | | |
| find by id: p50 (p99) | 2.2 (40), 1.8 (39) | 0.25 (0.4) | 1.0 (1.6) |
| a box of 200 m | **10.9** (57), **8.0** (49) | 1.4 (16) | 1.4 (3.1) |
| an empty box, which is the cost of "now" | 1.9 (40), 2.2 (44) | | |
| a whole snapshot's first bytes | 39 | | |
| all entities in a data frame, seconds | 2.2 to 2.6 | 4.6 | 0.65 |

A read of "now" waits for the block that is due, which is the 40 ms. Redis and Flight hold entities that stand still, and use no TLS and check no signature. The aim for a box is 5 more than "now".

The first read of the whole world takes 12 s, and to keep it in [the mirror](../docs/gateway.md#the-mirror) takes 0.6 cores and 1 GB.
**At four times that size, one gateway had not loaded the whole running world after two minutes.** Give each gateway a part of so large a world.

## Not measured on this code

field-feeds, on a quiet machine. The [journal](reports.md#figures) has what a position report costs on a busy one.

bad-days and relief; field-rogue on a quiet host; anything on real links.

wan, shelter, backlog and siege, which met their bounds at `f1893fe`; blackout; real links with packet loss, small packets or Cubic.
[`sizing.md`](../docs/sizing.md) says what to buy.
