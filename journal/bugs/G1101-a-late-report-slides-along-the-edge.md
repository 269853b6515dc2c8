# G1101. A late report slides its entity along the world's edge

**State:** fixed

**Found by.** A tester of the clients, in a fuzz of reports.

**How it showed.** A late report from (400, 201.5), heading south-west, put its entity at (0, 0). The same report in time stops it at (198.5, 0). At 10 m/s a report that was 14 s late could be off by 140 m. Format 9 has it too.

**Cause.** That of [G1100](G1100-reported-ahead-at-the-edge.md): a region brings a place that is outside the world back in by each axis alone.

**Tried.** If a report's line had left the world when its row left, the client sent one from the same tick that stood where the line left. In made-up time that put the entity in the right place.
It failed the simulator's `two_clients_that_report_the_same_keys_leave_one_entity_for_each_with_its_newest_report`, whose judge demands that each `Reported` follow from a caller's own row by the region's rule. It was taken out, and the judge left as it is:
a line that leaves while its row is on the way would still slide, so the judge would have had to accept both places. The whole fix is a new rule in the region, and so a new format.

**Fix.** From format 11, a report's age ends at the last tick at which its line is in the world. See [the region's rules](../region-rules-11.md).

**Tests.** `a_late_report_stops_its_entity_where_its_line_has_met_the_edge`, which failed before, and `from_format_11_a_late_report_stops_its_entity_where_a_timely_one_does`.
