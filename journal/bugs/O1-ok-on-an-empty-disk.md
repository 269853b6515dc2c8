# O1. `/healthz` said `ok` on an empty disk

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A server had got its seats by an amendment that only its disk had. On a new disk it said `ok` at once. The
operator replaced the next disk, and the group halted.

**Cause.** It believed that it had no replicas, and so found no trouble in any.

**Fix.** A server that knows of no seat says 503. A spare cannot tell that it is one, so it says so too, and a retired server says
that it is retired. A server with other seats cannot rejoin those without learning every amendment, since each region adopts them
all. No alert goes by `healthy`, so a spare raises none.

**Cost.** A spare server is never `ok`.

**Tests.** `a_server_that_has_lost_its_seats_amendment_with_its_disk_is_not_healthy`,
`replacing_every_server_in_turn_whether_it_is_dead_or_alive`.

**Attacked.** By reading only. Nothing was found.
