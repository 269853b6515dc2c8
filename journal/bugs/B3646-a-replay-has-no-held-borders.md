# B3646. A replay has no held borders

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** `held_borders` was empty where the snapshot had 1,860 held entities, and the live map had shown three borders.

**Cause.** A replay's status, in `gateway/src/replay/survey.rs`, never fills them in.

**Proposed fix.** Work them out from the replayed regions' open releases.

**Tests.** `test_a_replay_has_the_border_that_a_split_held` is expected to fail.
