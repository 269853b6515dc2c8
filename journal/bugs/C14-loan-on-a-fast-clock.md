# C14. On a fast clock, a late echo used up the leader's loan several times too quickly

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seeds 10062000189 and 10001026271 the clock ran at five times real time, and an attack delayed an honest leader's echoes. Within a second a mate refused all its blocks as a censor's.

**Cause.** A block that leaves out an input for want of an echo is [charged](L4-no-echo.md) the length of its ticks. That was their length in real time, so each second of delay counted as five.

**Fix.** It is their length by the clock, and no more than in real time (`mempool/censorship.rs`).

**Cost.** On a fast clock a censor that withholds its echoes lasts as many seconds as in real time, which is more ticks than before.

**Tests.** `a_leader_whose_echo_is_late_owes_no_more_on_a_fast_clock`.

**Attacked.** First by reading. On a fast clock the blocks' lengths still add up to the time that passes, so a censor is charged in full. On a slow one it is charged less, as before, and 0.8 s is then few ticks.
In a test, such a censor lasts under a second at two and at ten times real time (`a_censor_that_withholds_its_echo_lasts_no_longer_on_a_fast_clock`).
