# G282. A retirement from format 8 applied, and was reported as rejected

**State:** fixed

**Found by.** Killing an event list's player again and again just after an upgrade, on real processes. It showed in one run of four.

**Cause.** A row that was under way in format 8 is sent again under its old number, and those copies were not written down. If the entity had moved on, one applied in a region that the journal did not name.
The next run looked only in the regions that it did name, and so took `Retired` for the row's answer.

**Fix.** Before a repeat leaves for another region, the journal has that region too.

**Tests.** `a_retirement_that_a_repeat_has_applied_in_another_region_is_not_reported_as_rejected`.
