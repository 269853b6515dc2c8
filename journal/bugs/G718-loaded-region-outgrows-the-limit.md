# G718. Under `ulimit -v`, a loaded region that grows aborts the gateway

**State:** fixed

**Found by.** The author of the fix of G712.

**How it showed.** A gateway watched a region, and had no address space to spare. Large entities were spawned there through other gateways, and it ended.

**Cause.** Room is checked when a region is loaded, and not for each block that follows.

**Fix.** For each MiB of entities that blocks bring, the mirror looks at what is left. Under 64 MiB it lets that region go. Its watches begin again, and name it as stale until it fits.
The allocator keeps the addresses that are freed. So pages that were resident once, and no longer are, count as room.

**Cost.** That room is an estimate, and may be in pieces.

**Tests.** `test_a_gateway_outlives_a_loaded_region_that_outgrows_its_limit`.

**Attacked.** The blocks after a checkpoint were not checked while a region loaded. Now they are. Only a tester's script has checked that.
