# G736. A tolerance dropped a report, though the entity was far away or gone

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A truck was reported at x=100, and then moved or removed by another gateway, or driven off. Its next report at x=100 was `left_out`.

**Cause.** The client compared with the last report that it had sent itself.

**Fix.** A report is left out only once a bulletin that left after it came has been answered, and the region's blocks from the last report up to that answer show nothing else done to the entity (`reporting/lookout.rs`).
It adds nothing to that bulletin. After a gap in the blocks it is sent. Summaries name the entities of commands, removals and handoffs, but not those of reports. So while another client of the agency reports in a region, that is read whole.

**Not taken.** Going by the blocks that have come so far is wrong just after another gateway's answer. Asking the region about each entity costs more than the report. A notice for each report would change the hash of stored blocks.

**Cost.** A call whose rows are all left out takes a round trip, and one step for each region. It fails in a pause or a halt, as other rows do. One more report is sent after each command or handoff. Two writers in one region each download its whole blocks.

**Tests.** The two in `crates/client/tests/session/reports/tolerances.rs`.
