# S21. `baton status` exited with 0 just after a cut that left the connections open

**State:** fixed

**Found by.** A second reader, attacking the fix of [O9](O9-status-0-while-cut-off.md).

**How it showed.** A server was cut off from its mates by dropping packets. `baton status`, begun after that, still exited with 0,
which says that another server may be stopped.

**Cause.** After the fix of [O9](O9-status-0-while-cut-off.md), a server misses a mate when four heartbeats have not come. That
takes up to a second, and over three on a busy machine, where it allows for queues.

**Fix.** A server's answer says within what time it has heard from every mate. If all seems well, `baton status` asks again until
each server has heard all its mates since the first answers, or one has trouble (`status/roll_call.rs`). If its timeout ends first,
it exits with 3. For `/healthz`, see [G51](G51-health-of-a-moment-ago.md).

**Cost.** A new field in the status. In a healthy world `baton status` asks twice, and takes a quarter of a second longer.

**Tests.** `status_is_not_0_straight_after_a_cut_that_leaves_the_connections_open`.

**Attacked.** A second reader checked the change to `replacing_every_server_in_turn_whether_it_is_dead_or_alive`, which now waits for `baton status` to exit with 0. Every call must still
say `ok`, and a lasting 3 still fails. It is looser in one way: a 3 for any reason passes for up to a minute, and not only one for a mate that was missed.
