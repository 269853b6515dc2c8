# R1021. A recorder whose parts were archived left a gap that one server could fill

**State:** fixed

**Found by.** A tester of recordings.

**How it showed.** One server of four kept all history. A stopped recorder's parts were moved to an archive, and it was started after the other three had trimmed. It marked a gap.

**Cause.** With no part it needs a checkpoint first. The fix for [K4](K4-a-recorder-outlasts-the-history.md) let only streams go on after a quorum's refusal.

**Fix.** Before it skips the tick where it stopped, a recorder asks every server for that tick's checkpoint, once for each region and for up to 10 s. It refuses one that is over twice `checkpoint_ticks` older, with which a liar could keep it behind.

**Second fix.** A tester found that the gap remained once a server of the group had been replaced, since a checkpoint of a changed roster is believed only if f+1 servers offer it. So it did if the checkpoint took over 10 s.
But no checkpoint is needed: the archived parts lead up to the tick where it stopped. If it gets none, it now asks for the blocks after that tick, as a recorder with its parts in place does, and warns that these can be read only with the archive.
On real processes, a replacement left a gap from tick 938 to 8000 before and none after. With no replacement and the keeper stopped for 13 s, it was from 945 to 6200 before and none after.

**Weighed.** Asking every server for every checkpoint would begin again at the world's first tick, from one server that may be slow, while the others drop ticks that no archive has.
A longer wait for the checkpoint would let a liar do the same. To believe one server's checkpoint after a single change of seats seems sound, but would loosen a guard of every client.
The checkpoint is still tried first, since the parts may have been moved away for damage.

**Cost.** With a silent server, such a gap is marked up to 15 s later. A recorder cannot tell an archive from parts that are lost, so in that case only its warning says that the ticks until the next checkpoint cannot be read.
The audit then exits with 0, and names the tick from which it has checked, as for any folder whose first parts are elsewhere. In a tester's two runs, 7,300 and 11,500 ticks came before that one. An export of them is refused.

**What is left.** After two changes of a region's seats, retired keys could have certified its old blocks, so each needs f+1 witnesses. A recorder then gives up the ticks that one server alone has, with or without its parts.
The cure is the one that [S1001](S1001-one-replica-alone-has-outlived-history.md) describes, which was not built.
A new recording, and one that goes on after a gap, still begin at a checkpoint that f+1 servers have. By reading, a recorder waits for that as in S1001 while a server is dead and one other alone has a checkpoint from before a change of seats.

**Tests.** Each of these was seen to fail with its part of the fixes taken out: `every_server_is_asked_once_before_the_ticks_after_an_archive_are_given_up`, `a_checkpoint_that_a_quorum_has_dropped_can_be_had_from_the_last_server`
and `the_blocks_after_an_archive_are_recorded_though_no_checkpoint_can_be_had`. `no_blocks_go_without_a_checkpoint_if_nothing_was_written_or_the_end_is_archived` guards the second fix's bounds.
`a_recorder_gets_the_ticks_that_only_one_server_keeps_from_before_two_changes_of_seats` is expected to fail. Its first half passes: one change does no harm.

**Fixed in format 11.** [S1001](S1001-one-replica-alone-has-outlived-history.md)'s cure is built, and the test above is a plain one. A [named recorder](../named-recorders.md) does not need it, since newcomers fetch its ticks.
A new recording still begins at a checkpoint that f+1 servers have, which loses it nothing that it had.
