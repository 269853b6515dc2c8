# L2302. The judge does not allow for reports that a late pause makes unknown

**State:** open, in the simulator's judge

**Found by.** [A sweep of the simulator](../seeds-of-format-11.md) at `2a3e9ae8`, in seed 1000000010971012115.

**How it showed.** All four rows of the batch that must get through after the healing ended as `unknown`, within a second of being sent.

**Cause.** The council proposed a pause at tick 82 at 6.0 s, in a storm that healed at 8.0 s. It came into force at 9.778 s, when the regions had reached tick 156. Why the council took so long was not traced.
The rows were for tick 146. A client ends as `unknown` the open rows from ticks that a new schedule gives up (`Reporter::follow`), and the batch ended 5 ms later. That answer is true, and no row had been confirmed.
The judge sends the batch again after a late pause, but only if a row was refused as `paused` (`lab/simulator/src/clients/reporter.rs`).

**Not fixed.** The judge should also send the batch again if it ends as `unknown` while the schedule is being changed.

**Tests.** `a_late_pause_does_not_fail_the_closing_reports` was expected to fail. Format 12 gave its seed other luck, and none of its 50 takes shows this now, so it must pass. That is no fix, and a seed that shows it has yet to be found.
