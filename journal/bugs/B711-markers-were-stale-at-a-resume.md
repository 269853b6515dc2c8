# B711. The first Cursor-on-Target round after a resume could be stale when it was sent

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** After a pause of 15 s, 5 of 20 phones got a round that was dated to the pause's start.

**Cause.** An event was dated by when its tick fell due, and the pause's tick stays the newest until the next one does.

**Fix.** It is reckoned back from the next tick, by the same code as for DIS.

**Cost.** None.

**Tests.** `test_taks_markers_are_not_dated_back_to_the_pause_when_the_world_resumes`.
