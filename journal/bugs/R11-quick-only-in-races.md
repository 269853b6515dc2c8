# R11. A replica that was quick only in races kept a stream behind for ever

**State:** fixed

**Found by.** A second reader, attacking the fix of [T2](T2-recorder-in-overload.md).

**How it showed.** The nearest replica sent a block at once whenever others were asked too, and dawdled otherwise. After a minute the reader was 50 s behind, so a recording would soon have ended.

**Cause.** The races used up the budget for copies. A stream that is behind and has no budget keeps whichever replica is first with a block, and that was always the liar.

**Fix.** Races are run only for a stream that is less than a second behind. Beyond that, and whenever there is no budget, a replica is judged by what it has sent of what f+1 say they have,
and the next seat takes its turn without a race ([R12](R12-copies-in-overload.md), `feed/inquiry.rs`). So to be first gains nothing.
An earlier fix kept a list of dawdlers. It found a liar out only at the next race, which the budget could put off for 26 s.

**Cost.** That of R12.

**Tests.** `a_replica_that_is_quick_only_in_races_cannot_keep_a_reader_behind`, `a_replica_that_trickles_is_left_without_waiting_for_a_race`.

**Attacked.** By reading only: a source that boasts, skips or sends unasked resets only its own count, and f liars alone cannot cause the f+1 changes that lengthen a turn.
