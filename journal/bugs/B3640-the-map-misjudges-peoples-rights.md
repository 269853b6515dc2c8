# B3640. The map misleads people about their rights

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A revoked person's page asks for the view token, and points to a file on the server. Someone who is limited to "Engine 1.1" gets buttons for "Engine 11", which the gateway then refuses.

**Cause.** `isTheirUnit` in `web/src/model/rights.ts` ignores punctuation, and the gateway does not. The page has one form for every refused token.

**Proposed fix.** Match units by the gateway's rule, and tell a person to ask for a new link.

**Tests.** `test_a_person_is_offered_no_orders_for_a_unit_with_a_like_name` is expected to fail. No test shows the revoked person's page.
