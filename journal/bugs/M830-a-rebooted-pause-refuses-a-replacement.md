# M830. After a reboot in a pause, no seat could be changed

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A paused world's machines were rebooted. `baton status` counted four votes of four, but `replace` and `expel` were refused: "only 0 of region 0's servers vote".

**Cause.** `check_quorums` left out doubtful servers, and a pause has no new block to count instead. Nor did a doubtful server say whether it had its history.

**Fix.** It counts by `Quorum`, as votes are counted. A replica's status says `lacks_history` apart from its standing.

**Cost.** One byte in each replica's status.

**Test.** `a_paused_group_of_doubtful_disks_hands_over_a_seat_if_it_has_a_quorum_and_its_history`.
