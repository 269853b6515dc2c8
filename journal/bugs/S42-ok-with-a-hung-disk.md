# S42. A server whose disk had hung said that it was healthy

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A sync of one server's log never ended. The server sent no more votes, but it went on committing its group's blocks, and reported no trouble. So `/healthz` and `baton status` would have let an operator stop
another server, which halts the group.

**Cause.** A disk whose syncs take a millisecond or more is synced on another thread, and health asked only whether a replica is level. The server itself stops when 4 MB wait for the log, which in a quiet world takes minutes.

**Fix.** A replica's status says for how long its server has waited for a sync. From two seconds on that is a trouble, for all who use `protocol/src/health.rs`.
A disk that hangs in a pause shows only once something is to be written.

**Cost.** Format: one more field in a status.

**Tests.** `a_server_whose_sync_hangs_does_not_say_that_it_can_be_counted_on`.

**Attacked.** By reading. The trouble ends with each sync, so a slow disk has it only while one sync has lasted two seconds. A hang on the server's own thread fails `/healthz` by the age of its reading.
