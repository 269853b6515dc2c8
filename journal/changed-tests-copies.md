# A second reader on the tests of copies, old disks and the audit

The reader wrote none of these changes, and compared each with `89dbdb8d`. No test is weaker for a reason that does not hold. But three cases had no test, and each had a fault.

## [One copy of a command](one-copy.md)

| test | verdict |
| --- | --- |
| the eight that were expected to fail | As strict: the same faults and limits. The one for an unreadable region is stricter. |
| `a_first_command_is_obeyed_however_many_other_clients_have_overtaken_it` | As strict. It has the same 70 clients, a real session, and a bound on the wait. The gateway's test guarded a workaround that is gone. |
| `the_answer_of_the_region_that_had_the_copy_is_told_however_late_it_comes` | Stricter than its three: six cases, each with the exact region and tick, and one answer in all. |
| `only_the_copy_that_was_written_last_takes_effect`, `no_copy_is_written_down_…` | As strict. But neither calls a wait off, which stopped the client: [G280](bugs/G280-a-wait-called-off-stops-the-player.md), with a test. |
| the eight tests of recalls | **Weaker,** as listed, and that is now in [the limits](../docs/limits.md). The player's test with two entities had only a line of format 8, so `a_player_that_lost_the_answer_to_its_own_copy_…` is added. None sent a repeat to another region: [G282](bugs/G282-a-repeat-that-the-journal-lacked.md), with a test. |
| the two tests of commands dated in time that is given up | Stricter. The command must now apply, in order and within 42 ticks, where it had only to end as unknown. |
| `a_command_from_a_long_outage_cannot_undo_a_later_one` | As strict. It waited for an outcome that no longer exists. |
| `a_row_for_an_entity_whose_retirement_is_forgotten_ends` | As strict. A row that was sent for ever would fail the G188 test too. |
| `a_command_that_an_outage_overtakes_…`, `a_command_in_an_outage_…` | Stricter together: a reported failure is now checked after the resume. |
| `a_retirement_without_a_permit_…` | Rightly deleted. The player has one client. |
| the tests of gaps in `trimmed.rs` | **Weaker in liveness, and the reason holds.** Without a long counter a second copy could apply twice. `Unknown` is true, and takes `keep_ticks` of unread blocks. |
| `a_command_that_a_forgery_would_reject_…` | **Weaker, and the reason holds.** The old progress came from the forgery's answers to a second copy. |
| `a_rejection_that_is_held_back_…` | **Weaker, and the reason holds.** No true answer exists during the halt. It still demands exactly one last word. |
| the three that give `replay` the answer | As strict. `a_rejection_does_not_wait_…` now shows only that a lost replay is sent again, since no other region gets a copy. |
| `a_retirement_behind_other_commands_…` | **A little weaker,** though not so marked. A pause may last as long as a wait, 100 ticks, but only if it ends in the catch. |
| `a_chase_does_not_flood_…` | Stricter: searches count too. |
| `no_list_outlives_…`, `a_certified_tick_far_ahead_…` | Stricter. |
| `a_command_is_signed_only_with_the_dates_…` | As strict on dates, which are its subject. It no longer compares the order. |
| four of `clocks.rs` | **Weaker by two ticks, and the reason holds.** Only a new client's first command beside a silent server is concerned. |
| `forgeries/answers.rs` | As strict. No copy can leave for a region that is not being read, so each refusal is tested earlier than before. |
| the simulator's judge | Stricter: an excuse is gone. |
| the outsider's judge | As strict. `Busy` lost an excuse, and the two new obstacles have as narrow a one as blocks allow. |
| `commands_for_a_halted_region_leave_room_…`, which is new | It tries only the client's room. The gateway's own could still be filled: [G281](bugs/G281-a-batch-behind-a-halted-region.md), with a test. |

The 27 bugs of `lab/planted/copies.toml` that name a test were planted, and each was caught. The one that needs the simulator was not run.
One also named `a_retirement_that_names_its_entity_waits_for_earlier_commands_to_it`, which passes with the bug, so that name is gone. By reading, the region keeps that order itself, with `OutOfOrder`.

## [Old disks](old-disks.md)

| test | verdict |
| --- | --- |
| `a_liar_and_an_old_disk_that_no_mate_knows_of_…` | As strict. Its snapshot leaves the counter out, as the rule assumes, and the next test shows the fork with it. |
| the other tests of `rollbacks.rs`, and `testing::start` | As strict. Their counter agrees with every disk, so it helps none of them. |
| `voting` or `restoring` | As strict. Where a check says `votes()`, it also takes `doubtful`, but the simulator's last check of health does not. |
| the simulator | As strict in what it demands, with **other coverage**. Only the mates could expose an old disk before, and now the counter does in one case of three. No whole disk is ever in doubt, since each has a second store. |
| the drills, the outsider and the witness | The same limits. None loses a counter, so only the runs under "Attacked" have had a power cut under load. |

## The audit

| test | verdict |
| --- | --- |
| `retired_keys_cannot_mislead_a_reader_that_has_heard_of_no_amendment`, which was expected to fail | Deleted, and stated as [a limit](../docs/limits.md#retired-keys). Such a reader has nothing to tell the two histories apart. |
| `an_acknowledgement_past_the_end_of_the_recording_is_no_pass` | As strict. It still demands a failure, and the exact counts. |
| `replacing_every_server_in_turn_…` | Stricter. Both refusals are still demanded, of an agency that did not record. A branch must no longer seat retired keys. |
| those that gained `--its-own-world` or `-w` | The same assertions. |
