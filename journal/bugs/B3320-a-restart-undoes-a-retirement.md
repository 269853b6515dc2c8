# B3320. A TAK bridge's restart brings back markers that staff have retired

**State:** open

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** All five came back, with no new event. Format 11 does the same.

**Cause.** A thing that has no entity is reported, even at a place that this world has had.

**Proposed fix.** Save that the world confirmed the row, and give such a thing no entity until a new event.

**Tests.** `test_a_restart_brings_back_no_marker_that_staff_have_retired` is expected to fail.
