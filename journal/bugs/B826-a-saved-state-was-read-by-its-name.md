# B826. `baton-sumo` died on a saved state that SUMO reads

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** `S.XML.GZ`, a packed `s.xml` and an unpacked `s.xml.gz` each gave a traceback.

**Cause.** The fix of B739 went by the file's name.

**Fix.** It goes by the first two bytes.

**Cost.** None.

**Tests.** `test_a_saved_state_with_a_waiting_container_plays_its_last_car`.
