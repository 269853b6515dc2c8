# A second reader on the tests that the new streams changed

The fix of [R12](bugs/R12-copies-in-overload.md) changed or removed tests that had passed. Somebody who did not write it has read each against `3c8ded8`.

| test | what changed | finding |
| --- | --- | --- |
| `one_stall_earns_no_patience` | Removed with the learned patience that it tested. | As strict. `a_reader_soon_leaves_a_silent_replica_though_its_group_has_just_stalled_twice` demands the same of a whole session, after one stall and after two. |
| `a_liar_that_trickles_blocks_after_an_overload_gains_about_a_minute_in_all` | Likewise. | Stricter. It allowed the liar 64 s, and `an_overload_leaves_no_patience_for_a_replica_that_then_trickles` allows 3.6 s. Neither covers a liar that follows a full link, which is [R20](bugs/R20-long-turns-after-a-full-link.md). |
| `only_blocks_that_are_both_long_and_slow_make_a_silence_longer` | An `.unwrap()` went, since `silence` always has a value now. | As strict. The four cases and their values are the same. The unwrap also showed that a hundred copies use up the budget, and the test beside it asserts that of three. |
| the planted bug "a replica that has dawdled wins the next race" | Its file is gone. Three bugs in the new code took its place. | As strict, by reading. "A replica keeps a stream by sending anything at all" plants the same harm. The old bug's test, `a_replica_that_is_quick_only_in_races_cannot_keep_a_reader_behind`, is unchanged, but no planted bug names it now. |
