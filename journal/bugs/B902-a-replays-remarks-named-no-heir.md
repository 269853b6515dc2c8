# B902. A replay's Cursor-on-Target named an expelled agency as commander

**State:** fixed

**Found by.** A reader of the fix of [B830](B830-a-replay-named-an-expelled-commander.md).

**How it showed.** After an expulsion, the remarks in a replay still said "Commanded by" the expelled agency. Live, they had named its heir.

**Cause.** The feed named no heir in a replay, since it did not know from when that was one.

**Fix.** It goes by the terms of the region's block at that tick, as a find does.

**Cost.** In each round, one block is read for each region that has an entity of an agency that is expelled in the recording.

**Tests.** `test_a_replay_names_the_heir_from_its_terms_on_though_the_seats_still_wait`, which was seen to fail without the fix.
