# G3261. With no address space to spare, blocks on their way aborted a gateway

**State:** fixed

**Found by.** The developer of [G3260](G3260-a-new-thread-aborted-a-gateway.md), who ran many gateways at once to repeat it.

**How it showed.** Twenty gateways shared four cores, and each was made to see 32. Their limits were lowered to what they had, and 16 MB of entities were spawned in the region that they watched.
Some failed to allocate 200 KB to 1 MB.

**Cause.** Once its limit has been lowered under its floor, a gateway has only what is left of the allocator's first 64 MiB to let a region go in. Each thread has pages of its own there, and since [G3254](G3254-counts-panicked-after-a-shortage.md) Rayon starts one thread for each core at once.
A gateway that was short of CPU used 54 MiB of the allocator's for at most 16 MiB of data.

**Fix.** Under a limit, Rayon gets at most eight threads, and the first arena has 96 MiB.

| Rayon's threads | first arena, MiB | aborted, of 45 |
| --- | --- | --- |
| 32 | 64 | 6 |
| 8 | 64 | 2 |
| **8** | **96** | 0 |
| 8 | 128 | 0 |

Run side by side, 15 of 120 gateways aborted before the fix, and none of 120 after.

**Cost.** Under a limit, counts and slow snapshots use at most eight cores, unless `RAYON_NUM_THREADS` is set. A new gateway takes 32 MiB more address space on up to eight cores, and 16 less on 32.
This is a wider margin and no bound: a limit that is lowered as a gateway runs can still leave it too little.

**Test.** `test_a_gateway_outlives_a_loaded_region_that_outgrows_its_limit` is the same case for one gateway. It fails only by chance, and passed eight runs of eight on four cores without the fix.
