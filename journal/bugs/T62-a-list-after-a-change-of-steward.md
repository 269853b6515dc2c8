# T62. A change of steward stopped the old steward's whole event list

**State:** fixed

**Found by.** A second reader, attacking the fix of [M166](M166-a-steward-with-no-seats.md).

**How it showed.** A list had closed a region. Once that had another steward, the list could be neither played on nor reported.

**Cause.** Every start checked every row against the present members.

**Fix.** A row that has been sent is not checked again. Its command cannot have changed, since the journal has it.

**Test.** `a_list_that_has_closed_a_region_goes_on_when_that_has_another_steward`.
