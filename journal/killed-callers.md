# A killed caller's doubts outlive it

These files are gone, since [regions keep the order](order-of-writes.md).

## The problem

[A call that was given up](given-up-calls.md) undid no later one only while its caller lived to remember it. For 15 s after a Python program or `baton send` was killed, its last write could undo one of the next program ([G1800](bugs/G1800-a-killed-caller-undid-the-next.md)).
The same held for a program that ended by an uncaught `OutcomeUnknownError`.

## The rule

1. Before a write may leave, its caller notes the last tick in a file, which it keeps locked while it lives. It erases the note when the write is answered.
2. A note in a file that nobody holds is a call that was given up, for every program of that agency and world with the same state folder.

So the next program fences that call if it goes through the same run of a gateway, which costs one round trip. Otherwise it waits for the last tick, and says so. Rows with newer ticks never wait.
The format is at the top of `python/src/baton/intents.py`. `baton send` has no gateway, so it writes and reads only the last tick, and uses the client's `writes_ahead` as an event list does.

## The options

These were reasoned, and only the rule above was built.

- *Every program waits 15 s when it starts.* It needs no file and covers other machines, but each `baton send` would take 15 s.
- *A file for each call.* It makes and removes a file in each call, and each caller would try a lock for every open call of every other.
- *A live program's doubts count too.* A program that keeps getting `unknown` from a halted region would then delay every write of its neighbours by 15 s.
- *A process id in place of a lock.* Ids are used again, and differ between containers that share a folder. A lock has one trap of its own: a fork inherits it, so a forked worker closes its parent's file.
- *A sync for each note.* The kernel outlives a killed process, so only a power cut loses a note. To cover that, each write would wait for the disk, to guard 15 s that a reboot mostly uses up. It is in the limits.
- *A name for the caller, which the gateway fences.* That covers another machine, but only through the same run, and two programs with one name by mistake would give up each other's calls. HTTP callers can do it already, with `baton-caller` and a generation that they keep.
- *A name that regions fence.* The old copy may reach a region that has not heard of the successor, so each entity would carry its writers' names and generations over every border.

**What no rule can do.** Take a program on one machine whose write is delayed, and a program on another that writes meanwhile. If the first is alive and waiting, its write is as good as the other's, and must apply. If it is dead, the second wants it dropped.
Until the first one's last tick, gateways and regions get the same bytes at the same times in both cases, since the link delays the hang-up too. So only the user can say that one program succeeds another, and waiting 15 s says that. A frozen program is alive, and so the same case.

That argument is wrong: a live caller can be [refused, and ask again](order-of-writes.md).

## Bounds

- A file with no note is removed by the next writer. So a finished world leaves one small file, or those of programs that were killed in a call.
- The 64 dead files with the latest last ticks are kept, and any whose last tick is yet to come. A passed tick can come again when the clock is set back after an outage, so it is not forgotten at once. A live file keeps its given-up lines in the same way.
- If the folder cannot be written, the program says so once and goes on. To refuse would stop every service that has no home. Windows has no `flock`, and is treated so too.
- If all of a world's disks are deleted and it is started again under the same id, which Baton does not support, an old note makes writes wait. The message names the file, and a wait of over 20 minutes is refused ([G1802](bugs/G1802-a-damaged-record-made-callers-wait-for-ever.md)).

## Figures

Twelve callers at a time were killed at random moments, by SIGKILL or SIGTERM, behind a relay that delayed their write. The next program then wrote to the same entity. It was Python through the same gateway, Python through another, or `baton send`. There were four real servers, on four shared cores.

| killed | delay | undone before | undone after | the next one's median time, after |
| --- | --- | --- | --- | --- |
| Python, and the next by the same gateway | 3 s | 4 of 10 | 0 of 15 | 0.4 s, with its start, and 0.6 s before |
| Python, and the next by another way | 3 s | 13 of 25 | 0 of 45 | 14 to 15 s |
| `baton send` | 3 s | 0 of 37 | 0 of 51 | 4.5 to 4.7 s |
| `baton send` | 1.2 s | 21 of 36 | 0 of 71 | 4.9 to 5.2 s |

The third row was a wrong guess: with that delay the old program was not undone either, for a reason that was not traced. So it was run again with a shorter one.

A call in Python costs this much more, as the median of 5,000 without a gateway, in three runs. A call takes at least a tick, or 50,000 µs.

| other programs' files | µs | p99 |
| --- | --- | --- |
| none | 11 to 17 | 22 to 36 |
| 8 live | 92 to 144 | 189 to 352 |
| 8 live and 64 dead | 198 to 288 | 438 to 453 |

## The other programs that write

An event list's player already writes each copy to its journal. The bridges' and `baton-sumo`'s rows have ticks, so regions order them. The TAK bridge's one command did not ([B1801](bugs/B1801-a-killed-bridges-tag-came-late.md)).

The witness does not kill callers. It has no link that delays one, and without that a killed caller's write is nearly always first.

## Tests that changed

| test | change | why it is as strict |
| --- | --- | --- |
| all that use the `Shell` of `crates/baton/tests` | each has a state folder of its own | They used the home of whoever ran them. No check changed |
| the test of a retagging in `crates/bridge/src/tracks/tests.rs` | one more step at its end | The rest is unchanged |
| `stampedes_all_over_a_patch_cost_no_more_than_one_burst_of_the_agencys_rates` | its message calls [K27](bugs/K27-a-stampede-in-every-region.md) a limit | Same load and bound, and still expected to fail |

**A second reader's verdict.** Each is as strict as before.

## A second reader's runs

Each was run once, on real processes. The killed program's removal was held in its link, and delivered after the next program's write through another gateway.

| case | what the next program did | undone |
| --- | --- | --- |
| a pause of 16 s after the kill | It was refused as `paused` at once, and waited 14.6 s after the resume | no |
| killed 20 s into an outage, which then set the clock back | It waited 33 s | no |
| another world with the same state folder | It did not wait | |
| a state folder that cannot be made | It warned, and wrote | |
| a forked pool that is ended in the midst of its calls, three times, with no delay | It wrote through the same gateway at once | no |
| a record with a tick in the far future | It waited for ever, which is now mended | |

## Other checks of this code

All were on a machine with about twice as much work as cores.

- The witness, with seed 121800 for 60 s: every promise held, through 17 faults and 34 calls that were given up.
- The 29 stored worlds of formats 8, 9 and 10 open. `field.toml`, cut to 10 s, passed its audit and missed ten of its bounds, which were for speed, cost and length.
- Of eight scripts that showed the known wrong answers of format 10, seven pass as they are. The eighth passes once it sends a caller's id.
- Of 92 scripts that showed older bugs, 84 pass as they are, and two more once their recorder is named. One shows [R714](bugs/R714-renamed-folder-is-doubted.md). That of [O83](bugs/O83-seven-rounds-failed-under-attack.md) passed, which proves little of a race.
  Five could not tell. Three wait for servers to drop a recorder's ticks, which they no longer do, and two need a program of format 8.
