# G907. An offer by name counted a borrowed namesake

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** An agency had an "Engine 7", and had borrowed another. `baton send offer 'Engine 7'` failed as ambiguous.

**Cause.** The fix of G706 let an offer count all that the agency keeps. It must also own it.

**Fix.** An offer counts those that the agency both owns and keeps.

**Tests.** `test_another_agency_cannot_make_a_name_ambiguous_for_its_bearers_commander` fails without the fix.
