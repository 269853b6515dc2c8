# G71. `baton clock sign` succeeded for an agency that cannot sign

**State:** fixed

**Found by.** Not recorded.

**How it showed.** An agency with no servers was sent a schedule, and ran `baton clock sign`. It exited with 0 and showed the plan, but the file had gained no signature.

**Cause.** Keys without a seat are passed over, so that a folder with several can sign with the others. Nothing noticed that all had been.

**Fix.** It fails, and says why, if the schedule is still incomplete and none of its signers is ours. Such an agency can still draft a change, or put a complete one in force.

**Cost.** None.

**Tests.** `an_agency_with_no_seat_is_told_that_it_has_not_signed`.

**Attacked.** By reading only. Nothing was found.
