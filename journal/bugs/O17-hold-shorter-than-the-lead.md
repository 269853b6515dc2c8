# O17. The most distant groups could commit a tick ten milliseconds early

**State:** fixed

**Found by.** A second reader, attacking the fix of [O13](O13-half-finished-block.md).

**How it showed.** By reading. A replica that has measured a round trip of two seconds, the most that is believed, prevotes 1,010 ms before the tick is due.
If its links are quick again by then, as when an overload has just ended, the polka takes no time.

**Cause.** Since [O13](O13-half-finished-block.md) a precommit was held for 1,000 ms at most, on the ground that no prevote comes that early.

**Fix.** It is held for 1,100 ms, and a test ties that to the earliest prevote.

**Cost.** A block that a late pause has put off is finished a tenth of a second later.

**Tests.** `a_precommit_can_be_held_from_the_earliest_prevote_until_its_tick_is_due`, `the_most_distant_group_commits_no_tick_early_after_a_resume`.

**Attacked.** The first test only compares two numbers, so a second reader played the case: a measured round trip of 2 s, quick links, and a resume. That test fails with a hold of 1,000 ms and passes now.
A prevote that is cast ahead waits for the same time as any other, a block that is prevoted early for its polka has f+1 honest prevotes that did, and a restart or a later round begins the hold anew. So none of those shortens it.
