# M60. Kept receipts can still be used while some group stands still

**State:** fixed

**Found by.** The author of the fix of [M26](M26-receipts-kept.md), as what that fix left.

**How it showed.** It is what the fix of [M26](M26-receipts-kept.md) left. A liar had a quorum's receipts for a pause, from an earlier split. Another group was off from before the pause's time, and the rest ran on.
When it came back the liar showed it the receipts, it pledged, and a world at tick 1,020 was paused at tick 60. In a second way, the liar cut off one honest server as it pledged, and another as the region passed the first one's horizon, and kept both pledges.

**Cause.** Any group could pledge on any servers' receipts, though it had never seen the schedule in time. And a pledge did not say how long it bound its signer, so two that had been given up still counted.

**Fix.** A group pledges only on the receipts of 2f+1 of its own servers. A pledge names its step, and a quorum must name the same one, so its honest signers hold the region at one horizon.
Servers pledge again as the region moves on, as far as [the stairs](../council.md#what-it-replaced) of others' pledges allow.

**What is left.** f+1 honest servers of one group had the schedule in time, and that group has not played past it since: it lost power, the world is paused, or the change lies far ahead. The last can undo a rival that was drafted earlier.
A group that has run past a pause, and waits for the clock, is beyond any horizon already. The clock alone frees its pledgers, so if f+1 of them go unheard for a step or two, their pledges can be kept until the clock is changed again.

**Why a group that lost power cannot be refused.** Take a pause, a group G that has it in time, and a link to the other groups that fails. By promise 41 G must stop, since a group that is cut off cannot be waited for, and by 42 a pause that was confirmed must stand.
So the others follow G however far they have run. Now let G lose power just as one honest server X, and no other, has cast the last vote of whatever rounds there are. When it returns, one more server is down for good.
X cannot take its vote back: the absent server and a liar may have had a quorum with it, and told a client. Nor may G wait, since it has only f servers down. So the other two must follow X, on what X can show.
A liar who got the same messages as X can show the same, and they cannot tell the two apart. A further round only moves that moment.

**Tried and given up.** For the other three no such proof holds, since a group that is up could agree to drop the schedule. A rule for each was built and run. Each broke something else, and the test that showed it is kept.

- In a pause, a server refused by the wall clock, with six seconds more for each pledge that it saw, unless it saw f+1. The expected failure passed. But a liar who gets one honest pledge in time adds its own whenever it likes, and the two look like two honest ones:
  `a_lone_pledge_for_a_resume_is_settled_as_soon_as_it_is_heard`. Signed waivers would fail likewise, unless they had rounds and locks. That is a second consensus, for a group that commits nothing, and was not built.
- Before a far change, a server refused a rival of a schedule that it had played by for a step, unless it saw f+1 pledges. The expected failure passed, and a lone pledge halted the region for good: `a_lone_pledge_for_a_planned_rival_does_not_halt_the_region`.
- While the clock ran, steps were counted by blocks alone, so that a group which is ahead did not pledge. A liar can put every group ahead, and nobody could then pause: `a_world_whose_every_region_is_waiting_for_the_clock_can_be_paused`.

A fourth design was built too. Each receipt named the step that its signer's region was in, and the stairs began there, so that only blocks counted. It passed 400 storms and 220 simulator seeds, and still left four cases.
Receipts for a far change expired after 120 to 240 ticks, but at a slow speed that is minutes, and the expected failure still failed. The pledges of a group that is ahead could no longer be kept, but its receipts could, which until then had expired by the clock.
Both cannot be had, since a mate must follow a pledge for as long as it binds, and a liar can always show its own. For that trade it needed a new receipt at every step and changes to seven tests, so it was not kept.

**Cost.** A change needs a group in which 2f+1 servers get it in time, where any 2f+1 agencies' did. An offer carries the receipts of all contacts, and is sent again twice a second and no longer with each new one. Pledges and their log entry have a new form.

**Tests.** `a_group_that_was_off_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept`, `pledges_that_were_given_up_one_after_another_make_no_quorum`, `servers_that_have_pledged_for_different_steps_come_to_name_one`,
`after_any_storm_the_servers_hold_one_schedule_that_no_kept_signatures_can_change`. Three tests of M27 and M71 gave the group abroad a receipt from the liar's server at home, and now use its server abroad. One of them needs two amendments for that. Their assertions are the same.

Expected to fail: `a_group_that_had_a_pause_in_time_and_was_then_off_is_no_way_to_bring_it_out`, `a_resume_whose_receipts_were_kept_cannot_be_brought_out_later_in_the_pause`, `a_planned_pause_whose_receipts_were_kept_cannot_undo_a_rival_later`,
`pledges_of_a_group_that_is_waiting_for_the_clock_cannot_be_kept`.

**Attacked.** By reading, a server that pledges and then loses its disk is as good to a liar as a second liar. The random storms, with f = 1 and 2, found [M91](M91-a-rival-moves-the-horizon.md).
A second reader ran 450 more storms, in which liars also pledge for single steps and seats change five times as often, and found nothing. Honest changes go through with f servers dead in every group: `with_f_servers_dead_in_every_group_distant_ones_take_each_change_at_the_highest_speed`.
A pledge is on disk before it leaves: `no_power_cut_takes_back_a_pledge_that_a_mate_has_heard_of`. The changed tests are as strict as before. Two planted bugs survived, so one has a second edit, and `another_groups_pledges_bind_no_server_that_lacks_the_receipts` one more assertion.
The proof stands if a pause that has stopped the connected regions may not be taken back. Otherwise a change could wait for every group's pledges, and the clock could not be changed while one group is down.
A third reader agrees on `council.rs`, whose world is the same at f = 1, and on `pledges.rs`. Three tests there have receipts of the group's own servers, without which nobody would now pledge and they would test nothing.
One of them retires two signers by two amendments, in the same 37 s. The refitted planted bugs of the clock are the same bugs, and each was seen to be caught.

**Closed** by [the council](../council.md), which replaced the design that is described above. Tests: `a_pause_that_two_seats_took_while_they_were_cut_off_cannot_be_brought_out_later`, `servers_that_were_off_are_no_way_to_bring_out_a_pause_that_was_signed_long_ago`, `an_abandoned_motion_cannot_undo_a_later_change`.
