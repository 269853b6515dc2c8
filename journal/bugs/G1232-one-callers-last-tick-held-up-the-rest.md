# G1232. One caller's last tick held up the other callers' rows

**State:** fixed

**Found by.** Trials of [calls that are given up](../given-up-calls.md), on real processes at ten times real time.

**How it showed.** A patient caller had 65 reports confirmed in 6 s. Beside callers whose last ticks were 4 or 8 ticks ahead it had 4 or 5, and one took 4 s. Beside callers that hung up it had 32, and one took 1 s.

**Cause.** Rows for one region share a bulletin, which expires with the first of them. A bulletin is also taken back whole when one of its rows is given up. Either way the other rows rested until the next review, a second later, and could meet the same again.

**Fix.** A row whose last tick is less than 100 ticks away shares a bulletin only with those that have the same. The rows of a bulletin that was taken back are sent again at once.

**Tests.** `a_row_is_not_held_up_by_another_callers_that_is_given_up_or_soon_expires`, which fails without the fix.
