# G1000. A liar that always had the very next tick held a reader for good

**State:** fixed

**Found by.** A reader of the fix of [G950](G950-a-reader-chases-the-oldest-block.md). A test in made-up time bore it out.

**How it showed.** A client had missed blocks that were then deleted. One replica refused each tick, and named the next as its oldest. With servers 20 ms away, the client's later commands got no answers.

**Cause.** A reader goes on from the least tick that 2f+1 refusers name, so that liars cannot hide ticks. Since G950 those same replicas are asked again first. So the reader gained one tick in three round trips, while the history's end moved faster.

**Fix.** `feed/cuts.rs` counts the cuts in a row at ticks that only f or fewer replicas had claimed to have. At every third, those claimants rest for 2 s, and the others are asked. What makes a quorum is unchanged.

**Not taken.** To go on from the tick that f+1 refusers name. A liar and one server with a short history could then hide what two others keep.

**Cost.** A lone server whose longer history has three holes in a row may be passed over for 2 s.

**Test.** `a_liar_that_always_has_the_very_next_tick_does_not_keep_a_reader_behind` was seen to fail without the fix. It was not run on real processes, where no liar does this.

**Attacked.** It also passed over honest replicas: [S1020](S1020-an-honest-replica-was-taken-for-a-lure.md).
