# G742. An older row undid a report that was left out

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A report from T+40 was left out. One from T+20 then moved the truck by 30 m, and a removal from T+20 retired another.

**Cause.** A report that was left out did not count as the newest.

**Fix.** It does. A removal from before it is superseded, once the region has shown that the key has the same entity.

**Cost.** None. The region never hears of such a report, so an older row through another gateway is still applied. Telling the region would cost what the tolerance saves.

**Tests.** `a_report_that_was_left_out_supersedes_older_rows`.
