# The bugs and leads as they stood at format 10

This is the state at `e46d6d56`. [The index](bugs/README.md) has each bug's state today.
K83, K88, K92, K93 and R905 were open, in the tests alone.

## The first testers' finds at 066d6f8d

| the testers' names for it | bug | state |
| --- | --- | --- |
| command_applies_twice, applied_command_called_expired | G700 | fixed |
| kept_tick_called_gone, kept_tick_called_gone_after_rot | G701 | fixed |
| liars_stop_gateways_clock | G702 | fixed |
| watch_keeps_relabelled_entity | G703 | fixed |
| find_by_name_gives_another_name, find_by_name_needs_unnamed_region | G704 | fixed |
| admitted_agency_unknown_to_send, python_frame_loses_new_agency, rekey_locks_out_other_machine | G705 | fixed |
| offer_blocks_own_name | G706 | fixed |
| view_token_cannot_look_up | G707 | fixed |
| priority_crowds_out_agency | G708 | fixed |
| raised_quota_stops_commands, lowered_quota_starves_gateway | G709 | fixed |
| admitted_agency_cannot_command | G710 | fixed |
| unread_views_fill_gateway | G711 | fixed |
| gateway_aborts_under_ulimit | G712 | fixed |
| expelled_gateway_says_unknown | G730 | fixed |
| python_unavailable_took_effect | G731 | fixed |
| refused_report_applies_later, paused_removal_takes_effect, refused_rows_take_effect | G732 | fixed |
| keyed_spawn_gets_removed_id, old_keyed_spawn_wins | G733 | fixed |
| keyed_spawn_overtakes_retire | G734 | fixed |
| first_report_loses_kind_and_label | G735 | fixed |
| tolerance_drops_report | G736 | fixed |
| removal_leaves_spawned_entity | G737 | fixed |
| large_fleet_never_appears, keyed_spawns_time_out_in_turn | G738 | fixed |
| killed_removal_leaks_quota | G739 | fixed |
| grpc_reports_fill_gateway, reports_overrun_memory_limit | G740 | fixed |
| bad_word_fails_whole_batch | G741 | fixed |
| relocate_loses_history | M700 | fixed |
| relocate_drops_recorders_ticks_unwarned | M701 | fixed |
| slow_newcomer_halts_council | M702 | fixed, but for M717 |
| status_passes_stopped_region | M703 | fixed |
| countersigned_pause_names_wrong_groups | M704 | fixed |
| carried_change_called_refused | M705 | fixed |
| refused_approval_is_enacted | M706 | fixed |
| pause_drops_planned_speed | M707 | fixed |
| stopped_relocation_is_forgotten | M708 | fixed |
| late_speed_change_leaps | M713 | fixed unless some seats had seen its quorum in time. That part is **open** |
| liar_backdates_change | M714 | fixed, but for 0.1 s for each round |
| silent_leaders_stall_busy_group, wiped_leaders_stall_busy_group | O83 | fixed for wiped seats. Silent ones cost 5 to 8 s, and were 18. **Open** |
| dead_recorder_with_same_path_unwarned | R700 | fixed |
| dead_recorder_of_five_unwarned | R701 | fixed |
| recorder_forgets_archived_parts | R702 | fixed |
| truncated_part_passes_audit | R704 | fixed |
| branch_silent_about_cut | R705 | fixed |
| history_dropped_below_budget | R706 | fixed |
| restart_overruns_history_budget | R707 | **open** |
| branch_revives_removed_key | R708 | fixed |
| custody_wrong_after_gap | R709 | fixed |
| late_upgrade_calls_founding_forged | R710 | fixed |
| export_denies_admitted_agency | R711 | fixed |
| killed_world_runs_after_upgrade | R712 | fixed |
| old_rot_halts_group | R713 | fixed, but for the newest segment |
| renamed_folder_halts_group | R714 | **open** |
| late_init_disks_never_starts | R715 | fixed |
| slow_return_replays_all_history | R716 | fixed |
| numeric_name_commands_another_entity | T700 | fixed |
| merged_header_drops_the_cue_column | T701 | fixed |
| cue_sets_off_another_row | T702 | fixed |
| list_saved_as_csv_plays_rows_twice | T703 | fixed |
| uncalculated_formulas_play_at_once | T704 | fixed |
| geoarrow_crs_is_ignored | T705 | fixed |
| thousands_point_read_as_decimal | T706 | fixed |
| branch_refuses_list_with_a_name, branch_refuses_event_list_with_names | T707 | fixed |
| admitted_agency_cannot_use_names | T708 | fixed |
| recording_cannot_settle_an_unknown_row | T710 | fixed |
| halted_region_holds_up_the_whole_list | T712 | fixed |
| sumo_hangs_on_sigterm | B700 | fixed |
| tak_marker_lost_in_halt, tak_late_after_outage | B701 | fixed |
| removal_in_pause_lost | B702 | fixed |
| deletion_after_restart_lost | B703 | fixed |
| sumo_ends_early_after_load_state | B704 | fixed |
| sumo_ahead_after_outage | B705 | fixed |
| sumo_stalls_on_halted_region | B706 | fixed, but for B740 |
| tak_drop_track_ignored | B707 | fixed |
| tak_deleted_marker_returns, overtaken_packet_wins | B708 | fixed, but for B732, B744 and B800 |
| dis_marking_cut | B709 | fixed |
| dis_start_not_sent | B710 | fixed |
| cot_stale_at_resume | B711 | fixed |
| the map's ten faults, and six smaller ones | B712 to B722 | fixed, but for B743 |
| three smaller faults of the map: "standing" at a dead border, a vehicle drawn inside a region that refused it, and a gap with `--with` | B802 to B804 | fixed |
| ordinary files that were refused or misread | T709, T717, T901 | fixed. A short row of CSV is refused, with the cause |
| a run of CI that hung, and nginx | B700, T711 | fixed |
| a stampede at f = 2 that did not drain | L900 | **open**. That this is its cause is inferred |
| three seeds that aborted a server | S700 | fixed |
| seeds 909101113, 10909100412 and 909101356, and those with unanswered commands while agencies change | R30, O31, M501, G709 | traced in K83. The first two are R30, which is **open** |

## Older faults

The ids are those of [the older faults](older-faults.md).

| state | ids |
| --- | --- |
| fixed | G176, L561, M501, O31, O70, O71, K2, K3, K6, K8, K9, K11, K12 (M715), K14, K19, K20 (M536), K29, K31, K41, K47, K53, K64, K70's export, K80 (B700, T711), K81 (S701), K84, K86, K100 |
| fixed in part | A21, A23, G163, L404, R70, K1, K4, K5 (not if every disk has rotted), K7, K10, K17, K22, K23, K28 (not run under systemd), K30, K32, K55 (T710), K63, K89 (not the witness) |
| fixed in the documents | K66 |
| not a bug | K13, K16 |
| open, with a proof that a second reader upheld | K21, K34, K40 with a dead mate, K51 for new keys, K68 |
| open, with an argument that a fix needs a new format or protocol, which nobody has checked | K15, K18, and the rest of A21, K1, K7 and K30 |
| open, with a way to a fix in its file | O30, R714, K45, the rest of K51 |
| open, with a file and no fix built | G303, L531, R30, K24 to K27, K33, K35, K43, K44, K46, K48, K50, K52, K54, K61, K67, K83, K85, K87, K88, K92, K93, K95 |
| not reproduced | K42, K82 (perhaps G903). K90 and K91 were only read |
| left, since they need speed or features | K49, K60, K62, K65, K69, the rest of K70 |

## Still to do

- **Lost data and wrong answers with a fix left to try:** G1130, which has had no attempt; the rest of G1123; K87, M831; the rest of K4, R1021, K10, M713, B743, R1000, T1004 and T1102; G1121's second try.
  By their files these need a new format or protocol: K7, K15, K18, K30, B1002, G1101, M832, A21, K1, and B732 in a branch.
- **Halts with no fix built:** O30, R714, M717, M1020, C621, R725, R713's newest segment, S1001, S1002, K44, K45, K48, K51.
- The fixes of B1001, B1002, G809, G955, G1001, G1041, G1121 and M1100 were withdrawn, and so were parts of M713's (C1001) and K17's.
- **Open parts with no test of their own:** G1130, and the rest of G1123, which is a race. T1004 in a workbook that was saved again, or beyond a column's range. T1104's row that a recording shows as rejected, which waits for the world to play. R1021's wait for a checkpoint while a server is dead, which is by reading.
- **Seeds.** Of about 14,800 new ones, twelve failed: G950, G951, G952, S900, two of R30, and six halts of O30 that the simulated operators end since G956. 1100002000909100441 once left a command unanswered, and is not traced.
  Of 16,200 more at `68561e21`, six failed: S1000, two of S1001, two of S1002, and one that fits G303. Of 7,400 at `2c51e85b`, seven failed: two of S1020, two of S1002, two of R30, and S1030. None forked or lost anything.
- **Clients' records.** At `68561e21`, 51 seeds with 248,269 acknowledged commands showed G1030 and G1001. After the last fixes, 48 seeds at `29cecb76` and 8 at `850b6bb9` had 307,605 acknowledged commands and 37,341 applied rows.
  None was lost or answered wrongly, and one seed showed G1002. They lost no disk beside a liar, and killing a process loses no unsynced write.
  At `c9ae4b2d`, 25 more runs with f = 1 to 3 had 268,972 acknowledged commands and 192,558 verdicts of handoffs, and none broke ownership, durability, order or a read. Not every timeout in them was traced. The witness held in eight more seeds.
  At `566489e4`, 23 more had 380,032 acknowledged commands. Four of those were undone by G1123, and nothing else broke ownership, durability, order or a read. Two runs halted as O30 says. The witness held in five more seeds.
- **Not run on the last code:** 100,000 seeds, and the standard scenarios other than `field` and `field-feeds`. A tester tried S1020's fix in eleven ways, and it held. No liar of the lab lures a reader, so G1000 has not been shown on real processes.
- **Mended after their testers had left,** and rerun only with those testers' scripts: T1102's third fix, T1104's second, and G1100's second. At `836c85e1`, the 66 documented steps of format 9 worked. The stored worlds of formats 8 and 9 opened at `566489e4`.
- **`make planted`** [caught 605 of 609](planted.md) at `68561e21`. The other four are mended, and it has not run whole since.
- The witness stalls single groups, but did not find G700 at `066d6f8d`. The simulator plays no admission in two steps, nor an upgrade to format 10.
- **Under a load of several hundred,** four tests of late recorders can give up ([R905](bugs/R905-two-tests-needed-a-quick-machine.md)).
  `test_tables_that_wait_their_turn_take_little_memory` peaked at 634 to 660 MB of its 700.
- **Tests that nobody has seen fail without their fix,** though most of their scripts did: A800, B714, B727, B730, B731, B733, B735, B736, B741, B801, B809, G730, G740, G743, G744, G800, G802, G803, G806, G808, K11, K14, K30, K31, K70, M536, M801, M802, M830, O82, O83,
  R709, R710, R716, R717, R719, R723, R802, T804, T805, and most second fixes. The second fix of R702, three second fixes of the gateway, and R1004's text have no test.
- **Files of unreleased builds.** A `recorder.place`, an empty `keys/changed-…` and TAK's tombstones that `cf6b6b27` wrote are not understood any more. No release wrote them.
- **Leads:**
  - After a kill, K29's fix may count an outage as 20 s longer than it was. Once in 13 runs, the status was not well 15 s after a change of address.
  - An `unknown` removal once took its entity after a later `drive`, before G900's fix. A table that waits for a gateway's memory across a resume may count as from the new run (G1040).
  - Twenty calls once failed 7 to 16 s after a cut, and twelve runs did not repeat it. Finds once timed out 6 to 9 s after a cut of two minutes. A row with no tick was once `out_of_range` around an outage.
  - A report for a rider once ended as `unknown` with one server down, perhaps by G1001. The DIS feed once had a gap of 2 s for a sound region.
  - The tag `(1:100)` is read as GDAL's list of `100`, and a null in a list of tags as the tag `None`. `['O'Brien', 'b']` is refused. Names that were saved as `7.0` or `NA` stay so.
  - If all servers die while `record --until` waits for checkpoints, it exits with 0 and does not say that some are missing. So does a new recording that begins after its `--until`, with a warning.
  - Reports on three gateways once ended as `unknown` within 0.2 s, as a slowdown was decided 0.7 s late. A script for it did not repeat that.
  - A table with no tick whose call had timed out stood against its caller's next in 2 rounds of 280. A report from before a removal once moved the key's new entity, when it was sent 12,000 ticks later.
  - A gateway whose key was retired answered `unknown` with no ticket. On links of 250 and 400 KB/s, a gateway took over 30 s to recover from a cut, and tickets stayed open for a minute.
  - Three spawns once applied about 6,600 ticks after their call, through a gateway that had been frozen twice for 30 s at a high speed. Python's `report` through a distant gateway is dated about 8 ticks later than HTTP's.
  - Two CSV files from Excel that are joined with `cat` are refused for the second byte order mark.
- **Leads that reading showed to be no bug:** the player's count of f servers only decides when it asks for the time. A grandparent's `unknown` row stays unknown in a branch of a branch. T901 has three more. A gateway that shows only the next planned pause (M902).
