# R719. `branch --card` gave a retired key its agency back

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** An agency changed a stolen key, and later edited an address in its card. In the branch the stolen key retired its engine.

**Cause.** An amendment leaves a card as it was, and the card's keys were written over the members'.

**Fix.** A key that the parent has retired, an agency's or a server's, is passed over with a remark. The addresses are taken.

**Tests.** `a_key_and_a_quota_are_changed_and_an_agency_joins_with_no_server`.
