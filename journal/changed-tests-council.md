# A second reader on the tests that the council replaced

The reader wrote none of [the council](council.md), and compared each test of the clock at `89dbdb8d` with what stands in its place.
Most were as strict. Where the new one was weaker or missing, the reader wrote it, and that is marked **added**. One of those failed: [M240](bugs/M240-a-dead-group-cut-off-the-lease.md).
Reading the code found [M241](bugs/M241-a-backdated-entry-made-a-leap.md), and checking the promises [M242](bugs/M242-a-slow-group-stops-within-its-lease.md).

A receipt is now a prevote, and a pledge a precommit. So "the liar keeps the receipts" becomes "the liar alone has a polka", and "it completes the pledges" becomes "it alone has the certificate".
No new test had such a liar: the nearest one only replayed honest votes. `server/tests/node/kept_votes.rs` has it, and asserts that the liar really holds its polka or certificate.

## New tests that are named often

| short name | test |
| --- | --- |
| LOCK | **added** `a_pause_that_only_a_liar_has_seen_carried_outlasts_a_power_cut_and_a_rival` |
| POLKA | **added** `a_pause_whose_polka_was_kept_cannot_be_brought_out_by_way_of_a_group_that_was_off` |
| AMENDED | **added** `a_pause_whose_polka_was_kept_cannot_be_brought_out_after_two_amendments` |
| LEAVER | **added** `a_leavers_key_completes_no_quorum`, and `a_council_that_has_been_replaced_cannot_outbid_its_successor` |
| LATE | `a_pause_that_comes_late_is_refused_or_stops_every_region_at_a_tick_that_was_still_to_come` |
| OFF | `servers_that_were_off_are_no_way_to_bring_out_a_pause_that_was_signed_long_ago` |
| SEATS | `a_seat_changes_hands_once_its_newcomer_can_vote_and_the_leaver_is_not_needed_after`, `a_newcomer_that_never_comes_does_not_keep_the_council_in_its_old_seats` |
| STORM | `after_any_storm_the_servers_hold_one_schedule_that_no_kept_signatures_can_change` |

## The expected failures

| issue | old test | now | verdict |
| --- | --- | --- | --- |
| M60 | `a_group_that_had_a_pause_in_time_and_was_then_off_is_no_way_to_bring_it_out` | POLKA | passes |
| M60 | `a_resume_whose_receipts_were_kept_cannot_be_brought_out_later_in_the_pause` | **added** `a_resume_whose_polka_was_kept_cannot_be_brought_out_later_in_the_pause` | passes |
| M60 | `a_planned_pause_whose_receipts_were_kept_cannot_undo_a_rival_later` | **added** `a_planned_pause_whose_polka_was_kept_cannot_undo_a_later_change` | passes |
| M60 | `pledges_of_a_group_that_is_waiting_for_the_clock_cannot_be_kept` | POLKA. No group waits for the clock now: `whatever_a_group_has_missed_the_world_is_level_soon_after_it_is_connected` | passes |
| M94 | `a_pledge_that_was_given_up_after_two_amendments_makes_no_quorum` | AMENDED | passes |
| M22 | `colluders_who_keep_showing_a_tick_that_they_have_certified_early_hide_no_outage` | the same, and it goes on after the outage | passes |
| M136 | `a_group_that_returns_while_all_its_neighbours_are_down_catches_up_with_a_world_that_runs` | The test of that name had moved to a world with seats on both sides of the dead group. **Added** `a_group_that_returns_beyond_a_dead_one_catches_up_with_a_world_that_runs` | was weaker, and hid M240; passes |
| M137 | `two_short_outages_with_one_block_between_them_do_not_interrupt_the_world` | `two_short_outages_with_a_moment_between_them_do_not_interrupt_the_world`, on whole servers; **added** three more distances | passes. If the council has no quorum in the gap, the regions must catch up in it. |
| C41 | `a_block_that_was_prevoted_by_fast_clocks_waits_for_its_ticks_once_they_are_right` | the same name | The old test was wrong: its precommit left before the clocks were set right, so it failed with the 1.1 s limit gone too. It now asserts that the precommit is held first, and passes. The reader made this change, so it lacks a second reading. |
| R88 | `a_command_that_had_expired_in_a_region_far_ahead_when_it_was_signed_is_told_so` | the same name | It is no longer expected to fail, since a command has [one copy outstanding](one-copy.md). The council alone did not close it. |

## `pledges.rs`

| old tests | faults, and the promise | now | verdict |
| --- | --- | --- | --- |
| `two_pledges_hold_their_region_back_through_a_power_cut_until_a_third_server_hears`, `taking_a_lower_rival_frees_no_server_from_its_pledge` | A liar can complete a change that two servers have signed. Neither a restart nor a rival frees them (42). | LOCK | as strict. The region now plays on, and is levelled. |
| `no_power_cut_takes_back_a_pledge_that_a_mate_has_heard_of` | A slow disk loses power as the word leaves (42). | **added** `no_power_cut_takes_back_a_vote_that_a_colleague_has_heard_of` | as strict |
| `a_pause_outlasts_the_loss_of_the_only_two_servers_that_held_it` | Those who told the client are lost (42). | LOCK, `a_resume_that_any_server_has_seen_carried_survives_a_power_cut_and_the_loss_of_that_server` | stricter: one holder is enough |
| `a_server_that_has_pledged_alone_is_freed_when_its_region_goes_on`, `a_lone_pledge_for_a_resume_is_settled_as_soon_as_it_is_heard`, `a_lone_pledge_for_a_planned_rival_does_not_halt_the_region`, `another_groups_pledges_bind_no_server_that_lacks_the_receipts` | One server has signed alone, and the liar falls silent. The region goes on, and nothing comes out later (29, 43). | POLKA and the two tests after it, `a_server_that_alone_was_told_of_a_pause_while_it_was_cut_off_votes_again` | as strict |
| `however_a_liar_times_its_pledge_the_honest_servers_agree_and_none_is_left_bound` | A change comes at the edge of being late. All take it or none (41). | LATE | stricter: no played tick is taken back |
| `pledges_that_were_given_up_one_after_another_make_no_quorum`, `servers_that_have_pledged_for_different_steps_come_to_name_one`, `a_liars_pledge_for_an_early_step_keeps_no_mate_from_following`, `whichever_steps_the_liars_name_a_lone_pledge_is_followed` | Signatures of different moments are put together, or keep the honest apart (43, 44). | Steps are now rounds. STORM, `a_pause_that_two_seats_took_while_they_were_cut_off_cannot_be_brought_out_later`, `a_council_whose_rounds_have_failed_for_ten_minutes_goes_on_once_they_can_succeed` | as strict. Liars that vote falsely are the simulator's. |
| `a_group_that_was_off_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept` | A group returns, and cannot tell how late it is (43). | POLKA | as strict |
| `rivals_that_wait_for_a_quorum_cost_no_more_messages_than_one` | Ten rivals wait. Traffic does not grow. | **added**, with the same name | as strict |
| `a_world_whose_every_region_has_run_far_past_a_pause_can_be_resumed`, `a_world_whose_every_region_is_waiting_for_the_clock_can_be_paused` | A pause comes long after its time. The clock can still be changed (44). | `a_pause_that_is_committed_long_after_its_time_gives_up_no_tick_and_leaves_the_world_level`; **added** the resume and the pause | as strict |
| `a_group_that_was_out_alone_catches_up_beside_one_that_has_run_far_past_a_pause`, `a_group_that_was_cut_off_catches_up_beside_one_that_has_run_far_past_a_pause` | A neighbour is ahead, and a partial outage is caught up (45). | the same names; the second was **added** | stricter: all end level |
| `a_pause_that_one_server_holds_spreads_though_a_server_that_pledged_has_left`, `a_lone_holder_pledges_in_place_of_a_liar_that_has_left`, `a_server_that_has_pledged_alone_is_followed_though_a_receipts_signer_has_left`, `a_lone_holder_is_not_left_apart_by_an_amendment_that_frees_those_who_pledged`, `stairs_through_a_leaver_are_followed_however_high_they_are` | A change is half made when a signer is replaced. All end with one schedule (42). | **added** `a_pause_that_only_a_liar_has_seen_carried_outlasts_an_amendment_that_replaces_the_liar` | as strict |
| `a_step_that_a_leavers_pledge_has_bought_does_not_halt_the_region`, `a_pledge_whose_receipts_convince_nobody_any_more_does_not_halt_the_region`, `a_step_that_was_bought_two_amendments_ago_does_not_halt_the_region`, `stairs_that_lose_a_leaver_to_a_second_amendment_do_not_halt_the_region`, `a_lone_pledge_does_not_keep_seats_from_changing_a_second_time` | An open change and one or two amendments halt no region (29). | AMENDED, SEATS, STORM | as strict. A council's vote binds no region. |
| `a_pledge_whose_horizon_an_amendment_has_brought_back_makes_no_quorum` | Kept signatures come out after an amendment (43). | AMENDED | as strict |
| `a_leavers_key_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept`, `a_leavers_pledge_neither_stands_in_for_receipts_nor_completes_a_quorum`, `pledges_count_only_for_their_own_region_and_only_from_its_servers` | A key with no seat signs (43). | LEAVER | as strict |
| `whatever_two_leavers_have_pledged_a_mate_can_add_a_stair_and_then_all_can_follow` | The arithmetic of stairs. | none | The rule is gone. |
| `with_f_servers_dead_in_every_group_distant_ones_take_each_change_at_the_highest_speed` | (44) | the same | as strict |

## `kept_schedules.rs`

| old tests | faults, and the promise | now | verdict |
| --- | --- | --- | --- |
| `a_schedule_that_every_server_has_refused_changes_nothing` | A liar offers a refused change again (43). | `a_motion_that_is_refused_never_takes_effect_though_it_comes_to_fit`, LATE | stricter |
| `an_abandoned_schedule_cannot_undo_a_later_change`, `an_abandoned_schedule_with_all_its_receipts_cannot_undo_a_later_change` | An old draft comes out after a pause (42). | `an_abandoned_motion_cannot_undo_a_later_change`, `a_planned_pause_whose_polka_was_kept_cannot_undo_a_later_change` | as strict |
| `a_server_that_was_off_is_no_way_to_bring_out_a_pause_that_was_signed_long_ago`, `a_group_that_was_off_is_no_way_to_bring_out_a_pause_that_was_signed_long_ago` | (43) | OFF | stricter: the council's group too |
| `a_pause_that_comes_at_the_last_moment_is_taken_by_all_honest_servers_or_by_none`, `however_a_liar_times_its_receipt_the_honest_servers_agree` | (41) | LATE | as strict. A change may now be 10 s late, and then takes effect at once. |
| `a_resume_that_two_agencies_have_confirmed_survives_a_power_cut` | (42) | `a_resume_that_any_server_has_seen_carried_survives_a_power_cut_and_the_loss_of_that_server` | stricter |
| `a_pause_that_two_servers_took_while_they_were_cut_off_cannot_be_brought_out_later` | (43) | `a_pause_that_two_seats_took_while_they_were_cut_off_cannot_be_brought_out_later` | weaker, since its liar signs nothing; POLKA makes up for it |
| `a_pause_that_one_server_holds_spreads_though_a_receipts_signer_has_left` | (42) | `a_pause_that_only_a_liar_has_seen_carried_outlasts_an_amendment_that_replaces_the_liar` | as strict |
| `restarts_one_at_a_time_are_no_outage_in_a_world_that_is_behind`, `long_absences_one_at_a_time_are_no_outage_in_a_world_that_is_behind`, `only_a_long_power_cut_interrupts_a_world_that_is_behind`, `slowing_down_a_world_that_is_behind_does_not_interrupt_it`, `hearing_of_an_old_commit_during_an_outage_is_no_sign_that_the_world_moves` | (45) | the same, in `outages.rs` | unchanged |
| `one_agency_cannot_end_an_interruption_by_saying_that_the_world_moves` | (45) | the same name | as strict: now nobody's word ends one |
| `a_tick_that_colluders_have_certified_early_hides_no_outage` | (45) | M22's test, `colluders_can_have_at_most_a_lease_of_an_outage_played` | stricter |
| `schedules_without_signatures_cost_no_more_than_their_senders_share` | A client floods. | `motions_without_signatures_cost_no_more_than_their_senders_share` | as strict |

## The other tests of servers

| old tests | faults, and the promise | now | verdict |
| --- | --- | --- | --- |
| STORM | Random changes, deaf and dead servers, a hoarding liar (41 to 44). | twice the seeds | stricter: it checks for forks, and brings the hoard out in a pause too |
| `a_server_that_alone_saw_the_world_move_joins_an_interruption_and_its_resume` | One server saw a late block (45). | the same | as strict. It no longer asserts that this server was fooled first. |
| `one_agency_and_a_server_that_is_just_back_cannot_talk_a_witness_into_an_interruption`, `a_liar_and_a_deaf_server_cannot_interrupt_a_world_that_is_behind_and_slow` | Servers say that the world is out (29). | the second | No message says so any more. So its liar has nothing to say, and it only shows that a slow world runs. |
| the four tests of catch-ups in `outages.rs` | (43, 45) | the same | unchanged |
| `a_world_that_moves_again_just_in_time_is_not_interrupted_by_the_next_review`, `a_lock_that_is_reviewed_late_puts_an_outage_off_only_from_when_it_was_made` | When a sighting of movement counts (45). | `an_outage_of_everything_is_played_only_if_it_is_shorter_than_outage_s` | Sightings are gone. The edge is tried at 58 and 61 s. |
| `a_pause_that_one_server_is_told_of_stops_all_at_one_tick_and_a_resume_deposes_nobody` | (41) | the same | It allows the renewals in a pause, and counts them. Sound. |
| `a_resume_that_comes_late_is_not_blamed_on_the_leader`, `a_client_hears_of_a_schedule_once_it_is_on_disk_and_may_ask_again`, `a_schedule_outlasts_the_segment_that_it_was_logged_in`, `a_liar_that_keeps_asking_is_told_of_the_clock_twice_a_second`, `a_server_that_alone_took_a_pause_while_it_was_cut_off_votes_again`, `no_leader_is_blamed_for_the_single_ticks_that_follow_a_change_of_the_clock` | | the same, with entries | as strict |
| `a_leader_that_proposes_nothing_is_deposed_however_often_the_clock_is_changed` | Changes excuse a dead leader (29). | the same | 19 changes in place of 200, which is as fast as the council goes. Sound. |
| `a_world_that_has_been_out_waits_and_no_liar_can_set_it_going` | Forged frontiers (45). | the same | The forged tick is now inside the lease, or it would never be checked. As strict. |
| `a_schedule_that_is_unsigned_stale_or_too_late_is_refused_and_changes_nothing` | (43) | `a_motion_that_lacks_a_signature_or_skips_a_number_is_not_even_decided`, `an_entry_that_is_false_in_one_way_is_refused_and_its_sender_is_ignored`, LATE | as strict. Who passes on an unsigned motion is billed, and no longer ignored. |
| `rivals_of_one_number_end_with_the_same_one_everywhere`, `one_agency_cannot_bring_out_a_pause_that_was_signed_long_ago` | (41, 43) | the same name; LATE, OFF | stricter |
| `servers_that_each_missed_another_change_come_to_hold_one_schedule` | (42) | `a_group_that_has_missed_changes_confirms_no_pause_that_those_could_erase`, STORM | as strict: one entry proves itself |
| `members.rs`, `changing_seats.rs`, `seat_storms.rs`, `requests.rs` | | motions in place of schedules | as strict |
| `disk_faults/site.rs` | The next fault waits until the site is healthy. | Healthy now includes the council. | Sound: the council's rejoining is part of a disk's, and `baton status` waits for it too. It is also demanded at the end. |
| `store/tests/old_disks.rs` | A gap is remembered until every group has rejoined. | The council is one more group. | stricter |

## Protocol, groups, clients and tools

| old tests | now | verdict |
| --- | --- | --- |
| `a_schedule_needs_true_signatures_of_two_agencies_with_seats` | `a_motion_needs_true_signatures_of_two_agencies_with_seats` | as strict |
| `a_new_schedule_must_outrank_the_old_and_leave_the_past_alone` | `a_signer_is_told_why_a_motion_would_be_refused`, `no_entry_retimes_a_tick_that_was_due_and_a_frontier_that_counts_is_soon_due`, `an_outages_time_is_given_up_only_if_the_signers_and_the_council_both_see_it` | as strict |
| `nobody_signs_a_draft_that_names_a_later_tick_than_the_first_that_it_changes`, `no_agency_signs_a_draft_that_is_dated_ahead_to_outrank_later_ones`, two spoilers of `a_schedule_that_is_too_fast_or_out_of_order_is_refused` | none | A motion has no such fields. |
| `a_full_schedule_may_forget_only_spans_that_have_been_played` | `plans_cannot_fill_the_schedule` | as strict |
| `no_number_of_changes_uses_the_clock_up`, `any_run_of_changes_keeps_the_past_and_maps_ticks_both_ways` | the same | as strict: they compare the ticks' times themselves |
| `a_precommit_can_be_held_from_the_earliest_prevote_until_its_tick_is_due` | C41's test, `the_most_distant_group_commits_no_tick_early_after_a_resume` | The limit is gone. |
| the eight late pauses of `group/tests/scripts/pauses.rs`: a block that a pause overtakes is committed, so a read of "now" ends (46) | The same faults. The script then levels the clock by the council's own rule, and asserts that nothing was committed before. | Restated by the reader, so they lack a second reading. Until the council answers, such a read now waits. |
| `a_pause_is_believed_of_two_agencies_and_then_refuses_commands`, `a_pause_with_one_signature_is_believed_of_nobody` | `a_pause_is_believed_of_any_server_that_proves_it_and_refuses_commands_once_a_quorum_holds_it`, `a_pause_that_is_one_seal_short_is_believed_of_nobody` | as strict |
| `one_server_can_neither_refuse_a_schedule_nor_confirm_it`, `a_change_that_has_lost_on_one_side_of_a_split_is_not_said_to_have_failed`, `a_schedule_that_may_yet_get_its_receipts_is_not_said_to_have_failed`, `a_change_that_may_have_been_in_force_unheard_is_not_said_to_have_failed` | `a_change_is_said_to_have_failed_only_if_the_council_has_decided_against_it`, and the last | as strict: a server can no longer refuse anything |
| `a_newcomer_a_liar_and_a_laggard_cannot_have_acknowledged_writes_given_up` | `a_resume_without_a_group_gives_up_none_of_its_ticks` | as strict: the client no longer chooses the tick, and a wrong one is levelled |
| `a_leaver_that_still_votes_completes_the_quorum_that_proves_an_outage`, `a_leavers_key_proves_no_outage_once_its_roster_is_over` | the same of a standstill | The second has lost its case in which the leaver was heard before. A standstill now only refuses commands, and gives up no tick. |
| the audit's three, the countersigner's two, `a_signer_is_shown_all_that_a_schedule_does` | the same, with entries and motions | as strict. A motion cannot hold two changes. |
| the witness's `pause_and_step` | It waits for a level world, and lets a pause move up. | Sound. A move in a round that keeps every quorum is still a breach of 41. In other rounds a region could be ahead without bound; now all must be level, within a lease. |

## Planted bugs

All the clock's planted bugs whose rules still exist were carried over, and `lab/planted/council.toml` has 19 new ones. Those of pledges, receipts, ranks, sightings and the client's proof of an outage went with their rules.
Each of the 56 that were rewritten or added was run. Two had been given the wrong test. One showed that the restated late pauses no longer need a proposer to be timed, so `a_silent_leader_does_not_hold_up_the_last_tick_before_a_pause` was added.

## The promises

| | verdict |
| --- | --- |
| 29 | It goes no further than the lease needs. It does not hold for a group that is far behind: M242. |
| 30 | The exception is needed. It still promised that any 30% split heals in seconds, which one that outlasts the lease does not, so the reader added that bound. |
| 40 | As far as needed, and stricter than before: a group that missed a pause had no bound. |
| 41, 42 | Rightly unchanged. A pause that moves up still stops every region at one tick. |
| 43 | It was unchanged, but nobody signs a leap. The reader added that. |
| 45 | As far as needed. With four agencies, "takes the council" means just two servers of the first region's group. |

The council's author, who made none of them, has read the reader's own changes. Those to 30 and 43 go no further than the lease needs. C41's test now holds the precommit first, and so can fail.
The late pauses are stricter: nothing past the pause is committed before the leap, and every replica has the block after it.
