# M705. A change of the clock that was carried is called refused

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** Two agencies each signed a copy of one `step 20`. The second was told that the clock was unchanged, since another change had been decided. Drafting it again would step twice.

**Cause.** `baton clock sign` judged the file by its number alone.

**Fix.** It first asks what became of that very motion, as a submission does. An entry holds only the last decision, so for an older number it says that it cannot tell, and exits with 3.

**Cost.** None.

**Test.** `one_agency_cannot_start_the_clock_and_a_second_can_sign_its_file`. It used to demand the wrong answer. It now demands "stale" of a true rival.
