# G706. Another agency could stop commands by name

**State:** fixed

**Found by.** A tester of the clients and the gateway.

**How it showed.** Two agencies each had an "Engine 7", and one offered its own to the other, unasked. The other's `baton send drive 'Engine 7'` then failed as ambiguous. A borrower could do the same to its lender, by renaming what it had borrowed.

**Cause.** Every verb counted all that the agency owned, had borrowed or was offered.

**Fix.** Those that the verb can apply to come first. If there are none, the others count as before, so that a region gives the certified reason.

**Tests.** `test_another_agency_cannot_make_a_name_ambiguous_for_its_bearers_commander`.
