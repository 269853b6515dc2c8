# History up to a budget of disk

## The problem

Servers kept `keep_ticks`, two minutes, whatever room they had. A recorder that was down for four minutes lost those ticks for good, and `baton status` exited with 0 meanwhile
([M160](bugs/M160-a-recorder-that-was-down.md)).

## How much is kept

| option | why not |
| --- | --- |
| a larger `keep_ticks` | It is in the charter, so a stored world cannot change it. Every new disk would have to fetch it all before it is healthy, and its size in bytes is unknown. |
| keep all that a recorder lacks | Any agency could then fill every server's disk. |
| a longer time, worked out from the budget | A start takes all that the last run wrote to be of one age, so it would all go at once. |
| **whole segments, newest first, while they fit** | chosen (`server/src/store/budget.rs`) |

A segment counts with its events, and with the checkpoints that its blocks go on from. Each region keeps its oldest checkpoint whose blocks all fit. So a running region needs nothing in a segment that
has fallen out, and compaction copies only what halted regions need, as before. With a budget of 0 the store behaves exactly as it did.

120 seeds of the simulator passed with a budget of 24 segments on every server, set by hand. It runs with none, so that its old seeds keep their course.

The extra history is not backfilled. Replacing three disks of a group within its span loses it, as would three budgets of 0.

## What it costs

One server of four had a budget of 2 GiB, and its mates had none. The world had 100,000 entities in 24 regions, and ran at ten times real time. It was a development build, on a machine with a load of 30 to 60.

| | no budget | with it |
| --- | --- | --- |
| data folder | 244 to 573 MB | 1,625 MB, growing by 3.5 MB/s at first |
| CPU from the start until it listens | 3.6 s, at 421 MB; once | 11.1 and 10.0 s |
| memory | not measured | 169 MB |

A start reads the whole log, which is 6 to 7 s of CPU for each GiB here. A profile shows no one cause: hashing takes a quarter, and the rest is unpacking and indexing. So the default is 1 GiB, and not the 2 that were first chosen.
A start that indexed old segments in the background would remove that cost, and allow a far larger default. It was [built later](short-start.md).

## Who warns

A recorder that is down cannot. A note in the world's folder would tell only a `baton status` on the same machine, and no alert. So recorders tell the servers their places once a second (`store/recorders.rs`).
The places are logged, since the likeliest loss is a morning on which the servers are switched on and the recorder is not. An agency has at most four, and they are logged only at a heartbeat.

The warning begins when the recorder is behind by half of the budget and by half of `keep_ticks`. Warning after a fixed minute would have held up every rolling restart for a recorder that was in no danger.
Only the recorder's own agency gets exit code 3, or any agency could hold up the others' restarts.

`status` first said `LOST` when a quorum lacked the next tick, since a client gives up then. A test showed a recorder that went on all the same: the fourth server still had the tick, and was asked first. It now takes all that answer.

## The finer rules at format 10

A server keeps old ticks until its data folder holds 1 GiB, and the last `keep_ticks` whatever they take. Each agency sets that for itself, with `--history-mib` or `BATON_HISTORY_MIB`.
[Sizing](../docs/sizing.md#the-disk) says how long it lasts. A recorder can go on as long as f+1 servers of each group have its next tick. One is enough if it sends the ticks faster than the world makes them, so a large budget on an agency's own servers protects its recorder. A new disk, or a server that is given a region, learns of stopped recorders from f+1 of its mates. It fetches back to the oldest, as far as its budget allows, and says `restoring` until then.

A recorder tells the servers how far it has got, and they remember that across restarts. Once half of their history is newer than that, `baton status` says
`RECORDING AT RISK`, and later `RECORDING LOST`. For the recorder's own agency it then exits with 3, and the alert `BatonRecorderAtRisk` fires.
A server has room for 256 recorders of an agency, with eight of each region. Beyond that it logs a warning, and keeps those that are furthest behind.
