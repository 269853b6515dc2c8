# G747. Another gateway's older row undoes a report that was left out

**State:** fixed

**Found by.** The author of the fix of [G742](G742-an-older-row-undid-a-left-out-report.md), of which it is the rest.

**How it showed.** A report from T+40 is left out. A report or removal from T+20 through another gateway, or after a restart, is then applied. The next report puts the entity right.

**Cause.** Only the gateway that left the report out knows of it.

**Fix.** A report that is left out goes as a `Renew`: its tick, and a checksum of the course that the client takes the entity to be on. The region checks that, and notes the tick on the entity.
So the client no longer watches blocks for what others do to its entities, and two writers no longer read whole blocks (`reporting/lookout.rs` is deleted).

**Not taken.** Naming the tick at which the last report applied, in place of a checksum, misses a `Drive` in that same tick. Raising `report_tick` would send each such entity to every watch again.

**Cost.** A left-out report costs 24 bytes of budget, where it cost nothing and a sent one costs 48 or 72. Each is an event. One changed course in 2^32 passes for the old one, for at most 5 s.

**Tests.** `a_report_that_was_left_out_supersedes_another_clients_older_row` and `a_renewal_supersedes_older_rows_while_its_entity_is_on_that_course`.
