# G142. After an outage, `baton inject` sent every row of the missed time at once

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Every server was off for 40 s, and one agency's two came back first. Rows that were due at ticks 200 and 400 left at once, and after the resume both applied at tick 848.
After a night they would have been hours late. A player that was stopped with SIGSTOP through a pause did the same when it woke.

**Cause.** The player dated a row by the tick that was due, and that date is in the journal for good. But a client's time runs on by the old schedule until f+1 agencies tell it of an interruption or a pause.

**Fix.** The list is played no further than five seconds beyond the last tick that some region is known to have played, and a row is dated by that (`baton/src/injects/playhead.rs`). The player asks the regions when it needs to know more.
The word of f+1 replicas is enough for that, however late it comes. At first it took a quorum within a second, so that no row left a player that was far away or reached only half of the servers, as a third tester found.

The first fix asked instead for a fresh word from f+1 agencies that the clock runs. A second tester broke it: servers that are back before `outage_s` is over say so truly, though no group has a quorum. It was taken out.

**Cost.** A row that leaves over five seconds after the last answer waits for a round trip. In a world that is further behind the clock than that, rows wait for it.
A row can still be dated up to five seconds into an outage, and is then that late, as in [G11](G11-row-in-outage.md).

**Tests.** `no_row_of_the_missed_time_leaves_while_an_outage_is_ending`, `the_frontier_is_known_from_f_plus_one_replicas_however_late_they_answer`.

**Attacked.** On real processes both first cases now pass, the stopped player six times of six. So do servers that are all stopped with SIGSTOP for 6 to 25 s.
But when the servers of two agencies came back after 50 s, and the rest only after `outage_s`, the first two said that the clock ran. Rows that were due at ticks 200 and 400 left at once, and applied at about tick 1,046. That was the first fix, which has been replaced.
With the second fix all three cases pass, and a group that hangs beside a sound one delays no row. But in a healthy world no row left, and nothing was said, if the player could reach only two of the four servers,
or had a round trip of over a second. It learned of a played tick only from a quorum's answers within a second. Before the fix both played their lists.
The present fix passes that case, the first two, and a player that reaches only two of four servers or is 600 ms away. Each of 900 rows applied once, in order and not early, through 35 kills of the player and two of every server.
