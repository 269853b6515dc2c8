# R1391. A receipt for one region lifts the hold of the others

**State:** open

**Found by.** Reading the rule of [named recorders](../named-recorders.md#trials-of-the-hold), and then a trial on real processes.

**How it showed.** The only recorder, with a hold of 1,000 ticks, was cut off from two groups at tick 235, and the world was held at 1,294. Its link to the region that status named was mended.
The world then played on to 2,294, so the other group kept two holds. No tick was lost.

**Cause.** The entry keeps only the worst region, and servers bring no header that is not worse. The entry that takes that region's receipt thus knows of no other, and leases as if there were none.
Each region that is mended by itself can so cost the rest a lease. An agency whose recorders alone are named can do that on purpose, about once for each region, so [R1208](R1208-a-region-that-is-called-halted-fills-its-disks.md) is bounded only in a small world.
Status warns again as soon as the next header is entered.

**What might fix it.** The entry could keep one tick that counts for every region which is called halted, until each is cleared, but a region that has really halted must not then hold the world.
Or the entry that gives up a header could renew no lease until the next header has had time to come.

**Tests.** `a_receipt_for_one_region_does_not_lift_the_hold_of_another` is expected to fail.
