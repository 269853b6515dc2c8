# R11. A replica that was quick only in races kept a stream behind for ever

**State:** fixed

**How it showed.** The nearest replica sent a block at once whenever others were asked too, and dawdled otherwise. After a minute the reader was 50 s behind, so a recording would soon have ended.

**Cause.** The races used up the budget for copies. A stream that is behind and has no budget keeps whichever replica is first with a block, and that was always the liar.

**Fix.** The last f replicas that have let the stream fall another second behind cannot win that way (`feed/dawdlers.rs`). They are forgiven when it has caught up, or when several replicas were together as slow.
The reader is now at most 48 ticks behind in that test.

**Cost.** On a full link a stream may change replicas once for each second that it loses. A liar is found out only at the next race, and the budget can put that off for 64 blocks of 0.4 s.

**Tests.** `a_replica_that_is_quick_only_in_races_cannot_keep_a_reader_behind`.

**Attacked.** By reading only. An honest replica that is listed by mistake can lose a race to a silent one, which then takes its place in the list after a second.
