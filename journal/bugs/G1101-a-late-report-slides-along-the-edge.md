# G1101. A late report slides its entity along the world's edge

**State:** fixed, but for the time that a report takes from its gateway to its region

**Found by.** A tester of the clients, in a fuzz of reports.

**How it showed.** A late report from (400, 201.5), heading south-west, put its entity at (0, 0). The same report in time stops it at (198.5, 0). At 10 m/s a report that was 14 s late could be off by 140 m. Format 9 has it too.

**Cause.** That of [G1100](G1100-reported-ahead-at-the-edge.md): a region brings a place that is outside the world back in by each axis alone.

**Fix.** If a report's line has left the world when its row leaves, the client sends one from the same tick that stands where the line left.

**What is left.** A line that leaves while the row is on its way still slides, by what the entity covers along the edge in the rest of that time: usually a tick or two, and more if the region stalls meanwhile.
The client cannot know which tick will play a row, and stopping entities that are only near the edge would put them there too soon. The rest needs a new rule in the region, and so a new format.

**Tests.** `a_late_report_stops_its_entity_where_its_line_has_met_the_edge` was seen to fail without the fix. `so_does_one_whose_line_meets_the_edge_while_it_is_on_its_way` is expected to fail.
