# G732. Reports and removals that were refused took effect

**State:** fixed

**Found by.** A tester of the clients, and a tester of the whole system under faults.

**How it showed.** A removal failed as `paused`, and its entity was gone. Reports for a stalled region failed as `unavailable` in a pause, and moved their entities after the resume.

**Cause.** A row took the error of its last bulletin. A removal's first step may have applied by then, and a report may have an earlier copy in a stalled region.
A rejection also went to every row that had been merged with the one that was sent: a spawn for another region, or a removal behind a rider's report.

**Fix.** Each row keeps its own statement, and counts the steps that have left for it and are not known to be void. A row in doubt is never refused.
It goes on waiting, and ends as applied, as refused once the doubt is gone, or as `unknown`. A rejection goes only to rows like the one that was sent.

**Not taken.** Calling every row `unknown` once it has left would hide certified rejections.
At first a rejected row also waited if its doubt could never end, and so was tried for five minutes. Seeds 10^18 + 93 and 283 of the simulator found that. It is now `unknown` at once.

**Cost.** A row that a pause overtakes keeps its caller until the resume or the timeout. A superseded row keeps its statement in memory.

**Tests.** The five in `crates/client/tests/session/reports/refusals.rs`.
