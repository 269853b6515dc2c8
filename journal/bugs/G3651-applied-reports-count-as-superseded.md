# G3651. Reports that took effect are counted as superseded

**State:** open

**Found by.** A tester of the limits, on real processes.

**How it showed.** With the source's link to the gateway 0.4 s late, every table that took its entities out of that region said `applied: 0, superseded: 200`. Brief freezes alone miscounted 44 rows of 2.6 million. Only the tally is wrong.

**Cause.** The destination's block shows the arrival before the source's answer is read. The row is sent again, and its own first copy supersedes it. M532 mended only the other order of those answers.

**Proposed fix.** While a row has an earlier step open, let that step's answer decide, but only for a short while. Without that bound a row that has applied would wait for a halted source, and end as `unknown`. After it, `superseded` would still include the row's own copy, which the manual would have to say.

**Tests.** `test_reports_that_cross_from_a_late_region_count_as_applied` is expected to fail.
