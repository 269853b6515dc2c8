# R3606. `baton orders` takes no second recording

**State:** fixed

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** The manual says that every command that reads a recording takes `--with`. `baton orders` refuses it, so it lacks the outcomes in another recorder's regions.

**Cause.** `commands/orders.rs` has a path of its own.

**Fix.** It takes `--with`.

**Cost.** None.

**Tests.** `test_orders_finds_outcomes_in_two_recordings`.
