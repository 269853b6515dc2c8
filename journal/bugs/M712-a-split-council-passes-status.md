# M712. The council has no quorum, and `baton status` exits with 0

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** With eight agencies, the council's two groups were split, and the operator reached both. Nothing said `NO COUNCIL`, and a pause then failed.

**Cause.** A seat said that it voted, whoever it heard.

**Fix.** A seat that has heard no quorum of the council for 2 s says `cut_off`, and does not count. Its `/healthz` says so too.
The age of the newest entry would need no new word, but entries may be 100 s apart.

**Cost.** A client of an earlier release cannot read the status of a seat while it says that.

**Test.** `a_seat_that_hears_no_quorum_does_not_say_that_it_votes`.
