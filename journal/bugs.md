# Bugs: how each was found, and its cause

## Signatures were never charged to a sender's budget

- **Found** when an attack that should have spent a budget did not. In a drill before the fix, one
  flooding server of eight stalled ticks for 5.9 s (on a busy machine; this and the next three all played a part).
- **Cause.** `Verifier::checks` was read, and never incremented.
- **Test.** `each_signature_is_checked_and_counted_once`.

## One agency could get honest leaders deposed

- **Found** by reading the budgets as an attacker. With signatures charged, the `flood` lie from a server that led
  nothing deposed five honest leaders in 4.5 s of made-up time.
- **Cause.** The agency gives separately signed commands to the leader alone, or to the followers
  alone. The honest must pass them on, and were charged for that at the rate that the agency was. So it could spend
  *their* budgets, and their votes were dropped.
- **Fix.** Commands cost ten times as much where they come from their own agency, by a client or by its
  server. Two colluding agencies (f of 2 or more) can still hand in each other's at the low rate.
- **Tests.** `a_flood_deposes_nobody`, `an_agency_cannot_get_a_leader_ignored_by_giving_it_commands_that_nobody_else_has`.

## A frame was decoded whole before its sender's budget was asked

- **Found** by reading. A 64 MiB frame holds thirteen million of the smallest envelopes, and each takes far more in memory.
- **Fix.** Envelopes are decoded one at a time while the budget lasts, and a peer's frame may be 16 MiB at most.
  The `flood` lie sends such frames. One long message is still decoded whole.

## Cheap requests for dear work

- **Found** by reading. A 200-byte `Head` for an old height made a server read and decode that block, free of charge.
  And a leader's block of unknown commands made each follower send its mates a `Want` of any length.
- **Fix.** Reads from the log are charged to whoever caused them. A `Want` names 1,024 inputs at most.

## A leader could censor an agency for good, unnoticed

- **Found** by reading `Room`, and shown by the `replay` lie: the leader was never replaced.
- **Cause.** Commands that an earlier block had held still counted as proven. The leader filled the agency's
  quota with copies of them, and so had no room for its new ones, which is a fair excuse.
- **Fix.** A block that repeats commands is unfair.
- **Test.** `a_leader_cannot_crowd_out_an_agency_with_its_own_old_commands`.

## A leader could keep a wiped replica out for good

- **Found** by reading, and shown by the `censor` lie at f = 2.
- **Cause.** Followers timed the batches, commands and forks that a leader left out, and not the rejoins.
- **Fix.** `supply/rejoins.rs`. Simply timing them would have let one liar depose any leader, by asking only the
  followers. So a follower first passes the request on, into a place of its own that no liar can overwrite.
- **Test.** `a_wiped_server_rejoins_past_a_liar`.

## An agency could get a distant leader deposed by making its mates ask for proofs

- **Found** by simulator seed 1245, once the allowance for a step had been cut from 15 ms to 10.
- **Cause.** Commands given to the leader alone cost each follower a round trip to fetch, and that time was
  booked as the leader's lateness. On a 30 ms network it used up the leader's credit in a second.
- **Fix.** One round trip of asking is not held against the leader, and one agency's share of a block is
  never more than one `Want` can name.
