# L1932. The evacuation's servers take more memory than their bound

**State:** open

**Found by.** A run of `evacuation.toml` for its whole minute, to check [the allocator's settings](../page-faults.md#the-bound-on-memory).

**How it showed.** Forty servers took 2,975 MB, in a build with no link-time optimisation. The bound is 2,500. [An earlier run](../cost-of-the-fixes.md) had missed it too, with 2,736.

**Cause.** It was not traced. The lab adds up resident sizes, so about 19 MB of program and libraries count forty times, which is 760 MB. The rest is about 55 MB a server, where [the live heap](../remaining-costs.md) was last found to be 50.

**Tests.** The scenario's bound, `cost.server_rss_mb`.
