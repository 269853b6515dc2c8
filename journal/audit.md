# Checking every entity at every tick

**Problem.** The audit must establish the owner of 2 to 40 million entities, 20 times a second, from
blocks that arrive in any interleaving, while a stalled region may be 30 s behind. It also judges
simulated worlds of a dozen entities. It was written from `docs/region.md`, without sight of the
region's code, which its tests use only to make honest histories.

## Decisions

The alternatives here were ruled out by arithmetic. They were not built.

- **Induction, not a table of owners.** Looking at every entity every tick is 800 million looks a
  second at full scale. So there is one census, and after it each event must preserve P1: a spawn
  takes its region's next id, an arrival matches one release, a settlement matches its verdict.
- **Regions run free.** In lock-step, one stalled region would make the audit buffer everyone's
  blocks, and check none of them if it never came back. So each region is replayed as its blocks come.
  A crossing's three parts are matched in whatever order they turn up, by comparing their ticks. Only
  commands' answers wait for the slowest region, because "first" and "in order" span regions.
- **No timer for each entity.** "Never ends a tick outside its region" is checked at the entity's
  next event: a leg is straight and a region convex, so its ends speak for all ticks between.
- **Digests, not an undo log.** A checkpoint is served minutes after its tick. Undoing 160,000 events
  a second for four minutes would hold over 4 GB at test scale. Each region keeps about 140 bytes a
  tick, and its sums still name the culprit when exactly one entity is wrong.

## Measured

`examples/throughput.rs`, which [a longer benchmark](recordings-in-parts.md) has since replaced: wandering people, one command a second for each hundred, one signature for
each 16 regions. The machine has 32 cores and **was overloaded by other builds** (load average 22 to
55). Each figure is one run. Repeats of the single-thread run of `246212f` gave 2.1 to 2.7.

| times real time | 2.03 million, 160,000 events/s, 1 thread | the same, 32 threads | 40 million, 3.2 million events/s, 32 threads |
| --- | --- | --- | --- |
| `246212f`: one ledger of commands, work every 2 blocks a region | 2.1 to 2.7 | 2.1 to 3.3 | 0.3 |
| `8656380`: 16 ledgers by client, work every 8 blocks a region | 3.4 | 4.8 | 0.7 |

I guessed that one thread could do all the commands. At 40 million, `246212f` spent 3.1 s outside its
parallel sections for 3 s of world, so no number of cores would have kept up. Hence the second row.

The test scale fits in a third to a half of one core. **Real time at 40 million has not been shown:**
the gain from threads was small, and on so busy a machine I could not tell waiting for a core from a
real limit. Measure on a quiet one, and suspect the allocator first, since facts are made on one
thread and freed on another. At test scale the profile is flat; its largest item is BLAKE3.

Once, beyond the usual tests, 600 random histories from genesis and 600 from staggered checkpoints
were audited. The audit and the region's code disagreed on none.

## A change to the audit, reviewed

`6313bd9` calls an acknowledgement past the end of its region's recording `Uncheckable`, where it was a `LostCommand`. The old verdict was wrong:
it said that a tick lacked a command without having seen that tick. No run passes that failed before, since the command still counts as lost, and the
audit, the drill and the simulator all still fail. `9cc9820` was right to take the answer out of its test, since with the answer there is a contradiction.

But **one true breach was misnamed**. If the recording showed the command applied, at a tick that the slowest region had not reached, an
acknowledgement of a later tick was only `Uncheckable`, and a drill exited with 2 and not 1. Since `bcfe802` it is a `LostCommand` again, with a test.

## Where it ends

- Blocks do not show marks or inputs, so a checkpoint's marks, remembered commands and stream hashes
  are not compared, and the reason for a rejection is not checked.
- The digests are sums of 64-bit hashes. They catch faults, but 2f+1 colluders who searched for
  changes that cancel could slip a false checkpoint or snapshot past them. P1 does not rest on them.
- What is served, and a fork of an old height, can be checked for `keep_ticks`, one checkpoint's age
  and a minute. Served things that come later are counted as `unchecked`.
- Refusals are held to the standard admission rule: closures, then quotas. `Rules` that admit
  otherwise would be reported.
- Two bits for each command, and a number for each pair of client and entity, are never forgotten.
- A passive recording does not say what was ordered, so effects are held only to the rules for all.
