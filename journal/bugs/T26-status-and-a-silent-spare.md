# T26. `baton status` was said to need an answer from a spare

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** `baton status` exited with 0 while it listed a spare as unreachable. The document said that it does so only if all servers answer.

**Cause.** The document was wrong. 0 means that it is safe to stop one server, and no group counts on a spare. A spare is never `ok` either, so a world that had one could otherwise never be maintained.

**Fix.** [The document](../../docs/operating.md#watch) speaks of the servers that hold seats.

**Cost.** None.

**Tests.** None are new, since no code has changed.

**Attacked.** On real processes `baton status` exited with 0 while a spare was down. A server with a seat was then killed: the world went on, and the status was 3. Seats for the silent spare were refused. So [promise 39](../../lab/promises.md) is as strong as it was.
