# G4502. A dead caller's report can supersede the next program's undated row

**State:** open

**Found by.** The author of the order of writes, by reading.

**How it showed.** It has not been seen. Just after a kill, the next program's removal or report with no tick would be answered `superseded`.

**Cause.** Two gateways' dates differ by as much as their times are uncertain, so the dead caller's row can have the later date.

**Fix.** Not tried.

**Tests.** None yet.
