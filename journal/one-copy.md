# One copy of a command at a time

## The problem

A client used to send a command to any region that might have its entity, and to several at once. The entity's dedup counters made the second copy harmless.
That failed whenever the counters were not there to ask: after a retirement, on a second entity with the same id, for a closure, or after a clock that was set back.
Each failure got a mechanism of its own: doubts, lingering rejections, recalls, permits, turns, births, horizons and set-backs. They had bred 41 bugs, and six were open.

- [A67](bugs/A67-a-rejected-command-reaches-the-other-entity.md): a command could apply to two entities with one id, or apply after it had been rejected.
- [G200](bugs/G200-an-old-closure.md): an old `close` undid a later opening. [G202](bugs/G202-postdated-by-another-region.md): a region that ran ahead postdated the commands for all others.
- [G121](bugs/G121-sixty-four-sends.md), [G163](bugs/G163-free-for-only-a-moment.md), [G188](bugs/G188-a-row-for-the-long-retired.md) and [R88](bugs/R88-a-region-further-ahead-than-it-keeps.md) cost minutes, or an outcome.
- [G203](bugs/G203-a-backlog-costs-every-tick.md): every send walked the whole backlog.

## The rule

A command has one copy outstanding. The copy is for one *stay* of its entity in one region. The next is made only when that region has certified that this one is dead:
by an answer, by a tick past its list's life, or by the release that ends the stay. [The region's page](../lab/spec/region.md#3-commands) has the tables.

- **The stay is named by a tick,** as `RetireSeen` did already: live without a break since before `valid_from`. Hops would not do, since a refused entity comes back with the same hops, and colluders choose them.
- **A list is dated by its region's newest certified tick,** and at most 20 ticks beyond it. Nothing is signed for a region that has shown no block for a second.
  The clock still says when a command's five minutes begin and end, and when in a tick to send. Without that a region that catches up would apply commands in its past.
- **An entity that has not been seen lately is searched for first,** in its last region before any other. A copy in a halted region that it left long ago could never be ended.
- **A sender that must outlast a crash writes each copy down** before it leaves. It then reads one region's blocks. That replaces permits and recalls.
- **Closures needed no rule of their own.** Nothing is given up any more, so a later closure waits for the earlier or names it in `after`.

The new rules switch in by the kind of order: `Pinned`, `Awaiting` and `StopWaiting` are new variants, and `Order::Entity` executes as before (`region/src/tick/format8.rs`).
So no tick or edition marks the change, and old blocks keep their hashes. A row that was under way in format 8 is sent again under its old number and validity, so that its old counters guard it. A retirement is [recalled](bugs/G400-a-retirement-across-the-upgrade.md) instead.

## The model

`lab/spec/src/copies.rs` has two pipelined commands, four copies, two regions, a forgery, a crash of the sender, and counters that vanish at any time. It is sound in 1,018,666 states.
A command applies twice in 6 to 8 steps if copies are not pinned, if silence or a sighting elsewhere ends one, or if one leaves before it is written down. Without `after`, the order breaks in 5.
It has no ticks, and no copies that wait. It was written after the code, and shares none with it.

## Catching an entity that keeps crossing

[One rule](chase.md) in place of all this has been tried.

A pinned copy cannot catch an entity whose stays are shorter than a round trip. After two crossings that no copy has come between, copies therefore *wait* in a region for the entity to come in from one neighbour.
Naming the neighbour is what lets such a copy end when its region halts: the neighbour's blocks show that the entity has stayed away. These steps were needed, in this order:

| tried | what went wrong |
| --- | --- |
| waits that end 70 ticks after the run's last answer, with no followers in the second half | with stays of 30 ticks and a round trip of 14, a stream fell 261 commands behind in 30 s |
| waits that end 70 ticks after the last crossing | as bad: a copy that just missed one lap ran out before the next. They now also last four stays |
| no way to end a wait | an entity that settled elsewhere held its commands for 3.5 s. 12 of the simulator's standard seeds failed, some also for the last line's reason. Hence `StopWaiting` |
| counting each step of a search along an old trail as a crossing | a rider's commands waited 74 ticks for an entity that had long gone by |
| ending a chase after twice the last stay | with a short and a long stay in turn, every wait was called off just before its entity came. By the longest recent stay, a near client waited a whole lap in a slow world. It now ends when a stay has lasted three round trips |
| asking only the two regions of a crossing | a destination that had restarted had forgotten the entity, and the search never went further |

## A backlog (G203)

One region held 507,850 entities. One agency offered 40,000 steers a second, with a quota of about 30,000. Old and new code ran in turns.
These are the answers a second, in two windows of five seconds:

| turn | before | after |
| --- | --- | --- |
| 1 | 1,200 and 190 | 27,300 and 30,400 |
| 2 | 630 and 250 | 29,600 and 29,000 |
| 3 | 6,400 and 390 | void: the servers stayed at tick 0 |

The figures are rough. The machine's load average was 88 to 174, and the old code was a release build while the new was a development build.
Three more runs had the new code alone. Two gave 33,000 and 34,600, and 30,800 and 23,400.
The third, at a load of 150, answered nothing for 15 s and then drained at 16,000 to 32,000 a second. Its cause was not found.
So the aim, 90% of the quota, was met in three runs of five. On a machine of its own it was met in [three runs of three](cost-of-the-fixes.md#an-agency-over-its-quota).

## What was not done

- **One record on each entity, in place of its counters.** The old rules must stay for old blocks, and a single record would turn two clients' streams into `OutOfOrder` answers.
  Counters are now short instead: 200 ticks, where they were 6,000 or 12,000. So an entity carries only those of the last ten seconds.
- **A destination that shows its source's release.** If a region becomes unreadable between taking a copy and showing the release, the command waits for it. With that proof it would not have to.
  It needs servers to keep each neighbour's proofs. Until then a caller can [abandon](../crates/client/src/session.rs) the command, as a gateway does at its timeout, and later ones pass.
- **Sending again after deleted blocks.** A copy whose whole life lies in blocks that are gone is now unknown. Long counters used to settle that, at the price of G121.
- **Letting a new client send before its servers have greeted it.** That saves 120 ms beside a silent server. But retired keys could then date its lists.

## Attacked

Somebody who did not write it ran it on real processes, with a development build and 4 to 12 servers. A gateway, `baton send` and an event list commanded vehicles and riders that kept crossing a border, and closed and opened it.
Every answer, and every ticket's later outcome, was then compared with the certified blocks.

| tried | result |
| --- | --- |
| 9 runs with 71 faults: halted and frozen groups, cut links, outages, power cuts, old disks, pauses, 7 missed pauses, changes of speed and 11 replaced servers | 50,417 commands applied. None applied twice, out of order or after a reported failure, and none was lost. All 379 tickets got their true outcome |
| 147 kills of the player in those runs | each of 1,440 rows applied once, at the tick in the report |
| 12 worlds of format 8, killed with rows under way and upgraded. The new player was killed 6 to 12 times in each | each row applied once. Two were reported as rejected: [G282](bugs/G282-a-repeat-that-the-journal-lacked.md). The 8 runs after the fix were right |
| the scripts that found G200 and G201 | no fault |
| batches for a sound region, beside twelve callers that flood a halted one | [G281](bugs/G281-a-batch-behind-a-halted-region.md) |
| reading the rules | [G280](bugs/G280-a-wait-called-off-stops-the-player.md) |

No server lied in these runs, and no entity was forged.

## Tests that were replaced

[A second reader](changed-tests-copies.md) has checked this list. The ones marked **weaker** assert less than before, for the reason given.

| old test | now |
| --- | --- |
| eight that were expected to fail, for A67 (three), A21, G163, G188, R88 and G115 | pass. The one for a region that cannot be read now also demands that nothing is told until it can be |
| `a_clients_first_command_is_obeyed_however_many_others_have_overtaken_it` (expected to fail) and `a_gateway_sends_no_command_that_a_merged_dedup_counter_can_put_off` | `a_first_command_is_obeyed_however_many_other_clients_have_overtaken_it` |
| `a_rejection_that_may_hide_a_success_waits_for_the_region_that_knows`, `of_two_rejections_the_earlier_is_reported_though_its_block_comes_last`, `each_rejection_that_may_hide_a_success_gives_way_to_it` | `the_answer_of_the_region_that_had_the_copy_is_told_however_late_it_comes`: the same faults, and no second copy at all |
| `a_retirement_goes_only_where_it_is_permitted_and_still_catches_its_entity`, `a_retirement_asks_for_no_permit_to_a_halted_region_that_its_entity_has_left` | `only_the_copy_that_was_written_last_takes_effect`, `no_copy_is_written_down_for_a_halted_region_that_its_entity_has_left` |
| `a_retirement_that_an_earlier_run_had_sent_retires_no_second_entity`, `a_retirement_is_recalled_in_one_round_trip_and_no_old_copy_applies_afterwards`, `a_halted_region_holds_up_neither_a_fresh_retirement_nor_the_news_that_it_has_applied`, and five whose names begin `a_recall_` in `colluders.rs` | recalls are gone. The same crashes are played on the event list's player, unchanged: `a_player_that_was_killed_retires_no_second_entity_with_the_same_id` and the three after it. Also the model, and `a_repeat_keeps_out_the_copies_of_an_earlier_session_for_as_long_as_they_are_valid`. **Weaker** in one case: a liar that has kept a format-8 retirement across the upgrade could still play it on a forgery, until [G400](bugs/G400-a-retirement-across-the-upgrade.md) |
| `a_command_that_was_dated_in_time_that_is_given_up_does_not_wait_for_it`, `…_and_not_yet_sent_holds_up_no_other` | `an_order_from_an_outage_neither_undoes_nor_long_holds_up_a_later_one`, `a_command_from_a_long_outage_lives_for_five_minutes_from_the_resume` |
| `a_command_from_a_long_outage_cannot_undo_a_later_one` | no longer waits for the first to be given up |
| `a_row_for_an_entity_whose_retirement_is_forgotten_ends` | the G188 test beside it, which allows 200 ticks where this allowed 12,000 |
| `a_command_that_an_outage_overtakes_is_not_reported_as_failed` | has slow ticks, so that a copy is still signed. Its old timing is in `a_command_in_an_outage_is_reported_as_failed_only_if_it_never_takes_effect`, which resumes the world and looks |
| `a_retirement_without_a_permit_does_not_keep_a_replaced_client_running` | deleted: the player never replaces its client |
| `commands_that_no_deleted_block_took_get_their_true_answers_in_order`, `a_command_outlasts_any_gaps_but_one_that_ends_after_it_has_expired`, `a_command_that_is_given_up_after_a_gap_is_not_told_as_unsent` | `commands_whose_list_outlives_a_gap_get_their_true_answers_in_order`, `commands_whose_list_has_ended_in_a_gap_are_not_sent_again_and_hold_up_no_other`, `a_command_that_had_no_copy_outstanding_outlasts_any_gaps`; the third no longer waits for a second copy. **Weaker:** a gap over a copy's whole life gives `Unknown` |
| `a_command_that_a_forgery_rejects_waits_for_the_real_entity_and_makes_progress_meanwhile` | `a_command_that_a_forgery_would_reject_waits_for_the_real_entity`. The forgery gets no copy. **Weaker:** a list that a leader sits on no longer counts as progress |
| `a_rejection_that_is_held_back_gets_one_last_word_whatever_happens_meanwhile` | **Weaker:** its halt of all regions now ends after 10 s. The rejection that it used to get in a halt was A67 |
| `a_rejection_does_not_wait_for_a_region_in_which_the_last_copy_has_expired`, `each_bad_command_gets_its_own_rejection`, `an_old_answer_that_a_stream_reads_is_not_taken_for_the_answer_to_a_replay` | give `replay` the answer. The first no longer expects a copy for the falsely hinted region |
| `a_retirement_behind_other_commands_catches_a_fast_entity_in_its_turn` | a gap of over 50 ticks between answers is allowed if it is a wait that ends in the catch |
| `a_chase_does_not_flood_the_regions_of_an_entity_that_has_frozen` | counts searches as well as copies, against the same bounds |
| `no_list_outlives_the_five_minutes_after_the_tick_at_which_the_world_stands`, `a_certified_tick_far_ahead_of_the_time_does_not_postdate_commands` | stricter: nothing is signed in a halt, and no other region's tick counts |
| `a_command_is_signed_only_with_the_dates_that_the_caller_was_last_told` | copies must lie within those dates |
| four of `clocks.rs` that begin with a command beside a slow or silent server | **Weaker:** a new client's first command has five ticks, where it had three |
| `forgeries/answers.rs` | its puppets answer the search first, and a client counts as redirected once it reads the other region |
| the simulator's judge | no longer excuses a command that a set-back clock has lost, so `a_world_that_is_seen_to_catch_up_is_in_no_outage` went with that excuse |
| the outsider's judge | no longer excuses `Busy` for a retirement. It allows `Missed` and `Awaited` only of an entity that is absent or came in the last 200 ticks |

`lab/planted/copies.toml` has the planted bugs of the new rules, and those of the old that still apply.
