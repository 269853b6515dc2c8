# Changing how blocks are played

The fixes of [A700](bugs/A700-a-vehicle-that-is-turned-back-stays-held.md), [A701](bugs/A701-a-command-starts-from-a-place-never-reached.md) and [A702](bugs/A702-a-border-puts-off-a-report.md) change a block's events.
A server executes stored blocks again when it restarts or catches up, and the audit holds them to the rules. So each block must say which rules are its own.

| option | verdict |
| --- | --- |
| The format in the world file. | Worlds that exist would keep the bugs for good. |
| A mark in each block's inputs. | A block that was locked before the upgrade has none, and must still be able to commit. So replicas need a new voting rule to keep a lying leader from leaving it out. |
| A tick, written on each disk by `baton upgrade`. | Disks stop at different ticks, so the agencies would have to agree on one by hand, as for [the founding](upgrade.md). |
| The block's edition. | Chosen. Headers, votes and checkpoints name it already, and a leader that leaves out an adoption is accused of censoring. |

Only the last was built. The council enacts `Clause::Format10` unsigned, as it does `Clause::Crews`. A world of format 8 gets both in one amendment,
and the amendment with `Crews` alone, which format 9 made, is still believed. Anything else that format 10 adds to headers or blocks can ask the same edition.

- **Neighbours adopt at different ticks.** The source's edition decides how an entity is released, and the destination's how it arrives. Neither checks the other's choice.
- **The wheel of wakes knows no edition.** It finds a waiting entity whose report has left the border under the old rules too, and the tick then puts that wake off.
  So an adoption need not go through the entities, and a replica that was restored agrees with one that was not.
- **Disks need no migration.** A server marks one of format 9 as it opens it, so that the old program refuses it and does not take a new record for damage.

**Costs.** All programs are upgraded together. The amendment takes a number, so a waiting draft must be made again. The first blocks after an upgrade still have the old rules.
A motion that those have delayed keeps its delay until the next report: a car that was stuck drove out 14 s late.
The old program's refusal is misleading. It meets the new amendment's file first, and calls that damaged.

**Checks.** `blocks_of_format_9_execute_as_they_did` plays twenty odd worlds with extreme commands and reports, and compares their last blocks with what the same test gave at `066d6f8d`.
Forty more are upgraded midway, region by region, against twins that restore from checkpoints and against the audit. Nine worlds that the release stored open whole and play on.
