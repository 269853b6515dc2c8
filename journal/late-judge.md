# A judge that is late

**The problem.** The five minutes at full size gave no verdict. The judge took in half of real time, and was killed when it had filled its 32 GB.
In a cut of 120 s it took in 155 MB/s of about 270, its cores were a fifth idle, and it grew from 9 GB to 18. Each driver grew to 3 or 4 GB.

## What grew

A judge that was late had been meant to leave the rest with its drivers. It did, but in an order that filled its own memory. This is from reading the code, and the samples only agree with it.

- **A driver sent all of its waiting commands, and then all of its waiting blocks.** While it waited for the judge more piled up, so each batch was longer than the last. The audit keeps a command, in about 200 bytes, until its block comes.
- **Each line was read as fast as it could be.** So quiet drivers got ever further ahead of busy ones, and the audit keeps every answer until the slowest region has reached its tick.
- **A driver's backlog was decoded blocks.**

## What was built

| change | gain by itself |
| --- | --- |
| A driver packs what it has every 20 ms, and the judge takes those dispatches in order of time, to within 250 ms | Not measured by itself, nor at full size. See below |
| Dispatches are compressed by zstd, at level 1 | 2.4 times fewer bytes, in a run whose servers were starved. The judge spends about 2% of its time on that |
| Each driver's newest ticks come on a second connection, which never waits | A late judge used to ask for its last snapshot at a tick that servers might have dropped, and to take a seat for healed by ticks that were minutes old |
| The audit's backlog is 256 entries a region, which is a quarter of what it was at full size. It comes in parcels | Not measured by itself |
| The audit's summaries and links grow by eighths | By arithmetic, 3.3 GB at full size where they had room for 5 |
| The judge keeps freed long buffers for a second, and a rehearsal gives it huge pages | Zeroing new pages was 6.5% of the judge at full size. Not measured there since |
| Reports are prefetched, and the report's four longest parts are made side by side | Not measured by themselves |

**The judge is no faster, as far as we could measure.** A 32nd of the scenario has 1.3 million entities, 128 regions and five drivers, and about 140,000 events a second by the scenario's rates.
On eight cores of a machine whose other cores were overloaded, 40 s of it took the old judge 0.28 cores, and the new one 0.35, or 0.28 with huge pages. That is one run of each, and about 500,000 events for each second of a core.
So on eight cores it still finishes minutes late. Its profile is flat: the entities' fingerprints are 13%, the allocator 8%, and the ledger of reports 6%.

**Being late no longer makes it grow.** These are single runs of 90 s at that size, on the overloaded machine. The slowed judges were held to half of the time that they need, and the servers of those runs were starved too.

| | the judge's MB at 10 s | at 90 s | all drivers' MB at 90 s |
| --- | --- | --- | --- |
| the old judge, on time | 304 | 477 | 635 |
| the old judge, slowed | 328 | 750 | 1,387 |
| the new one, slowed until it was 35 s behind | 456 | 595 | 789 |

The old judge's backlog did not depend on the world's size, so some of its growth here is only that. On time, the new judge grew by 1.4 MB a second and the old by 1.65, which is 10 and 12 bytes an event.
The new one starts about 100 MB higher, with its huge pages and kept buffers. How much of that grows with the world is not known.

**What it must still keep** at full size, by the sizes of its records: 9 GB from the start, 4.7 GB of summaries of the last 245 s, 13 MB a second for exact percentiles, and 0.6 GB for the order of commands.
That is about 19 GB after five minutes, and the growth above, times 32, gives 23. While any region is stalled or any observer is late, it grows by another 0.15 GB a second.

## What was not built

- **Several judges.** Commands and crossings span regions, so they would need a protocol between them.
- **Ledgers on the drivers.** Those are the machines that time the run, and they have no cores to spare.
- **A keyed fingerprint,** such as SipHash with a random key. It would save about a tenth, but the audit's findings would no longer depend on its entries alone.

## A wrong verdict

When we slowed the old judge by stopping and continuing it, one read was interrupted, and it gave that line up. It then reported the lost driver's commands as forgeries, and exited with 1.
An interrupted read is now tried again. A driver that fails still fails the run, with 2, but no command is then taken for a forgery.

## Late drivers

A late observer looks like late servers, and a late commander like a slow command. So the report has each driver's own figures, with how late its commanders offered, and how long after its tick they had each answer.
The rehearsal's table sets those beside the time for which each kind of thread was awake. The tail of 22 s that prompted this has not been traced with it.
