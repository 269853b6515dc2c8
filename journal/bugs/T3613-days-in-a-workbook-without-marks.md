# T3613. Days in a workbook that has lost its writer's marks are read as seconds

**State:** open

**Found by.** A reader of the limits. It is the rest of [T1004](T1004-three-hours-from-pandas.md).

**How it showed.** pandas and Polars write a duration as a number of days. If a file's formats have since been removed, a duration of two days loads as two seconds, with no message.

**Cause.** The cell then has the same bytes as a typed 2, which [must load](../ambiguous-cells.md).

**Proposed fix.** Require a unit for a workbook's durations, in the cell or as an option. That refuses files which load today.

**Tests.** None. A test of T1004 demands that the same bytes load, so it must be replaced with the fix.
