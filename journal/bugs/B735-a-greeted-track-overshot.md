# B735. After a new link, a TAK track went on for more than 15 s

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** A plane at 50 m/s stood 1,328 m from its event, and not 750 m.

**Cause.** The fix of [B730](B730-a-greeting-moved-a-track-back.md) carried a greeting on by its age, and the track then gave it 15 s more.

**Fix.** A sighting has its age, which counts towards the 15 s.

**Cost.** None.

**Tests.** `a_thing_that_is_heard_of_late_stands_fifteen_seconds_after_its_event`.
