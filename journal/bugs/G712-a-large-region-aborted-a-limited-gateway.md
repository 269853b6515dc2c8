# G712. Under `ulimit -v`, a large region aborted the gateway

**State:** fixed

**Found by.** A tester of size, time and exhausted resources.

**How it showed.** With 640 MiB and four regions of 400,000 people, one snapshot ended the gateway: "memory allocation of 132120576 bytes failed".

**Cause.** It reckoned 48 MiB for loading any region, which is for 100,000 entities.

**Fix.** Under a limit, a checkpoint is downloaded only if there is room for ten times its certified size. Regions of 15 and 29 MiB raised the peak by 132 and 262 MiB. Until there is room, a read of that region is `unavailable`.
Regions of 240,000 to a million people under twelve limits, from 350 to 2,000 MiB, aborted no gateway.

**Cost.** It refused regions that fit, under limits of just over 1 GiB (G714).

**What is left.** Nothing checks a region that grows once it is loaded (G718). A replay reads a checkpoint before it knows the size.

**Tests.** `test_a_large_region_is_loaded_only_under_a_limit_that_it_fits`.
