# B715. The map took a refused search for a silent gateway

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** With "Draw only these" and the tag `north,`, or over 64 regions in view, it said "No contact with the gateway".

**Cause.** Only a view renewed the contact.

**Fix.** A request that is refused as invalid renews it too. Nothing is drawn, and the footer says why.

**Cost.** None.

**Tests.** `test_a_search_that_the_gateway_refuses_is_not_taken_for_silence`.
