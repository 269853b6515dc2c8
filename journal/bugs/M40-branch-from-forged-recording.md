# M40. A branch believed a recording that retired keys had forged

**State:** fixed

**Found by.** A second reader, attacking the fix of [M7](M7-forged-past.md).

**How it showed.** Two servers of a region had been replaced in turn, and the agency knew it. Given a recording in which the first roster retires an entity,
`baton branch --world ours` made a world without that entity, and `baton check` would pass it. After one change it took a last block that may have lost its round.

**Cause.** The export asked how far a recording is vouched for ([M7](M7-forged-past.md)), and the branch did not. Yet agencies are told to branch from anyone's recording.

**Fix.** The timeline asks, so nobody who uses it can forget to. By default a branch is made at the last tick that is believed.

**Cost.** An amended world's recording is read once more. A region that halted for good in a changed roster is branched one block before its end. That, and a recording
that ends before two later changes, can be had in full only by an agency that trusts the recording and leaves out its amendments.

**Tests.** `a_branch_rests_on_no_block_that_retired_keys_could_have_made`, `replacing_every_server_in_turn_whether_it_is_dead_or_alive`.

**Attacked.** A second reader, by reading alone, tried `--at` beyond the last tick that is believed. The timeline refuses it, in the one function through which both branches and exports go.
