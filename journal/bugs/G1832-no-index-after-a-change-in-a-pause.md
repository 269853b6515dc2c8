# G1832. After a change of members in a pause, a region's index was not believed

**State:** fixed

**Found by.** Reading, and then on real processes: a search for a name took 1.7 s, where it took under 0.1 s before the change.

**How it shows.** Until the resume, each search waits out its patience and then loads the changed regions whole. A wide watch calls them stale if they are over 64. No answer is wrong.

**Cause.** Only the present roster's headers were believed, and it has certified no tick.

**Fix.** A changed roster's header is believed once f+1 present replicas have sent it, as a block or a checkpoint is.

**Test.** `a_changed_rosters_index_is_believed_once_an_honest_replica_has_sent_it`.
