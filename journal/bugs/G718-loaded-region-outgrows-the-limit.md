# G718. Under `ulimit -v`, a loaded region that grows aborts the gateway

**State:** open

**Found by.** The author of the fix of G712.

**How it showed.** A gateway watched a region, and had no address space to spare. Large entities were spawned there through other gateways, and it ended.

**Cause.** Room is checked when a region is loaded, and not for each block that follows.

**What a fix needs.** A mirror that drops a region, and ends its watches, before room runs out. The allocator keeps the space that is freed, so that also needs another measure of room. It was not tried.

**Tests.** `test_a_gateway_outlives_a_loaded_region_that_outgrows_its_limit` is expected to fail.
