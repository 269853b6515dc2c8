# B745. After a new link, a slow phone's track is thrown ahead

**State:** fixed

**Found by.** A tester of the bridges, on real processes.

**How it showed.** A plane at 40 m/s, from a phone that was 10 s slow, was 400 m off for 10 s. It came with the fix of B730, without which every track jumps back after a restart.

**Cause.** `with_age` takes every event that is stamped before the link for a greeting.

**Fix.** Only a thing's first event on a link is aged, within 5 s of its making, and the error that its clock has shown is taken off.

**What is left.** A bridge that has heard fewer than two of a thing's events ([B822](B822-a-held-up-event-was-taken-for-a-slow-clock.md)) takes a slow phone's greeting for an old one, until that phone's next event.

**Tests.** `only_a_greeting_has_waited_and_for_as_long_whatever_its_clock`, `a_slow_phones_live_event_long_after_the_greeting_is_not_aged`.
