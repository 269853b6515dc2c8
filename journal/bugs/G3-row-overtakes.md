# G3. A late `baton inject` let a row overtake one that names `@1`

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Three rows were due together: spawn a bus, board `@1`, alight. The alighting went first and was rejected, and the person stayed aboard.

**Cause.** A row that waited for a spawn's answer was passed over, and held nothing back.

**Fix.** Such a row counts among the earlier rows of [G2](G2-expired-row.md). It does not while the spawn still awaits its own time or cue, since that may be never.

**Cost.** That of G2.

**Tests.** `rows_for_one_entity_keep_their_order_when_the_player_starts_late`.

**Attacked.** Read with [G2](G2-expired-row.md). Nothing was found.
