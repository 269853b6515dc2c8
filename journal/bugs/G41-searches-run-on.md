# G41. A search goes on after its caller has hung up

**State:** fixed

**Found by.** A second reader, attacking the fix of [G17](G17-callers-that-hang-up.md).

**How it showed.** In a region of 100,000 entities, 200 callers asked for `/v1/entities/ID` and hung up. The next snapshot took 10 s, which was the gateway's `--timeout`,
and not the usual 2 s. With a timeout of 4 s, one of three failed with "timed out waiting for region 0".

**Cause.** A search blocks a thread, and nothing told that thread that the caller had gone, as a dropped `Reply` tells a snapshot ([G17](G17-callers-that-hang-up.md)).
So up to eight searches kept their permits and their turns to download, until they ended or timed out.

**Fix.** `Client::find` and `Client::handoffs` take a `Patience`: a timeout that can also be cancelled. Every wait of a search looks at it each 50 ms.
The gateway cancels it when the request is dropped. The thread then drops its `Reply`, which ends the download, and its permit.

**Cost.** None. A `Duration` is still accepted.

**Tests.** `test_searches_whose_callers_hang_up_do_not_hold_up_other_reads`.

**Attacked.** With every server stopped, 40 searches over gRPC were begun and cancelled. The next export took about a second, and not their 30.
