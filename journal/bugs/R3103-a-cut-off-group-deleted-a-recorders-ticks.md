# R3103. A group that is cut off deletes ticks that a named recorder lacks

**State:** fixed

**Found by.** A tester of the operator's tools at their limits, on real processes.

**How it showed.** One of two groups was cut off and played on within its lease. The first recorder was named meanwhile. When the link came back, that group's first ten minutes were on no server and in no recording.

**Cause.** A server took "my newest entry names no recorder" to hold for ticks that were played long after that entry.

**Fix.** A region with no recorder keeps the ticks after its newest entry's `reached`, which is the earliest that a later name can begin at. With the default limits that is less than `keep_ticks` while entries come.

**Cost.** A server that is cut off from the control plane keeps up to a lease of ticks beyond its budget. A world whose `outage_s` and `lease_s` are both long keeps up to a sixth of the shorter.

**Tests.** `a_group_that_is_cut_off_keeps_its_ticks_for_a_recorder_that_is_named_meanwhile`. The store's own tests have no council, so their rig keeps a fresh entry at each step. At first it got a short lease instead, which a second reader found to switch the new rule off.
`with_no_named_recorder_a_long_lease_keeps_no_more_than_the_ticks_of_one_entry` bounds the cost. Two tests of unnamed recorders had an entry only every 100 s. Their worlds now have short leases, and their checks are the same. One of the two now also waits until every server has trimmed, since one that had not once gave its recorder the ticks.
`a_region_that_goes_on_through_rounds_fills_no_disk_and_never_votes_twice` failed with this fix, by 6%. It keeps 20 ticks, and took a disk's size after 3 s for its steady one, which now comes after 10.
It plays two worlds now. One has a lease of 6 s and the old bound. The other is the old world, whose bound grows by half of what that lease adds to a disk when nothing halts, since one of its two regions halts. A second reader found the old test wrong and the new one as strict, and asked for the half, and for a check that a calm disk levels off.
