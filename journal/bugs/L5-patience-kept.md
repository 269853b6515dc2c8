# L5. A leader that stayed slightly in debt could be 200 ms late for ever

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After several short terms the group's patience had doubled five times. The next leader was a little too late once in twenty blocks,
and 200 ms late with all the others for a minute. It was never refused.

**Cause.** The patience faded only while the leader had no debt.

**Fix.** It also halves every 5 s, whatever the debt (`LeaderWatch::book`).

**Cost.** In a long overload that heartbeats do not show, a leader may fall where it did not before.

**Tests.** `a_leader_cannot_keep_the_patience_that_short_terms_have_earned_by_staying_in_debt`.
