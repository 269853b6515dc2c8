# R4. Servers that missed changes of the clock for over a minute disagreed for good

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Three live servers held three schedules. A server that took a pause just as it was cut off said `Voting`, and never voted again.

**Cause.** A server acted on a schedule alone, and took a late one only from f+1 holders.

**Fix.** No server acts without a quorum's receipts, and those convince every other (see M4). A server does not shun a contact for a signer whose seat it has yet to hear of.
The simulator has storms that outlast `outage_s`, and demands that every sound replica votes afterwards.

**Cost.** That of M4.

**Tests.** `a_server_that_alone_took_a_pause_while_it_was_cut_off_votes_again`, `servers_that_each_missed_another_change_come_to_hold_one_schedule`,
`servers_agree_on_the_clock_and_vote_after_long_storms_in_which_seats_change_too`.

**Attacked.** The changed test still has three servers on three schedules, and now demands that all three end on the newest. One holder could still stay apart, which was M27.
