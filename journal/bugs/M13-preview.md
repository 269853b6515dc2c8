# M13. `baton clock sign --show` hid what a schedule does

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A start with a later change to 10x, or with a catch-up dated a century on, was shown just as the plain start was.

**Cause.** The preview had only the present phase and the last tick.

**Fix.** It lists every span that is still to come, any new catch-up, and whether the time of an outage is given up.

**Cost.** None.

**Tests.** `a_signer_is_shown_all_that_a_schedule_does`.

**Attacked.** By reading: every field of a schedule that changes what is due is shown. Its date is not, and a signer refuses one that is ahead.
