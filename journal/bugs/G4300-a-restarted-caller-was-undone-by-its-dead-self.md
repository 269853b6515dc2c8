# G4300. A caller that was restarted with its old id was undone by its dead self

**State:** fixed

**Found by.** A tester of [the order of writes](../order-of-writes.md), before that was released.

**How it showed.** An HTTP program with a fixed `baton-caller` was killed while a link delayed its `set`. Its next run's `set` was confirmed, and the old one then replaced it, in 6 rounds of 6.

**Cause.** A call with no `baton-writer` took its id for that, and a writer passes its own marks.

**Fix.** Such a call is a writer of its own.

**Cost.** Its caller's calls that overlap on one entity now overtake each other, and are asked for again.

**Tests.** `only_calls_that_name_one_writer_pass_each_others_marks`.
