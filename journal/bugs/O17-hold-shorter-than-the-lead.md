# O17. The most distant groups could commit a tick ten milliseconds early

**State:** fixed

**How it showed.** By reading. A replica that has measured a round trip of two seconds, the most that is believed, prevotes 1,010 ms before the tick is due.
If its links are quick again by then, as when an overload has just ended, the polka takes no time.

**Cause.** Since [O13](O13-half-finished-block.md) a precommit was held for 1,000 ms at most, on the ground that no prevote comes that early.

**Fix.** It is held for 1,100 ms, and a test ties that to the earliest prevote.

**Cost.** A block that a late pause has put off is finished a tenth of a second later.

**Tests.** `a_precommit_can_be_held_from_the_earliest_prevote_until_its_tick_is_due`.
