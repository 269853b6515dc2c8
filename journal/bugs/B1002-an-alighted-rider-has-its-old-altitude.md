# B1002. A rider that alights has its old altitude again

**State:** open

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A person was reported at 900 m, rode a bus up to 1,200 m and alighted. Reads and the TAK feed had her at 900 m, until her next report. DIS takes the same number.

**Cause.** A region keeps a reported altitude when its entity boards. It drops the heading.

**Why no reader can mend it.** A person who has alighted, and an aircraft that was driven and has stopped, each stand elsewhere than their last report, with its altitude. The aircraft must keep it. Nothing in the state says which vehicle someone has left.

**What a fix needs.** A region must give a rider its vehicle's altitude as it alights. That changes how blocks execute, so it takes a new format.

**Tests.** `test_a_rider_that_alights_does_not_go_back_to_its_old_altitude` is expected to fail.
