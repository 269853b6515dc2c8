# R3. A server that was being replaced never heard of a schedule

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A leaver missed a resume and stayed paused. With one more server down, its group halted.

**Cause.** That of [M5](M5-leaver-and-clock.md).

**Fix.** That of M5. Seeds from 3×10^12 on now have a clock and amendments together.

**Cost.** None.

**Tests.** `a_leaver_that_missed_a_resume_hears_of_it_while_its_seat_is_still_its_own`.

**Attacked.** By reading only. Nothing was found.
