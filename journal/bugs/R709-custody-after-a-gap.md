# R709. `baton custody` misreported the far side of a gap

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** An engine passed to another borrower in a gap, and the last loan that was shown was the first one's. For one that was retired in the gap, the recording was said to end before it.

**Cause.** Only the first stretch's opening loan was shown, and a stretch without the entity was skipped whole.

**Fix.** Every stretch gives its opening loan, which is a step with no proof if it differs from the last. One without the entity gives its end, and `gone_by`.

**Tests.** `a_custody_shows_what_became_of_an_entity_in_a_gap`.
