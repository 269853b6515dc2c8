# M32. A liar could keep a dead server from being replaced

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** With one server dead, a liar that voted and reported that it did not made `baton amend submit` refuse the replacement.

**Cause.** The command counted the servers that said that they vote.

**Fix.** If too few say so, it waits for a new block from the present roster, which proves that a quorum votes.

It was also suspected that a liar can keep the command from saying "whole". That is so, and is right. Reports come over links with pinned keys, so a server can lie only about itself.
A member that says that it lags cannot be told from one that does, and while one does, the leaver's key is not yet harmless. The amendment is in force regardless, the command names that server,
and the other three can replace it. A liar that says "voting" too early hides only itself, and is counted as a fault already.

**Cost.** For a group that really has no quorum, the refusal comes three seconds later.

**Tests.** `a_group_that_commits_can_hand_over_a_seat_whatever_its_servers_report`.

**Attacked.** By reading only: the block that counts must be the present roster's, which no liar can make alone.
