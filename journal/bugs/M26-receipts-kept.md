# M26. Receipts that were signed in a split could be completed long afterwards

**State:** fixed

**Found by.** A second reader, attacking the fix of [M4](M4-withheld-schedules.md).

**How it showed.** Two servers signed receipts for a pause while the rest were off. Over a minute later a liar added its own, and a world at tick 1,520 was paused at tick 60.
A resume went on from there, so the regions waited for as long as the liar had.

**Cause.** A quorum's receipts convinced a server however late they came, and a receipt bound its signer to nothing. A second round of signatures alone would not help, since the liar can keep the last of those too.

**Fix.** Receipts now only lead to pledges, and a quorum of one group's pledges puts a schedule in force. A server pledges only while its region has not left the schedule behind, and then keeps it from doing so.
So the blocks themselves decide: a group either confirms the schedule, or gives it up by going on. [The argument](../council.md#what-it-replaced) is with the clock.
What that left is [M60](M60-a-group-that-stood-still.md).

**Cost.** A change takes one more flush and one more trip, and needs a group with 2f+1 servers that can vote, where any 2f+1 agencies' servers did before.
A group in which f+1 have pledged, and the rest are down or silent about it, stops 240 ticks past the change until one more answers. `ClockNews` has a new field, and the log a new entry and a changed one.

**Tests.** `a_pause_that_two_servers_took_while_they_were_cut_off_cannot_be_brought_out_later`, `two_pledges_hold_their_region_back_through_a_power_cut_until_a_third_server_hears`,
`a_server_that_has_pledged_alone_is_freed_when_its_region_goes_on`, `however_a_liar_times_its_pledge_the_honest_servers_agree_and_none_is_left_bound`,
`a_world_whose_every_region_has_run_far_past_a_pause_can_be_resumed`, `another_groups_pledges_bind_no_server_that_lacks_the_receipts`, `pledges_count_only_for_their_own_region_and_only_from_its_servers`.
The expected failures of M60 stand for what is left.

At first every open pledge was sent again whenever it gained a signature, and in seed 3000000900119 a dozen rivals kept a restarted server busy. Now only a region's highest is sent, twice a second:
`rivals_that_wait_for_a_quorum_cost_no_more_messages_than_one`.

In `servers_that_each_missed_another_change_come_to_hold_one_schedule` the deaf server now hears the receipts, since its pledge is needed to leave three servers on three schedules. The assertions are the same.
The simulator no longer takes the clock for settled while a server in service has an open pledge, and demands that none stays open. In seed 3000000700049 a change from the storm came into force 0.9 s after the healing, when its group could vote again.

**Attacked.** One agency could halt a region with a pledge that an amendment had left nobody able to follow, which is [M71](M71-a-pledge-that-nobody-can-follow.md). Losing every holder does no harm ([M73](M73-both-holders-lost.md)).
By reading, nothing came of the horizon's edges at f = 2, of rivals, of servers in several groups, or of a resume after an outage. Random storms then showed that a rival could move a horizon ([M91](M91-a-rival-moves-the-horizon.md)).
Its changed test is [as strict](../changed-tests-exit-codes.md) as before.

**Closed** by [the council](../council.md), which replaced the design that is described above. Tests: `a_pause_that_two_seats_took_while_they_were_cut_off_cannot_be_brought_out_later`.
