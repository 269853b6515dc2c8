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

**This weakens promise 86 at the edge.** Its old words: "A report's place must be in the world. Its tick is now by default. It may be up to 2 s ahead, and then takes effect at once, worked back to now."
A row that would be worked back to outside the world no longer takes effect at once. A second tester of the clients read the fix, judged that a fair price for promise 73, and measured it on real processes:

- A sender with one thread, which has a new car enter in each call, saw its lead fall from 30 ticks to 6.
- A row that was sent while the clock ran, and that a pause overtook before its entry, failed as `paused` after 6.2 s. Before the fix it was applied.
- The table in `docs/reports.md` still said "at once", and the page left out that the key's later rows and the call's answer wait. It now says both.

**Two regressions.** The same tester reported one key twice a second, 38 ticks ahead and 1 m inside the edge, in calls that did not wait for each other. So each row's line entered later than the last one's. Nothing confirmed was lost.

| | With the first fix | Cause |
| --- | --- | --- |
| Speed 0.25, no fault | None of 60 calls was answered in 30 s, and the entity stayed on its old report | A bulletin was taken back after 5 s of wall time, before its entry, and made anew from the newest row |
| A halt, with `--timeout 5` | None of 60 was answered in 30 s. The first was `unknown` after 35.8 s | The newest row's wait counted as getting on for all the key's rows |

One rule mends both (`review_flights`). While a bulletin waits for its entry, the clock runs and its region has not stalled, it is kept, and the rows of its keys get on.
Counting only each row's own entry would not do: at a slow speed, a row that waits behind another would end as `unknown` with no fault.
On real processes, the slow stream's calls now end as `applied` or `superseded` in 7 to 14 s, which is one or two waits for an entry. In the halt they are `unknown` after 5 to 6 s.

**Tests.** In `crates/client/tests/session/reports/edges.rs`. `an_entity_that_is_reported_ahead_as_it_enters_the_world_is_where_its_report_puts_it` and `a_report_is_not_left_out_for_a_line_that_its_entity_will_leave_at_the_edge` were seen to fail without the fix.
`a_stream_of_reports_that_wait_to_enter_the_world_is_applied_at_a_slow_speed` and `a_stream_of_reports_that_wait_to_enter_the_world_ends_as_unknown_in_a_halt` were seen to fail without the mend of the regressions.
