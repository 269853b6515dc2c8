# K91. Older failures that were never explained

**State:** not reproduced. Their causes stay unknown.

**Found by.** Various runs, gathered in [older faults](../older-faults.md).

| what failed | what is known now |
| --- | --- |
| seed 3090814, on a version that was never merged | It passes at `cf6b6b27`, but draws other faults. |
| a fork drill and three tests of commands, in a minute with a full disk | The logs are lost. The drill had a race of its own, [L11](L11-fork-drill-missed.md). |
| a slow liar kept the lead | The record is lost, and [accounts](../accounts.md) have replaced the rule that judged it. `lab/drill/tests/leaders/searching.rs` finds no such plot. |
| 115 changes of leader in Lithgow | Not run again. The machine was overloaded, and a hold-up of 0.1 s moves the lead today ([K63](K63-the-lead-moves-in-calm-worlds.md)). |
| a status that was 15 ticks old ([G185](G185-an-old-status.md)) | Not run again. |

**Tests.** None was added.
