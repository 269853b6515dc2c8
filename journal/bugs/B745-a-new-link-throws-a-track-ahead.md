# B745. After a new link, a slow phone's track is thrown ahead

**State:** open

**Found by.** A tester of the bridges, on real processes.

**How it showed.** A plane at 40 m/s, from a phone that was 10 s slow, was 400 m off for 10 s. It came with the fix of B730, without which every track jumps back after a restart.

**Cause.** `with_age` takes every event that is stamped before the link for a greeting.

**To try.** Age only a thing's first event on a link.

**Tests.** `a_slow_phones_live_event_long_after_the_greeting_is_not_aged`, which is expected to fail.
