# O7. Rows that fell due in an outage were never played

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** In 29 of 43 runs of the witness, rows ended as `unknown` though the player was never down, and the rows that named them were skipped.

**Cause.** That of [G11](G11-row-in-outage.md).

**Fix.** That of G11. Two such rows for one entity cannot swap, because the second waits for the first ([G2](G2-expired-row.md)).

**Cost.** That of G11.

**Tests.** `rows_that_fall_due_in_an_outage_are_played_after_the_resume`.

**Attacked.** With [G11](G11-row-in-outage.md).
