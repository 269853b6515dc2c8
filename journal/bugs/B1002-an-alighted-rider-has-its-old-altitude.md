# B1002. A rider that alights has its old altitude again

**State:** fixed

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A person was reported at 900 m, rode a bus up to 1,200 m and alighted. Reads and the TAK feed had her at 900 m, until her next report. DIS takes the same number.

**Cause.** A region keeps a reported altitude when its entity boards. It drops the heading.

**Why no reader can mend it.** A person who has alighted, and an aircraft that was driven and has stopped, each stand elsewhere than their last report, with its altitude. The aircraft must keep it. Nothing in the state says which vehicle someone has left.
Nor will the kind do, though only people ride: one who was driven on foot and has stopped must keep her altitude too.

**Tried, and withdrawn.** Six lines in a region's `halted` gave a rider its vehicle's altitude as it alighted. On real servers she then had 1,200 m.
But a world of format 10 in which she had already alighted did not carry on with that program. Its region stalled, with "a certified block does not follow from our state". One in which she was still aboard played on.
So the change needs a new format, which keeps the old rule for old blocks.

**Fix.** From format 11, a rider that has been reported takes its vehicle's altitude when it alights, is set down, or its vehicle is retired. See [the region's rules](../region-rules-11.md).

**Tests.** `test_a_rider_that_alights_does_not_go_back_to_its_old_altitude`, which failed before, and `from_format_11_a_rider_alights_at_its_vehicles_altitude` of both the region and the audit.
