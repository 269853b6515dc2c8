# L405. A newcomer was not shown the block that seated it

**State:** fixed

**Found by.** The test of L401, which still failed after that fix.

**How it showed.** With one server off, the first block after a split waited for the newcomer's vote, and the honest leader was deposed.

**Cause.** A newcomer to only some siblings cannot follow their votes, so it is sent each commit while a split is pending. That was asked after the commit, when the last block had just ended the wait.

**Fix.** It is asked before the commit.

**Test.** `a_split_deposes_no_leader_that_needs_the_newcomers_vote_at_once`, in `crates/server/tests/node/chains`.
