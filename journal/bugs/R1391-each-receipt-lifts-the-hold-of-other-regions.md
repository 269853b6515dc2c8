# R1391. A receipt for one region lifts the hold of the others

**State:** fixed

**Found by.** Reading the rule of [named recorders](../named-recorders.md#trials-of-the-hold), and then a trial on real processes.

**How it showed.** The only recorder, with a hold of 1,000 ticks, was cut off from two groups at tick 235, and the world was held at 1,294. Its link to the region that status named was mended.
The world then played on to 2,294, so the other group kept two holds. No tick was lost.

**Cause.** The entry keeps only the worst region, and servers bring no header that is not worse. The entry that takes that region's receipt thus knows of no other, and leases as if there were none.
Each region that is mended by itself can so cost the rest a lease. An agency whose recorders alone are named can do that on purpose, about once for each region, so [R1208](R1208-a-region-that-is-called-halted-fills-its-disks.md) is bounded only in a small world.
Status warns again as soon as the next header is entered.

**Fix.** An entry whose receipt eases the worst region keeps the limit that this region had set for 2 s, if another region is called halted. Each such receipt begins the 2 s anew. The council meanwhile makes an entry every half second, so several proposers can bring the next header.

**Cost.** A held world goes on 2 s later, if some other region has really halted.

**Left.** A header that cannot reach the council in those 2 s still costs its region a lease.

**The first fix** renewed no lease at all in those 2 s, however far off the hold was. A region's only recorder could call many regions halted, and ease one every 2 s. The lease then ran out after ten minutes, and not an hour, with no warning.
It also ignored a receipt that came during the wait, so one just before its end lifted the hold. `receipts_that_keep_easing_a_region_cost_no_lease_while_the_hold_is_far_off` and `a_receipt_just_before_the_wait_for_a_header_ends_lifts_no_hold` show the two.
A liar that is no region's best recorder eases nothing.

**Rejected.** One tick that counts for every region which is called halted would let a region that has really halted hold the world.

**Tests.** `a_receipt_for_one_region_does_not_lift_the_hold_of_another` failed without the fix. `a_region_that_has_really_halted_holds_the_world_only_until_its_header_has_had_time_to_come` shows the cost. The trial on real processes was not repeated.
