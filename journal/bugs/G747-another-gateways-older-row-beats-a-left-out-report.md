# G747. Another gateway's older row undoes a report that was left out

**State:** open

**Found by.** The author of the fix of [G742](G742-an-older-row-undid-a-left-out-report.md), of which it is the rest.

**How it showed.** A report from T+40 is left out. A report or removal from T+20 through another gateway, or after a restart, is then applied. The next report puts the entity right.

**Cause.** Only the gateway that left the report out knows of it.

**Not taken.** Sending the report is what a tolerance is there to save. A cheaper row that only renews an entity's tick needs a new format.

**Tests.** `a_report_that_was_left_out_supersedes_another_clients_older_row`, which is expected to fail.
