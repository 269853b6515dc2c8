# G901. A retirement that was unknown swallowed a later report

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** A `retire` ended as `unknown` in a cut. The same gateway's report of tick 270 was `superseded`, since the retirement applied at tick 287. The key had no entity.

**Cause.** A retirement counts as a removal from the tick in which it applies. It cannot always be stopped: its copy may have left, or the key's entity may not be known yet.

**Fix.** If a report came after a retirement was given up, and is from a tick in which that was under way, it is dated just after it. Its place is moved on at its velocity.

**Cost.** The new entity's `report_tick` is later than the row's.

**Tests.** `an_abandoned_retirement_that_applies_late_does_not_swallow_a_later_report` fails without the fix.
