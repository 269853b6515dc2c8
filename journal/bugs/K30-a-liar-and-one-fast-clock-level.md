# K30. A liar and one fast clock can make the clock leap

**State:** fixed for a running clock. The rest is open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Among four seats a seconded block is a frontier, and needs only two signatures. Since [O70](O70-clocks-set-back-put-the-world-ahead.md) a server must also say that it missed a change, but the liar can say that.

**Fix.** A seconded block levels only a clock that stands. A running one gets there by itself, and a group that has really run ahead has commits to show it.

**Cost.** None.

**Left.** The two can still move a pause by two blocks, but that pause is [not called final](../final-pause.md). A liar can still backdate, by up to 5 s, a leap that is called for.

The council cannot ignore such a block. Where one vote commits, the same two signatures may be the only trace of a block that a client has seen committed.
Ignoring it would leave that region beyond the pause, or give up a confirmed tick after a power cut.

**Tests.** `a_liar_and_one_fast_clock_do_not_make_a_running_clock_leap`. `a_liar_and_one_early_vote_do_not_move_a_pause` is expected to fail.
