# A second reader on the tests that the new streams changed

The fix of [R12](bugs/R12-copies-in-overload.md) changed or removed tests that had passed. Somebody who did not write it has read each against `3c8ded8`.

| test | what changed | finding |
| --- | --- | --- |
| `one_stall_earns_no_patience` | Removed with the learned patience that it tested. | As strict. `a_reader_soon_leaves_a_silent_replica_though_its_group_has_just_stalled_twice` demands the same of a whole session, after one stall and after two. |
| `a_liar_that_trickles_blocks_after_an_overload_gains_about_a_minute_in_all` | Likewise. | Stricter. It allowed the liar 64 s, and `an_overload_leaves_no_patience_for_a_replica_that_then_trickles` allows 3.6 s. Neither covers a liar that follows a full link, which is [R20](bugs/R20-long-turns-after-a-full-link.md). |
| `only_blocks_that_are_both_long_and_slow_make_a_silence_longer` | An `.unwrap()` went, since `silence` always has a value now. | As strict. The four cases and their values are the same. The unwrap also showed that a hundred copies use up the budget, and the test beside it asserts that of three. |
| the planted bug "a replica that has dawdled wins the next race" | Its file is gone. Three bugs in the new code took its place. | As strict, by reading. "A replica keeps a stream by sending anything at all" plants the same harm. The old bug's test, `a_replica_that_is_quick_only_in_races_cannot_keep_a_reader_behind`, is unchanged, but no planted bug names it now. |

## Two later changes

These too were read by somebody who did not write them.

**The simulator's network spares two clients by how many ticks they are behind ([R40](bugs/R40-simulator-cut-off-its-observer.md)).** The change is right, and it makes the workload a little milder.

- The old rule was wrong, by reading. It was meant to keep those clients from being cut off for longer than history is kept. But it counted seconds since the last half second without a lost frame,
  and a blackout is such a half second. `Trimmed` was then the true answer, and the judge failed it. The first failures were not run again: both seeds now take other courses, and pass with either rule.
- It hides no client that is stuck. The judge is unchanged, and the rule only delivers frames, so such a client still ends with `Trimmed` or misses the deadline.
- It can hide a client that is needlessly slow only while frames are being lost, and quick once they are not. The old rule was meant to spare that client too, and did whenever the losses were unbroken.
- It seldom acts. In 40 new long storms those two clients lost 20,034 frames, the old rule spared 7,080, and the new one 11 more. In 40 ordinary seeds it spared none, and in R40's two seeds about a tenth and a fifth.

**`a_tick_is_said_to_be_gone_only_if_no_mate_owes_it` expects another oldest tick ([R43](bugs/R43-backfill-overstates-what-is-gone.md)).** As strict, and the old value was wrong.
The line before it demands "catching up" for blocks 29 to 34, so to call them gone contradicted the test's own name. The new value is exact, and is the first tick that is not refused as trimmed. The old code fails it.
