# G11. `baton inject` lost a row that fell due as an outage began

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Servers lost power a moment apart, and the player sent a row while half of them still answered. After the resume the row was `unknown` for good, and never played.

**Cause.** The resume set the clock back, so the client gave the command up. The player looked for its answer in ticks that had yet to be played, and found none.

**Fix.** The player then does what it does after a crash: it starts a new client, and sends the very same command again. That can apply only once.

**Cost.** The row applies when its tick comes round, which is as long after the resume as it was sent after the outage began.

**Tests.** `a_row_that_falls_due_in_an_outage_is_played_after_the_resume`.

**Attacked.** Read for a row that could apply twice once the client is replaced. It keeps its id, so it cannot.
