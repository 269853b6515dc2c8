# G161. A slow region held back a watch of sound regions without bound

**State:** fixed

**Found by.** A tester who attacked the fix of [G132](G132-stale-for-good-after-one-stall.md), on real processes.

**How it showed.** A gateway's link from one region carried 90% of what it needed. A watch of that region and a sound one fell 4, 7 and then 11 s behind, and named nothing as stale.
A command that the sound region had acknowledged was not shown for as long.

**Cause.** A region was waited for half a second at each tick. A watch leaves out no tick, so waits that were each shorter than that added up (`gateway/src/live/pump.rs`).

**Fix.** A watch keeps count of how far its waits have put it behind the clock. While that is over half a second, and some region's blocks have come for half a second ahead, it waits for none.
A tick pays that off only by the time that the watch has to spare. At first it paid in full, so that a watch of 20,000 people was still dragged along, as another tester found.
Neither condition would do alone. A resumed watch often has one region's history long before another's. And where all regions are slow alike, leaving them behind would only make every update inexact.

**Cost.** A slow region can still make a watch about a second late, and may go in and out of `stale` until it is further behind than that. A resumed watch leaves a region behind if its history comes more slowly than it was played.
A watch whose regions are all slow alike, or that has only one, still falls behind with them and names none. Each update's tick shows how far.

**Tests.** `a_region_whose_blocks_come_ever_later_is_left_behind`, and `no_region_is_left_behind_for_a_long_link_or_history_or_for_being_as_slow_as_the_rest`,
`a_busy_watch_leaves_a_slow_region_behind_too_and_no_other`. Planted bugs in `lab/planted/pictures.toml`.

**Attacked.** The first cases pass on real processes. Resumed watches at 1x and 10x named no sound region as stale, and after a gateway was frozen they were named no more often than before.
But a watch that has much work at each tick was still dragged, since only its waits are counted against it. With a box over 20,000 people, and a region whose blocks came 0.1 s later each second,
it fell over 3 s behind and named nothing, twice in two runs. Without the box, or the people, the region was stale within 10 s. That is fixed, as above.
A third tester's run of that case had the region stale within 10 s. No sound region was named in steady, slowly read, resumed or paused watches, or in GeoJSON, at 1x with answers 0.4 s late and at 10x with them 0.05 s late.
Of 29 resumed watches at 10x that had more work than time, one named a sound region for 31 updates, on an overloaded machine; before the change none of 29 did. At 10x with answers 0.45 s late, sound regions were named both before and after it.
