# G41. A search goes on after its caller has hung up

**State:** open

**How it showed.** In a region of 100,000 entities, 200 callers asked for `/v1/entities/ID` and hung up. The next snapshot took 10 s, which was the gateway's `--timeout`,
and not the usual 2 s. With a timeout of 4 s, one of three failed with "timed out waiting for region 0".

**Cause.** A search blocks a thread, and nothing tells that thread that the caller has gone, as a dropped `Reply` tells a snapshot ([G17](G17-callers-that-hang-up.md)).
So up to eight searches keep their permits and their turns to download, until they end or time out.

**Fix.** None has been tried. `Client::find` and `Client::handoffs` would have to be cancellable.

**Cost.** None.

**Tests.** Expected to fail: `test_searches_whose_callers_hang_up_do_not_hold_up_other_reads`.
