# Four rules that a region has from format 11

Each changes how blocks execute, so each waits for `Edition::plays_format11`. `blocks_of_formats_9_and_10_execute_as_they_did` holds the hashes that the earlier code gave for 20 seeds of extreme inputs.
The outsider sends no reports and judges no peak, so only the audit's replay had to follow.

## Reports

- **A report's age ends where its line leaves the world** (G1101). A late report stops its entity on the tick at which a timely one would have.
  Limiting only the age was not enough: a line that leaves at 1 mm/s would be rounded back inside, and slide on for a second. So the motion ends there too.
- **A rider alights at its vehicle's altitude** (B1002), or with none if the vehicle has none, since that is what the feeds showed during the ride.
  A rider that was never reported still has none. Giving it one would take a report's tick, and bytes of its agency's quota.
- **A row that is over 6,000 ticks old has no effect.** A key's home forgets a removal after 12,000 ticks. A report from before that removal then moved the key's next entity, if that had been spawned and not yet reported.
  Only `Bind` had the limit. Now reports, renewals, removals and creations have it. A row that a newer one has superseded is still called so, which is the more useful answer.

## The peak for motion (K27)

A region let an agency spend 512 KiB of its savings in a tick, and 8 times what it was lent. The second part was shared across a patch, and the first was not.

**The rule.** A budget that is lent a part of its claim has that part of the 512 KiB too, and never less than its own rate. So nothing changes for an agency whose claims fit its allowance.

| the default quotas, MB a tick in one patch | format 10 | format 11 |
| --- | --- | --- |
| one region spends all that it can (measured) | 3.04 | 3.04 |
| four do (measured) | 4.61 | 3.04 |
| twenty do (arithmetic) | 13.0 | 3.04 |
| twenty keep their claims small (arithmetic) | 7.8 | at most 4.6, or 6.7 for a tick |

The last row is what the rule leaves. A region that spends savings claims an eighth of the allowance, so eight can do that before the peak is shared. More regions add nothing.
As with lending, each region may also spend as if alone for the few ticks that the others' claims take to reach it. With `patch_bytes_per_s = 0` nothing is claimed, and so nothing is shared.

**The bug's own test asked for more, and was wrong to.** It allowed a patch 28.3 MB in a second, or 1.42 MB a tick, and its 60,000 restless entities want 2.4 MB a tick.
A person with 16 bytes of attributes costs about 470 bytes to release. So one agency's stampede of 60,000 a second, which the defaults must carry, costs about 1.4 MB a tick, and a region cannot tell why entities move.
`field-stampede.toml` shares its crowd among twelve agencies, at 0.12 MB a tick each, so neither bound touches it.

| weighed, and not built | why not |
| --- | --- |
| Shrink the whole peak in proportion, with the part that follows from lending. Four regions get 1.14 MB, which would pass the old test. | An agency with two stampedes in one patch gets 0.89 MB for each, and both are held. An attacker would use one region at a time, and still get 3.04 MB. |
| Share the 512 KiB among the claims even when they fit the allowance. That closes the last row. | Twenty regions that are each a little over their rate would have a peak of 0.15 MB, where the rule gives 0.33. |
| Keep "a bucket is low with under 256 KiB of its peak left". | With a shared peak every claimant would be low, and claim everything. It is now half of the region's own part. |

**The audit** does not see claims. It takes the least part that the loan in the `Lent` event allows, and so is less exact than before about a throttled budget that is being lent to.

## Changed tests

| test | change | is it as strict? |
| --- | --- | --- |
| `stampedes_all_over_a_patch_cost_no_more_than_one_burst_of_the_agencys_rates`, which was expected to fail | replaced by `from_format_11_stampedes_all_over_a_patch_cost_no_more_in_a_tick_than_one_does` | **No.** It has twice the load, but its bound is 3.04 MB a tick and not 1.42, for the reason above. Format 10 exceeds it |
| The simulator's judge of `Reported` | demands the last place on the line that is in the world, and not the nearest | Yes. It still accepts one place only, and finds it by its own search |
| `test_a_rider_that_alights_does_not_go_back_to_its_old_altitude` | demands 1,200 m, and not just other than 900 | Stricter |
| `blocks_of_format_9_execute_as_they_did` | covers format 10 too | Yes |

## Trial runs

**K27 is not fixed.** Its own test still fails with its own load, so it is back as an expected failure, beside the new one. The other three changed tests are as strict as the table says.

On real processes, a report that was 5 s late stopped at 380 m, where the old program slid on to 333 and 343. A rider alighted beyond a border at 1,200 m, where it had 900. Both held after an upgrade from format 10, also for a rider that had boarded before it.
Reports and a removal from 6,100 ticks ago were `expired`, and a report from 5,800 ago applied. Both worlds' recordings passed the audit.

`stampede.toml` was cut to 16 regions, four servers and a hundredth of the background, and kept its 60,000 crossings a second and its liars, now among four agencies. Both programs handed over all 720,000, and neither throttled any agency.
Their p99 was 4.0 s (old) and 3.9 s, in one run each on four cores that others shared, which says nothing of speed. The whole scenario was not run.
