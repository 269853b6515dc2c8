# T15. Enrolling again left new keys with no card

**State:** fixed

**Found by.** A second reader, attacking the fixes of [T4](T4-forged-branch.md) and [T11](T11-half-written-files.md).

**How it showed.** An agency that had lost its keys enrolled again in its folder, as it should for a branch. That failed on its old card, and the next try failed on the new keys.

**Cause.** The keys were made before anything had looked for the card.

**Fix.** `baton enrol` looks first, and says what to do.

**Cost.** None.

**Tests.** `an_agency_that_has_lost_its_keys_enrols_again_and_all_check_the_same_branch`.

**Attacked.** By reading only. Nothing was found.
