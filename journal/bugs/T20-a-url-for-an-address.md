# T20. A URL was accepted as a server's address

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `baton enrol --server https://fire.example:7400` made a card. Nothing complained until the world had been agreed and its servers could not reach that one.

**Cause.** Everything before the last colon counted as the host's name.

**Fix.** A host's name may not have a slash, in a card, a world file or a draft of an amendment.

**Cost.** None.

**Tests.** `a_url_is_not_taken_for_an_address`.

**Attacked.** The test fails without the fix. IPv6 addresses, with a zone too, are accepted, and the test now says so.
