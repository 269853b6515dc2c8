# T33. `baton watch --from` a tick before a branch silently began later

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** On a branch that began at tick 100, `--from 50` printed tick 101 first and exited with 0. Promise 19 says that history which is not kept is an error.

**Cause.** The command never compared the tick with the world's first (`baton/src/commands/watch.rs`).

**Fix.** It does, and fails.

**Cost.** None.

**Tests.** `a_watch_from_before_a_branch_is_refused`.

**Attacked.** On a branch at 100, `--from 99` is refused, and so are ticks that the servers have dropped. `--from 100` begins at 101, as `--from 0` begins at 1 in a new world.
