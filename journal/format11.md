# What format 11 was checked against, and what it lacks

These checks ran on real processes at `765e33bf`. Later changes to the product were to the report, the SUMO bridge, the number of a recorder's threads, and one condition of the density that only moved.

| check | result |
| --- | --- |
| stored worlds and recordings of formats 8, 9 and 10 | All 8, 9 and 12 open, and match. |
| format 10's documented uses | As written, 67 work and 7 fail, each for the changelog's step that `record` needs `--unnamed`. With that, 75 of 76 work. The last met a null `time` in an export, which is another of its steps, and passed five more runs. |
| the 92 scripts of earlier bugs | 84 pass as written, two more with a named recorder, and R714's with a second store. Three wait for ticks to be dropped, which no longer happens. R710's stops where `upgrade` now asks for `--give-up`, so it shows nothing. **[R707](bugs/R707-restart-overruns-budget.md) shows.** |
| the 8 scripts of the known losses | Seven pass. The last passes once it sends a caller's id, and without one it is [a limit](../docs/limits.md#calls-that-are-given-up). |

The other checks are [the outside runs](outside-runs.md), [the seeds](seeds-of-format-11.md), [the planted bugs](planted.md), [one machine's figures](handoff-figures.md) and [the full size](where-the-time-goes.md).

## Planned and not built

- **Alarms** on entering and leaving a shape. To report each once, beside stale regions and across a gateway's restart, is a new mechanism in the watches, which were being reworked for the full size. It gave way to that.
- A scenario that packs a week's troubles into twenty minutes.
- Auditing hour by hour, and a mirror that the simulator can run.
- One runner of faults for both outside checkers.

`starved`, `relief`, `overrun`, `brownout` and `field-siege` have not been timed on the final code, nor have counts among 2 million entities.
