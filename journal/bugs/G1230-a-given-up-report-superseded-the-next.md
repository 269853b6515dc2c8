# G1230. A report that was given up superseded the next one

**State:** fixed

**Found by.** Trials of [calls that are given up](../given-up-calls.md), on real processes with no fault.

**How it showed.** A caller gave up a report with no tick, and at once sent another for that key. That was answered as superseded, and the entity stayed where the old one had put it. It took 3 of about 80 such pairs, with and without an id.

**Cause.** Both were given the same tick, and of two rows from one tick the first wins. The old one had been signed just before the next tick fell due, so it could not be taken back.

**Fix.** When a row is given up too late to be taken back, later rows with no tick are dated after it. A row is signed only once its tick is certified, so no date runs more than a tick ahead for this.
It then took 0 of 3,100 pairs. With hang-ups over HTTP/1 and no id it took 1 of about 400, on an overloaded machine. That fits [the limit](../../docs/limits.md#calls-that-are-given-up) for a hang-up that the gateway sees too late.

**Tests.** `an_undated_report_that_is_given_up_at_any_moment_does_not_supersede_the_next`, which fails without the fix.
