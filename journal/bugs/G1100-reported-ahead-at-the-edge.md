# G1100. An entity that was reported ahead as it entered the world ran ahead of its line

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A tanker flew in over the west edge at 100 m/s, and was reported 1.5 s ahead with a tolerance of 1 m. Its first row, at x = 10, was `applied`, and the snapshot of that tick had it at 105 to 110.
The next seven rows were `left_out`, each about 100 m from where it was shown. Format 9 has it too.

**Cause.** A region works a report to the tick that plays it. If that place is outside the world it takes the nearest inside, and starts the motion there at full velocity. So the whole line was shifted.
The tolerance compared the lines as they were reported, and so took the entity to be on them. For the same reason it could leave out a row ahead whose entity would stop at the edge before then.

**Fix.** Stored blocks must execute as they did, so it lies in the client (`reporting/edges.rs`). A report is dated for the first tick in which its line is in the world. Such rows go in bulletins of their own, which do not count as a backlog, and
their wait counts as getting on. A row is not left out if the last one's line meets the edge within a second of it. [G1101](G1101-a-late-report-slides-along-the-edge.md) is the way out of the world.

No report that is played at once could do it: a velocity that reached the place in time would be wrong from then on, and a second report from the same tick is superseded.

**Cost.** A call with such a row is answered when its entity enters, which is up to 2 s of the exercise later, and never after the row's own tick. The key's later rows wait for that. A client of an earlier release still has the fault.

**Tests.** In `crates/client/tests/session/reports/edges.rs`. `an_entity_that_is_reported_ahead_as_it_enters_the_world_is_where_its_report_puts_it` and `a_report_is_not_left_out_for_a_line_that_its_entity_will_leave_at_the_edge` were seen to fail without the fix.
