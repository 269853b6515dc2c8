# A702. A report's 15 s of motion are put off while its entity waits at a border

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A car that was reported 5 m inside a closed region, coming out, stayed at the border for as long as the closure lasted. One that was let in after 20 s still moved 23 s after its report.

**Cause.** A border pauses the motion of whoever waits there, and a release or a late arrival delays it. That is right for a plan. But a report says where its entity is at each tick, whatever the border does.

**Fix.** A report's motion is never delayed. An entity that waits at a border is due in the tick in which that motion is no longer beyond the border, and is then free again.
The tick is computed once, so a crowd that waits costs nothing more in each tick. The audit demands that wake.

**Cost.** An entity that is let in late jumps to its place, as it does with any report. It took [format 10](../format10.md).

**Test.** `an_entity_that_is_let_in_late_is_where_its_report_has_it_by_then` and `a_reported_entity_waits_at_a_border_only_while_its_report_has_it_beyond`, in `crates/region/tests/region/reports.rs`.
