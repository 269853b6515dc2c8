# B830. A replay named an expelled agency as commander

**State:** fixed

**Found by.** A tester of amendments, on real processes.

**How it showed.** While a region awaited a newcomer, a find in a replay named the expelled agency, though its heir commanded.

**Cause.** Since the fix of M501, a block may be played by a later edition than that of its seats.

**Fix.** The commander comes from the block's terms.

**Tests.** `test_a_replay_names_the_heir_from_its_terms_on_though_the_seats_still_wait`, which was seen to fail without the fix.
