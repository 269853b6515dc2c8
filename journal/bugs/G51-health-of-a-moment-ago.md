# G51. A server's `/healthz` said `ok` just after it had been cut off

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A server was cut off from its mates by dropping packets. `/healthz`, asked after that, said `ok` for up to two seconds, which tells an operator to stop the next server.

**Cause.** It answered from a reading that is taken once a second, and a mate is missed only after four heartbeats. [S21](S21-status-0-just-after-a-cut.md) had mended that for `baton status` alone.

**Fix.** If all seems well, the page waits until the server has heard a quorum of each of its groups since it was asked, and then answers from a new reading.
It says 503 as soon as a reading has a trouble, or after five seconds. So `ok` was true at some moment between the question and the answer.

**Cost.** `ok` takes until the mates' next frames, which in a pause is up to 0.2 s, and the port serves nobody else meanwhile. The metric `healthy` is as old as before.

**Tests.** `healthz_is_not_ok_straight_after_a_cut_that_leaves_the_connections_open`.

**Attacked.** By reading. Heartbeats go on in a pause, and a flood of requests holds the port for less than a silent connection always could. A frame counts when it is read,
so one that was on its way at the cut can still give one `ok`, which is as old as that frame.
Two of four real servers were stopped 30 ms before the question, four times while the clock ran and four times in a pause. Each answer was 503.
