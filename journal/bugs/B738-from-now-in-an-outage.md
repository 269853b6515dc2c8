# B738. `baton-sumo --from-now` in an outage began the traffic late

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** Started 23 s into an outage, its first car came 26 to 28 s after the resume.

**Cause.** It took the offset from a tick that was only due, and the clock then went back.

**Fix.** It first waits until some region is sound.

**Cost.** One status more before it prints its offset.

**Tests.** `test_from_now_is_not_reckoned_while_no_region_answers`.
