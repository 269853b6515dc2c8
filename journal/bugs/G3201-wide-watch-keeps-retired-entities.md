# G3201. A wide watch keeps retired entities while another region is stale

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** Two engines were parked three borders from a halted shard. Ten seconds after one was retired and the other untagged, a watch of 552 regions had both as `free` and `available`.

**Cause.** The watch took whatever had left the lists to be moving at a border a tick, and kept it if that could reach a stale region.

**Fix.** A wide watch is the difference between pictures. What no list has is `gone`, and `stale` says where it may be. See [one rule of ownership](../one-rule-of-ownership.md).

**Cost.** One that enters a region which the gateway cannot hear is `gone` until that is heard again. One at the border of a halted region stays, since its release is open.

**Tests.** `one_that_leaves_the_lists_is_gone_whichever_region_is_stale`, and `a_wide_watch_is_true_or_names_what_it_lacks`, which failed without the fix.
