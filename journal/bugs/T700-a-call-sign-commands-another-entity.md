# T700. A call sign that is a number commanded another entity

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** Ten engines were named 1 to 10. The row `retire '7'` retired the engine named 8, and was reported as applied.

**Cause.** Any integer was an id, with or without quotation marks. Region 0's ids count from 0, so a small call sign is often a live id.

**Fix.** `name=7` and `id=7` say which is meant, in a list and after `baton send`. A list refuses an unsent row with a bare number that also names another of the agency's entities, at the start or by any row.
`baton send retire 7` still means the id. To check it against names would read every region, so one halt would stop all commands by id.

**Cost.** A list with bare ids now reads the genesis files, as one with names does.

**Tests.** `a_call_sign_that_is_a_number_is_not_taken_for_another_entitys_id`.
