# L3055. One agency's petitions could all but halt a sound group

**State:** fixed

**Found by.** A tester that played a hostile agency, and a reader who went through [every message](../what-a-message-costs.md) that a server takes.

**How it showed.** The agency left a petition of 190,000 clauses with each server, and then repeated a short one 10,000 times a second. The servers played about 100 of 600 ticks, and used a whole core from a share of 4%.

**Cause.** For each petition, `Petitions::keep` added up the lengths of all that the agency had left, by walking their clauses.

**Fix.** A petition is measured once, when it comes.

**Cost.** None.

**Tests.** None fails without the fix, since only time shows it. `an_agency_that_floods_a_server_displaces_only_its_own_and_all_lapse_with_their_number` checks the room.
