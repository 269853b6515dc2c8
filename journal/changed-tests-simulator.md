# A second reader on three changes to the simulator's judge

Somebody who wrote none of them has read each against the check that it replaced.

| change | was the old check wrong? | is the new one as strict? |
| --- | --- | --- |
| Commands that the judge orders late get their own deadline (seed 3000000001008) | Yes. It failed commands that were 100 ms old by a deadline that had been fixed for the backlog before them. | It was not. They had until 30 s or more after the healing however early they were ordered, and so had the check for leaks. Now they have 15 s from the order, or what is left of the backlog's time, and the check for leaks has its old deadline. A backlog gains nothing, since no more is ordered until it is answered. |
| The judge looks at the clock before each fault (seed 3000000001715) | Yes. A blackout could switch off every holder of a pause between two inspections, so a true refusal was held against an outdated schedule. | Yes. The demand is the same, and is checked more often against a fresher schedule. As before, any change of schedule before the next look excuses a refusal. |
| `is_outage` excuses `ClockSetBack` ([O15](bugs/O15-outage-between-inspections.md)) | Yes. Servers may rightly stop the clock between two inspections. | It was not. It also excused a world that was more than `outage_s` behind and catching up, where servers must not stop. Now blocks that come once the world has settled end the excuse (`a_world_that_is_seen_to_catch_up_is_in_no_outage`). |

The two narrower checks have since had [a second reader](changed-tests-clock.md) themselves.
