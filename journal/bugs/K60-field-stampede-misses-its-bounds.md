# K60. A stampede through lying leaders misses its bounds

**State:** open. Only speed is lacking.

**Found by.** `scenarios/field-stampede.toml`.

**How it showed.** Its p99 handoff was 466 to 502 ms, against a bound of 220, and 321 to 387 in format 8. That scenario needs a quiet machine, and was not run again.

**Cause.** By [its traces](../stampedes.md), the p99 is that of the batches which wait while each liar is got rid of. That takes two to six blocks longer than in format 8, by [design](../accounts.md).

**Tests.** None, since a bound on speed belongs in the scenario.
