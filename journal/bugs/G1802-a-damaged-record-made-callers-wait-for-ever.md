# G1802. A damaged or stale record of a dead caller made every writer wait for ever

**State:** fixed

**Found by.** A second reader of [the rule for killed callers](../killed-callers.md), on real processes.

**How it showed.** With the tick 400,000,000 in a file of the state folder, Python and `baton send` named that file, and then waited, whatever their timeout.

**Cause.** Any last tick was waited for.

**Fix.** If the tick is over 20 minutes off at the present speed, the write is refused, with the file's name and what to do. It is not passed over, since a long outage or a far slower clock can put a true record as far ahead.

**Tests.** `test_a_record_from_the_far_future_is_named_and_not_waited_for`.
