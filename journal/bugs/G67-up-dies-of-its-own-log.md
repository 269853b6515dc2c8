# G67. `baton up` stopped all its servers if it could not tell of one

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `baton up` ran with its standard error on a full disk, and one server was killed. `up` panicked, and so stopped the other three. A closed pipe or a
terminal that has gone does the same.

**Cause.** It reported with `eprintln!`, which panics if the write fails.

**Fix.** It ignores such a failure, as the logs do. So does `baton custody`, whose exit code is its answer.

**Cost.** None.

**Tests.** `up_keeps_its_other_servers_though_it_cannot_tell_of_one_that_has_ended`.

**Attacked.** By reading only. Nothing was found.
