# A start that does not read its history

## The problem

A start checked and indexed every segment before it listened, at 6 to 7 s for each GiB ([R725](bugs/R725-full-history-slows-restart.md)). Beside a dead mate, its whole group waited for that.
The aim was 2 s, whatever the history.

## The options

Only the last was built, so the others' costs are estimates.

| option | verdict |
| --- | --- |
| read the segments on several cores | Still grows with the history, and a server is sized for about one core. |
| a file beside each segment with its index | About 1.4 million blocks for each GiB must still be loaded. It is a second thing to keep true across crashes, and no start would find rot any more. |
| read backwards until there is enough | Needs no hint, but the skipped sequence numbers need a new record in any case, and the log's entries only make sense forwards. |
| **read from a segment that the log names, and the rest in the background** | chosen (`store/opening.rs`, `store/backlog.rs`) |

## Why it is safe

- **Votes.** The store already had a rule for when damage costs no vote: three heights of votes, and the blocks from the checkpoint on, lie after it. Unread segments are held to that rule.
  The running server works out the oldest segment that it needs, and logs that in each new segment's `Opening`. The start works it out again from what it has read, and reads everything if it falls short, or meets any damage.
- **Small state.** Each segment already restated fences, the council's votes, the clock, stamps and proofs. The opening adds the skipped sequence numbers, which expose old disks, and the ages of the log's parts, without which frequent restarts would stop trimming.
- **Damage.** The backlog gets the same checks as before: each flush's keyed hash, the chain of sequence numbers, and the events' CRCs. A block is not served until its segment has been checked.
  If the newest checkpoint is damaged, the start reads the backlog at once, since it needs the blocks after an older one.
- **No false "gone".** Until the backlog is read, clients are told `CatchingUp`, and a mate's backfill gets silence instead of a refusal, since it remembers refusals. Nothing is trimmed or compacted, and nothing below the oldest indexed block is backfilled.
  The server says `restoring` until the ticks that it owes are indexed.
- **A disowned past.** The backlog is indexed newest first, so a `Disowned` record is met before the blocks that it disowns, and a block that was logged twice keeps its later place.
- **Crashes.** The backlog writes nothing but notes of damage. The opening is an entry of an ordinary flush.
- **A disk that would fill.** A server that always stops before its backlog is read never trims. Openings count such segments, and after two and an eighth of the log a start reads everything.
- **Older formats** have no opening, and are read whole until a new segment is all that a start needs. Operators' commands always read everything.

## The result

Four servers, 24 regions and 100,000 entities on four cores of a busy machine, with 974 to 997 MiB each in `/dev/shm`. One mate was frozen, and server 2 was stopped and started at once.
It was a release build without LTO. The old way is the same program with the hint switched off, on the same disk, and the two took turns.

| | until it listens, s | its group waits, s |
| --- | --- | --- |
| reading everything | 4.75, 3.73, 4.44 | 5.64, 4.61, 5.32 |
| **from the opening's segment** | 0.59, 0.69, 0.51 | 1.49, 1.57, 1.40 |

The healing script for a large history, stopped at 308 MiB, gave waits of 1.4 to 1.6 s in eight restarts.
The backlog was done about 10 s after the start. Meanwhile a watcher's longest gap between ticks was 0.06 s. A real disk with a cold cache was not timed, and nor was a larger history.

**A wrong guess** was that all backfilling could wait for the backlog. `the_last_ticks_are_kept_though_every_holder_in_turn_jumps_to_a_checkpoint_during_a_change` failed: a server that has been away
must fetch what it missed before its mates trim it. Only the gap that the backlog itself may fill now waits.

**Another** was that a start could leave all the ticks that it owes to clients. Six fault tests ask for those at once, or within a second, and were told `CatchingUp`. Reading all of `keep_ticks` would cost a busy server an estimated second more.
So a start reads up to 16 MiB further for them (`Store::index_owed`). That is all of them in a small world, and in those tests. In a large one the rest follow within a second or two. The table is from before this change.

## What remains

- A start still loads each region's checkpoint and executes up to a minute of blocks again, and beside a silent mate it waits 0.8 s before it votes. Neither grows with the history.
- [R1870](bugs/R1870-a-halted-region-slows-a-start.md): a region that is halted beside running ones holds the first segment back.
- The backlog is read at one segment a heartbeat at most, about 80 MB a second.
- A start just after a seat was given or taken may read everything, until that region has a checkpoint with a block after it.

## Tests that changed

- The store's test rig now starts as a server does, and then reads its backlog. So every older test of damage, crashes and trimming runs against the short start.
- `a_start_does_not_wait_for_history_that_only_the_budget_keeps` was expected to fail. It passes, and also requires that the unreadable segment stops the server later.
- `running_regions_are_never_copied_and_a_halted_one_once_in_a_while` took more than 200 unflushed bytes for a copy, which an opening exceeds. It now asks the segments whether anything at all was copied.
- The tests of whole servers keep no history beyond `keep_ticks`, so their starts leave little or no backlog. One new test restores old files to have one.
- Two planted bugs follow lines that were reworded, and `lab/planted/starts.toml` has seven new ones.

## A second reading

A reader who did not write the change found no way to lose a vote, a lock or history, or to take an old disk for a current one.

- The two older tests that changed are as strict. The rig's `open` takes the short start, so the whole reading is now tested only by comparison with it, and through the operators' commands.
- The new test of whole servers requires silence and then some answer, which may be a refusal. No test has a mate fetch a block that was in the backlog.
- The runs on real processes are in [the outside runs](outside-runs.md). They had no halted region, no change of seats, no named recorder, no reused segment and no lost write.
