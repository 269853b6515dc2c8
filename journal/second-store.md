# A second store that costs no second wait

**The problem.** A second store prevents the halts that follow a power cut, so it should be the ordinary installation. But each vote waited for two syncs in turn.
The counter could take a flush's number only after the log had the flush. Otherwise a power cut could leave it ahead of a whole disk, which is what a rollback looks like ([old-disks](old-disks.md)).

## Options

| option | verdict |
| --- | --- |
| Sync both at once, and excuse a log that is one flush behind | Unsafe. A snapshot from just before the last flush is such a log, and lacks a vote that was sent. Not built |
| The same, but such a disk is doubtful | Two syncs of 2 ms fill 8% of a tick, and a group's servers sync together. So about one power cut in twelve would halt as it does with no second store. Not built |
| Keep only the flush's votes in the store | A lock needs its block, and a group that all lost it could not go on. Not built |
| **Keep a copy of the flush in the store** | Chosen |

## The rule

The store has two slots, which take each flush in turn while the log is synced. Nothing is signed until both syncs have ended. After a power cut:

| the log has flush n | the store has it | the start |
| --- | --- | --- |
| yes | either | goes on |
| no | no | goes on from n-1, which the other slot has. Nothing was signed for n |
| no, but it has n-1 | yes | writes the copy into the log, and goes on |
| it lacks n-1 too | either | finds the disk old, as before |

So the third row need not tell a torn write from a snapshot: either way, the log then has every flush. The copy has the log's keyed checksum, and names the flush before it.
A flush of over 512 KiB is counted after the log's sync, as before. The look for a machine that was put back with its memory still comes before each write, on the store's own thread.

**The price.** The store takes as many bytes as the log, about 0.4 MB/s in `field.toml`, in a file of 1 MiB that now holds some of the world's data.
An operator's command must read the store before it writes to the log, which [at first it did not](bugs/R1520-an-operators-command-made-a-whole-disk-old.md).
A copy that rots cannot be told from a torn one. So that, together with a snapshot from exactly one flush before, would go unnoticed.

## Figures

Syncs are imitated at 2 ms. The data was on a disk and the store in memory, so a real device's read before each write is not in these. It comes in series with the store's sync. All audits passed. Times are in ms, and the transfer is 50 more than the handoff.

`field.toml` for 9 or 11 s on 32 quiet cores (AMD EPYC), in turn:

| | cores | handoff, p50 | handoff, p99 | tick lag, p99 |
| --- | --- | --- | --- | --- |
| no second store | 6.34, 6.34, 5.96 | 42.3, 42.1, 41.1 | 96.5, 96.4, 95.0 | 48.3, 48.9, 46.7 |
| with a copy | 6.71, 6.35, 5.96 | 43.2, 41.9, 41.9 | 98.8, 95.5, 96.3 | 52.1, 47.3, 48.2 |

The first pair's host kept the cores waiting for 20 s. The old program's runs there failed, because the lab made their disks in the new format. So old and new were compared at half scale on 16 cores of a busy Xeon, twice each:

| | handoff, p50, without and with | p99 |
| --- | --- | --- |
| two syncs in turn | 38.7, 39.0; 39.9, 39.6 | 92.7, 93.6; 95.4, 93.4 |
| both at once | 38.7, 38.6; 38.7, 39.2 | 92.2, 91.2; 91.0, 91.8 |

**A wrong guess.** We expected the old way to cost `field.toml` 4 ms, and it cost about 1. So the gain there is within the noise. It should show where the disk sets the pace, which was not measured.

## Tests

No test was changed. The simulator's second stores now keep copies of flushes up to 8 KiB, and when a sync of the log fails, the store has been the quicker three times in four. Seeds with the default settings keep none.
The new tests cut the power at every write of a flush, tear a slot, and put a disk back by one flush and by two.

## A second look

**The copy stays.** [A model](../lab/spec/src/second_store.rs) with torn slots, long flushes, snapshots and operators' commands finds no signed vote lost and no whole disk called old, and a counter-example for each of five flaws.
Taking it out would put a second sync back into every vote, just as the store becomes the ordinary installation. Its gain on a slow disk is still not measured.
Two faults were found and fixed: [R1520](bugs/R1520-an-operators-command-made-a-whole-disk-old.md) and [R1521](bugs/R1521-a-stale-counter-in-memory-vouched.md).

These ran on real servers, with the store in memory. A power cut was SIGKILL and an emptied run folder, and a script then damaged the log's end.

| trial | result |
| --- | --- |
| Blackouts of three servers beside a dead one, under spawns. Each log was left whole, lost or tore its last flush, with or without `trust-disk --moved` afterwards, or was renamed | Before the fix, the first blackout halted the group. After it, 28 of 28 healed, with all 790 acknowledged entities and no evidence |
| A log that lacks two flushes; a store that is lost in a power cut | Old; doubtful. Each rejoined |
| Stores that format 10 wrote, after a blackout with one server dead | The group served after 1.1 s |
| A store that is full at the start, or on the data's volume | Status 2, with the cause |

Flushes of over 512 KiB were tried only in the model, in the counter's tests and, at 8 KiB, in the simulator.

## The ordinary installation

The service sets `BATON_SECOND_STORE`, and refuses to start while the folder is on the data's volume. Falling back with a warning was rejected: a volume that failed to mount would then quietly bring the halts back.
`baton serve` by hand still has none by default, since it cannot name a second volume. `baton status` lists the servers that have none, and its exit code is unchanged, because restarting one of them is still safe.

With a store, each of these bad days healed with no operator, in one run each: a restart, a reboot or a power cut beside a dead mate; a site's outage beside one; a short blackout, also with one server lost for good;
and in a pause a reboot of all, a reboot and then a death, a server that fails to boot, and a new disk beside a reboot.
