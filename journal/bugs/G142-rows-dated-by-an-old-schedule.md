# G142. After an outage, `baton inject` sent every row of the missed time at once

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Every server was off for 40 s, and one agency's two came back first. Rows that were due at ticks 200 and 400 left at once, and after the resume both applied at tick 848.
After a night they would have been hours late. A player that was stopped with SIGSTOP through a pause did the same when it woke.

**Cause.** The player went by the client's time as long as it had heard from f+1 *servers*, however long ago. But a client believes an interruption or a new schedule only from f+1 *agencies*,
so its time ran on by the old schedule. A row is dated by that time, and its date is in the journal for good.

**Fix.** A row leaves only while servers of f+1 agencies have said within the last four seconds that the clock does just what the client takes it to do (`Session::fresh_time`).
The client asks them every two seconds anyway.

**Cost.** None in an ordinary run. A row can still be dated up to four seconds into a pause or an outage that the player has not heard of, and is then that late, as in [G11](G11-row-in-outage.md).

**Tests.** `no_row_leaves_after_an_outage_on_the_word_of_one_agencys_servers`, `the_time_is_fresh_only_while_servers_of_f_plus_one_agencies_answer`.
