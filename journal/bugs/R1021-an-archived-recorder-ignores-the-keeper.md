# R1021. A recorder whose parts were archived left a gap that one server could fill

**State:** fixed in part

**Found by.** A tester of recordings.

**How it showed.** One server of four kept all history. A stopped recorder's parts were moved to an archive, and it was started after the other three had trimmed. It marked a gap.

**Cause.** With no part it needs a checkpoint first. The fix for [K4](K4-a-recorder-outlasts-the-history.md) let only streams go on after a quorum's refusal.

**Fix.** Before it skips the tick where it stopped, a recorder asks every server for that tick's checkpoint, once for each region and for up to 10 s. It refuses one that is over twice `checkpoint_ticks` older, with which a liar could keep it behind.

**Weighed.** Asking so for every checkpoint would begin again at the world's first tick, from one server that may be slow, while the others drop ticks that no archive has.

**Cost.** With a silent server, such a gap is marked 10 s later.

**What is left.** A tester found that the gap remains once a server of the group has been replaced, in 2 runs of 2. A checkpoint of a changed roster is believed only if f+1 servers offer it, since leaked keys could forge it.
That has no test. Thirteen other cases left no gap. Also left is a checkpoint that does not arrive in those 10 s. A new recording, and one that goes on after a gap, still begin at a checkpoint that f+1 servers have.

**Tests.** `every_server_is_asked_once_before_the_ticks_after_an_archive_are_given_up` and `a_checkpoint_that_a_quorum_has_dropped_can_be_had_from_the_last_server`.
They use what the fix adds, so they were not run without it. The tester's case was, on real processes.
