# M831. `baton status` exited with 0 while a proven liar had a seat

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It printed the proof of an equivocation, and exited with 0, which means that a disk may be replaced. A liar and a lost disk are two faults.

**Cause.** The exit code did not look at the evidence.

**What format 9 promises.** Its list of reasons for 3 has no liar. But 0 means that "it is safe to restart one server, or to replace its disk", and a convict "counts as one of the f faults". So it is a bug.
Its procedure for lost disks ends with evidence against the trusted server, and replaces nobody. Every later restart waits for 0, so that evidence must not give 3.

**Tried.** Exiting with 3 for every proof broke that procedure ([C804](C804-a-trusted-server-keeps-status-at-3.md)), and was withdrawn.

**Fix.** It exits with 3 while a server has a seat whose offence no lost disk explains: a false block, a fork, or two votes in one run.
A seal has its flush's number, and each run counts on from its start's time in microseconds. So a trusted disk's two votes are far apart, also in stored proofs (`Evidence::may_be_forgetting`).
A server keeps one equivocation of each sort, or a trusted server's later lie would not show.

**Cost.** A script that reads the evidence from `baton status --json` must take exit code 3 as well.

**Left.** A liar can number its seals as two runs would, and a key that is in two places has two runs. That proof is shown, and the code is 0. No reader of the proof alone can tell it from a trusted disk's.
The mates would have to log, and report, whether more than f of them had lost their disks at that height.

**Tests.** `a_world_is_degraded_while_a_proven_liar_has_a_seat_but_not_by_a_trusted_disks_second_vote`, whose first half was the expected failure, and `a_lie_is_kept_beside_a_vote_that_its_server_may_have_forgotten`, which was seen to fail without the fix.
`a_world_is_degraded_by_a_liar_that_feigns_a_lost_disk` is expected to fail.

**A second look.** Could a trusted disk be told by what it signs? Since [M1000](M1000-trusted-disks-complete-an-old-round.md) it votes for a block only after f+1 mates. But either of a liar's two votes may agree with those too, and a vote for no block follows nobody. Nothing was built.

**In format 11.** Any two votes convict, until the server is replaced or pardoned ([convictions](../convictions.md)). A trusted disk leaves no evidence with the mates that saw the group halt.
Tests: `a_world_is_degraded_while_a_proven_liar_has_a_seat_even_if_it_feigns_a_lost_disk` and `two_votes_are_excused_only_while_their_server_and_f_mates_wait_to_rejoin`.
