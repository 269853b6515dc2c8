# Running all the planted bugs

**The problem.** `make planted` had not run whole since the release. It tried one bug at a time, built every test program of a package
with optimisation for each, and waited for ever on a test that hung. `make test` checks only that a bug's quotation still fits.

## Making it cheap

Only the named test's program is built, incrementally. It is unoptimised unless the test then fails or needs over 30 s of CPU, as 15 of 558 did.
Bugs that rebuild the same program follow each other, in several trees at once. The gain of each change was not measured by itself.
With `JOBS=10 TREES=5`, at the lowest priority on an overloaded machine, running every test with no bug took 19 minutes, and the first 550 bugs then took 25.

- **A wrong guess:** that a tree takes 2 GB. Five reached 19 GB, and had their incremental caches pruned from outside during the run.
- A tree took five bugs in a row, so four waited behind a long search of seeds. Each search now stands alone.

## The run, at `083df497`

| bugs | caught | missed | timed out | did not build | no result |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 583 | 558 | 18 | 2 | 2 | 3 |

A bug is missed if any one of its tests passes. No fault of the product was found. Bugs that other changes have added since were not tried.

### Missed, and now caught

No test was removed or loosened. Each test below was seen to fail with its bug.

| bug | what catches it now |
| --- | --- |
| seals beyond the quorum are not checked | It sat on the path that only earlier editions take. That path has a new test. The old test catches a twin on the other path. |
| a watch forgets that an id is live in two regions | The test also puts the forger in the first region. |
| every question about the clock is answered | The liar also asks while it claims to know everything. |
| one replica can vouch for a tick | One of its two tests caught it. A new test of the frontier is the second. |
| seed 1245: asking for proofs counts as the leader's lateness | A new test measures the wait at two round trips. |
| a start forgets the stamps in its own lock | A new test has the stamp in a polka alone. |
| a fast world is sent lists at even strides | A new unit test. |
| a restart doubts only the height after the last record | A new unit test. |
| every schedule gives a leader its time afresh | A new unit test. |
| a disk counts as blank if any one of its replicas has forgotten its votes | A new unit test. |
| a lock does not count as a tick reached | An existing test of `group`. |
| a world that is behind counts as out | An existing test of `protocol`. |
| only a command's own group is asked the time | One of its two tests caught it. The other was for a rule that is gone: signing no longer waits to hear how far the world has got. |

The four unit tests pin the rule. They do not show the harm, as the stories that they stand in for once did.
"Votes are not repeated once a pause has been levelled" did not build. With a name corrected, it is caught.

### Left open by that run

The reasons here are from reading. [The bugs have since been mended](#mending-the-rest).

| bug | outcome |
| --- | --- |
| G142: rows are dated by the clock alone | Missed. Something else holds the row back for the six seconds that the test waits. |
| a distant mate holds the leader to its own round trip | Missed, by all nine of the drill's tests with `distant` in their names. |
| a newcomer is not shown the block that splits the chain | Missed, by all twelve tests of splitting. |
| a region that is behind sends the council no proof that it moves | Missed. Sightings also tell the council. The test should check the entry's `furthest`. |
| a server whose clock is interrupted signs sightings | Missed. `Clock::take_news` has a second guard, which keeps them from being sent. |
| a long height keeps all its votes | No end in 300 s. The test should compare its counts before the whole hour is played. |
| voting straight after a wipe | 3,840 seeds passed before the time limit. The 21 other searches each needed at most 80, so this is probably a miss. It was, and [is mended](bugs/S701-a-planted-wipe-escaped.md). |
| a proposal's commands go through the mempool, and are dropped when it is full | It did not build. Two names in it are corrected, and it has not been tried again. |
| no prevotes end a lone lock; a seconded block is not proposed again; the mempool takes all that an agency sends | No result: the run was stopped. |

## A second reading

No test or planted bug was removed. But eleven tests that passed with their bugs were taken off those bugs' lists, and not mended. Three guard safety: the restart that proposes twice, and the two old disks.

## Mending the rest

Each test below was seen to pass, and to fail with its bug. Unrelated bugs were planted together, to save builds. `make planted` has not run whole since.

| bug | why it escaped | what catches it now |
| --- | --- | --- |
| G142: rows are dated by the clock alone | The test counted the rows that were sent in a halt. None is, with the bug or without. A first new test made the same mistake. | `a_row_is_dated_at_most_five_seconds_into_an_outage` reads the date: tick 104, and 174 with the bug. |
| a distant mate holds the leader to its own round trip | In the drill, the distant mate complains 37 times with the bug and without. | An existing script, `only_the_leader_and_a_mate_together_…`. No story shows harm. |
| a newcomer is not shown the block that splits the chain | The newcomer gets the block later, and that no longer costs the leader its seat. | `a_newcomer_hears_of_the_split_within_a_tick`: 14 ms, and 98 with the bug. |
| a region that is behind sends the council no proof that it moves | Sightings also tell the council. | The old test also demands the entry's `furthest`. |
| a server whose clock is interrupted signs sightings | They are not sent. But the server counts its own. | `a_liar_cannot_end_an_interruption_by_seconding_…`: with the bug, one liar ends it. |
| a long height keeps all its votes | The test did not end. | A test of two minutes: with the bug 936 votes, and then 1,820. |
| compaction leaves out the siblings' parts of a lock | [K84](bugs/K84-a-planted-loss-of-locks-escaped.md) | With the bug, a chain halts after a power cut. |

`lab/planted/worst.toml` adds G700, G732, G733, M700, M702 (twice), R704, T700 and T703. Each is caught by the test of its fix.
The drills catch the two bugs of the mempool that had no result. The searches of seeds for those, and for the two of lone locks, have still not run.

### The eleven tests that were taken off their bugs

All eleven still run. None was hiding a fault of the product.

| test | verdict |
| --- | --- |
| `a_leader_that_crashes_while_it_skips_the_round_…` | Its prevote for no block is on the disk, and bars the slot. **Restated:** a new story crashes before that vote, and proposes twice with the bug. |
| `an_old_disk_is_found_out_though_one_of_its_replicas_…` | **The bug was wrong,** since it left the council's fence to decide. Mended, it makes the old disk vote. The test is back on its list. |
| `an_old_disk_is_still_found_out_if_its_mates_have_restarted_too` | Sound. The stamp is also in other records. It **catches a wider bug** in `doubled.toml`, by three double votes. |
| `a_pause_is_no_outage_even_if_its_last_commit_…` | Sound. A lock counts in two ways. It **catches a wider bug** there too. |
| `long_absences_one_at_a_time_…`, `only_a_long_power_cut_interrupts_a_world_that_is_behind` | Sightings hide the bug. **Restated** without them, as `the_councils_word_alone_…`. |
| `a_command_does_not_wait_for_the_word_of_halted_regions_…` | Rightly taken off. Its rule is gone. |
| `nothing_is_signed_for_a_tick_that_is_minutes_beyond_…` | It still passes with the bug. By reading, no copy leaves for a stalled region anyway. Two other tests catch the bug. |
| `the_tries_in_a_fast_world_do_not_fall_in_step_…` | By reading, a copy that waits catches the entity at any stride. Only a unit test pins the rule. |
| `a_leader_that_proposes_nothing_is_deposed_however_often_…` | By reading, the council makes only about ten changes a second, and the leader's time runs out between two. Only a unit test pins the rule. |
| `the_round_trip_of_asking_for_a_proof_…` | **It does not guard this rule.** It passes even with no wait for proofs at all. `the_wait_for_a_proof_grows_with_the_round_trip` measures the wait. |

## The whole run, at `68561e21`

| bugs | caught | missed | no answer, not built or unsound |
| --- | --- | --- | --- |
| 609 | 605 | 4 | 0 |

No fault of the product was found. In each miss, a second guard hid the planted bug.
Each test below was seen to pass, and to fail with its bug. Three tests have left their bugs' lists, and each now catches a wider bug in `doubled.toml`, which takes out both guards.

| bug | why it escaped | what catches it now |
| --- | --- | --- |
| the gateway reports a command whose answer was lost as an ordinary failure | **The bug was no bug.** The conversion that it planted also says `unknown`. | The same test. The bug now drops the difference between no effect and an unknown one. |
| commands wait for time that was given up | A new schedule also dates commands again ([M802](bugs/M802-a-missed-pause-lengthened-a-commands-life.md)), and the test resumes. | `a_command_does_not_wait_for_the_time_by_which_the_servers_clocks_are_set_back`, in which the schedule stays. With the bug, the command is unanswered after 1,000 ticks. |
| a leader rests though it may have proposed | After a restart, the blocks that it may have backed also keep it from resting. | `a_leader_on_a_trusted_disk_does_not_rest_below_…`. An empty log shows no such block. |
| a restart forgets that a world which is behind was moving | The disk also has sightings. | `a_stored_entry_alone_keeps_a_restart_from_interrupting_…`, in which those are 70 s old. With the bug, four servers are interrupted. |

The guard of M802 had no bug of its own, and has one now.

One wrong guess: that last test first kept sightings from every server. The world was then interrupted with no bug and no restart, since the council learns from sightings that a world which is behind moves.

A second reader found the three tests that moved to `doubled.toml` as strict as before: their bodies are unchanged, and each narrow bug has a new test. So is the refitted bug of the slow caller.

## The refit for format 11

**The problem.** The store, the node, the pacemaker and the client's write path were split or replaced. Then 107 of the 588 bugs no longer fitted the source.
Refitting them all would tie every move of code to bugs that guard only a timer. So a misfit is now refitted if it guards safety, and may be deleted if it guards only speed.

| fitted as they were | refitted | dropped | new | in all |
| ---: | ---: | ---: | ---: | ---: |
| 481 | 78 | 29 | 16 | 575 |

**None was run at the time.** All 575 fitted, and passed `cargo check` when planted in batches of edits that do not overlap. That does not show that a test catches them.
The tests of the new bugs were chosen by reading. An old bug may also have become harmless, or be hidden by a new guard. [The next whole run](#the-whole-run-at-9faa86a0) tried them.

**Refitted,** with the same meaning: the misfits about votes and their syncs, old and copied disks, rot, trimming, certificates, the clock's entries, pauses and rosters.
So were those that let a liar keep the lead, or memory or a disk grow without bound, or that leave a server or a command stuck.

**Dropped.** Their tests stay, but for the last line's.

| bugs | what they guarded |
| ---: | --- |
| 23 | When a slow leader is timed, charged or replaced. Four were fixes for seeds 1245, 2069317, 8122025 and 10502007085. |
| 4 | What a chunk, a status, a padded message or unpacking costs its sender. |
| 1 | That a slow disk leaves checkpoints out. |
| 1 | That a restart remembers the recorders' places (M160). Servers keep no such list now: [the council's entry does](named-recorders.md). |

**Three had lost their tests,** each to a replacement that its decision's entry names.

| bug | now |
| --- | --- |
| a conviction by a leaver's word stands | It names `a_conviction_stands_unless_its_proof_needs_a_leavers_word_…`. |
| M160: status exits with 0 though our recorder is at risk | It names `a_recorder_is_not_at_risk_before_the_first_tick_…`. |
| M160: a restart forgets the recorders | Dropped. "An entry is lost when its segment is trimmed" and "a server trims what a named recorder lacks" stand for it. |

**New:** six in `given-up.toml`, six in `recorders.toml`, three in `convictions.toml`, and one in `final-pause.toml` for a roster that is seated after a pause was planned.

## The whole run, at `9faa86a0`

| bugs | caught | missed | timed out | did not build | unsound |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 697 | 685 | 7 | 2 | 2 | 1 |

No fault of the product was found, and no bug was deleted. It took two hours on an overloaded machine, of which the tests with no bug took 45 minutes at the lowest priority.
Five trees passed 35 GB, so their old incremental caches were again pruned from outside.

Each test below was seen to pass, and to fail with its bug.

| bug | why it escaped | what catches it now |
| --- | --- | --- |
| a trusted disk prevotes before the survivors | The disks prevoted a rival in round 0, which is below the survivor's lock and ends nothing. | The same test, which also runs with the first proposal lost. With the bug, they then precommit a rival of a certified block. |
| a standby takes the seats of another agency's server | That agency would have had two seats in the group, which is refused too. | `a_standby_of_an_agency_from_outside_the_group_…`. With the bug, the takeover is enacted. |
| blocks of format 10 are executed with credit | The test asked only that the allowance shrinks, and credit shrinks too. | The same test, which pins today's figures. So does `blocks_of_formats_9_and_10_execute_as_they_did`, whose hashes are the releases'. |
| M160: a server ignores its budget | The recorder has a name, so its ticks are kept anyway. And the test ended before anything was trimmed. | `a_server_keeps_its_first_blocks_if_it_has_a_budget_for_them`, in made-up time. |
| M161: a cue's moment is its file's time | Presumably `cp` kept the order in which the files were made. | The same test, which reverses their times, and an existing unit test. |
| M167: a server is down when its first address fails | The test repeats `status` until it once succeeds. | A unit test of the endpoint. |
| a doubtful seat gives notice ahead | By reading, that seat never prevoted ahead, and its other notices have a second guard. | `a_doubtful_seat_sends_no_notice_of_a_block_that_it_prevotes_ahead`. |
| late votes earn a slow server no time | It timed out. The test allowed two hours of made-up time, and needs 231 s. | The same test, which allows 600 s. |
| a server plays on past its lease | It timed out. The test played an hour before it looked. | The same test, which also looks each minute. |
| the clock does not leap to a region that has missed a pause | Unsound: with no bug, its test did not end in 300 s at the lowest priority. | The same test, unchanged. At normal priority it passes, and fails with the bug. |
| M163: a branch has the members of its tick, retired or not; a list is signed for a region that shows no blocks | They did not build. | The same tests. The bugs are refitted. |

Four tests left their bugs' lists: those of the standby, M160, M167 and the doubtful seat. All still run, and each catches a new, wider bug in `doubled.toml`. That makes 701 bugs. No second reader has checked these four.

One wrong guess: that the name alone hid M160. Its wider bug was missed too, until `a_recorder_goes_on_after_many_times_keep_ticks` waited for a segment to fill.

### Tried again on newer code

| commit | bugs | outcome |
| --- | --- | --- |
| `90250d04` | 20: those of `simulator.toml`, and a namesake | All were caught. |
| `94d65c56`, with the first mends | 103: mended, or quoting a file that had changed | 102 were caught. The doubtful seat's had yet to be mended. |
| `5c811b61` | 19: mended, new, unsound, or quoting a file that had changed again | 18 were caught. The wider bug of M160 was caught once its test was mended. |

So each of the 701 has been caught with the files that it quotes as they are at `5c811b61`. But `make planted` has not passed in one run.
About 570 were tried only at `9faa86a0`, and a later change to another file could hide one of those.
