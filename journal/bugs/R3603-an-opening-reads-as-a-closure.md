# R3603. `baton orders` shows an opening as a closure

**State:** fixed

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** Reopening a region reads `close region 0`. A withdrawn invitation reads `invite id 0`, and an erased name `label id 0, priority "unspecified"`.

**Cause.** `baton/src/order_logs.rs` prints an order's fields, and drops the empty ones. The report uses these words too, for orders that are only in the log.

**Fix.** Where an empty field is the order, the words say so: `open region 0`, `withdraw the invitation of id 0` and `label id 0, no name`.

**Cost.** None.

**Tests.** `test_an_opening_does_not_read_as_a_closure` and `test_an_order_that_erases_something_says_so`.
