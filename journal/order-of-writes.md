# Regions keep the order of writes

## The problem

Callers kept the order of writes, with [generations, leases and first ticks](given-up-calls.md) and [lock files](killed-callers.md), in two languages. A killed program's late write still undid one that another machine had had confirmed ([G1123](bugs/G1123-a-batch-that-timed-out-undoes-the-next.md), [G1800](bugs/G1800-a-killed-caller-undid-the-next.md)).
That was called a limit, since a dead caller looks like a live one on a slow link, whose write must apply. But it need not apply *at once*. A live caller can be heard from again, and a dead one cannot.

## The rule

1. A write's *guard* says what had been certified when its caller was last *heard* from.
2. A region refuses it as *overtaken* if another writer has since left a *mark* on the part that it writes: the entity's motion, the rest of it, or both.
3. The client asks again once it has heard from the caller after that refusal.
4. A write that is overtaken twice gets the entity's *turn* for twice as long as it has waited, and meanwhile every write that has waited less is refused.
5. A *bare* write has no guard. It waits for a turn, and is never overtaken by a mark.

So a write that was given up undoes none that took effect after that. The one exception is a call that its own program had open at the same time, where either order is right.
That rests on no clock, lease, wait or file. Only the turn has a length, and a wrong one costs time alone. [The specification](../lab/spec/region.md#the-order-of-writes) has the details.

- **Being heard.** A program that holds the client is heard all the time. Any other fetches a moment from its gateway, in `baton-since`, and shows it again. Python does so every 50 ms at first, and then ever more seldom.
  A moment counts the blocks that the client had verified, so the client can say how far each region had then got.
- **What has no marks** counts as written when it came into its region, and whenever anything else there without marks was. So a bare write to such an entity only stores one tick, and old marks can be left behind at a border.
- **Keys** need no marks. A home already notes when it freed a key, and refuses a `Bind` whose caller has not been heard from since.
- **A write that is made from a reading** has the tick of that for its guard, and is never asked for again. That closes [B3151](bugs/B3151-the-bridge-erased-confirmed-tags.md) and [B3652](bugs/B3652-a-redraw-replaces-a-change-in-its-round-trip.md).
- **An older world** is guarded before it takes up format 12, since no stored block has a guard. Until then an entity's first guarded write is always refused once, which begins its marks.

## The first design, and a second reader's verdict

The first design was modelled in 3a57d568. In it every write left a mark, marks went home with a freed key, and *the caller* asked again, with a `since` for each command and row.

The second reader found no counter-example in that model, and kept its marks, parts and turn. The plan was changed in four ways, and the model with it.

| the plan | what was built | why |
| --- | --- | --- |
| The caller asks again | The gateway does, once it has heard from the caller | The gateway's client already keeps a batch's order and each key's steps. Otherwise Python, streams and every program would have had to, with a new field in each command, row and answer |
| A `baton-caller` makes a write guarded | Only `baton-since` does | The old Python package, and any program that follows format 11's documents, would have failed at its second write |
| Every write leaves a mark | Only where a guarded one has been | The main path is bare. Every commanded entity would have taken marks across every border |
| A freed key takes its marks home, and a binding hands them on | The home's own record is enough | That spares new fields in three steps, three replies and two records |

The reader also found four holes, which the first model could not show.

- **A row with no tick was dated on arrival.** A dead caller's late row would then be the newest, and if it applied first, the next program's was `superseded`. Such a row is now dated by its greeting. If it meets another of its own tick, or a retirement that applied while it was under way, it takes the next tick.
- **One client merges the rows of a key,** and a new entity had the kind and label of the first. They now come only from the writer whose guard has bound the key, or one that has been heard from since.
- **A borrower could have held the turn for ever,** by claiming to have waited longest. A lender's commands now go first.
- **An overtaken command stands in its entity's queue.** It waits 15 s for its caller, or 5 s if another's is behind it, and not at all after a hang-up. A row waits outside its key's queue, [with its writer's others](bugs/G4301-a-row-that-waited-for-its-caller-lost-its-place.md).

## The models

[`order`](../lab/spec/src/order.rs) has one key, two regions that tick independently, and up to three calls. Any call may be given up at any moment, and is delayed without bound.
The entity is released with or without its marks, accepted, refused, removed and born again, and its home forgets a removal after two ticks. `Use` is a write that only needs the entity, as a boarding needs its vehicle.
With two calls it runs for 5 or 7 ticks, and with three for 4 or 5. In none is a write undone, or a tag lost.

[`order::turns`](../lab/spec/src/order/turns.rs) has writers that never rest, and counts time from the present, so its runs have no end. A near writer's round trip takes 1 or 2 ticks, a distant one's 3 to 6, and a turn at most 8.

| writers | no write waits longer after its first refusal | states |
| --- | --- | --- |
| one distant, one near | 12 ticks | 1,227 |
| one whose round trip is anything from 1 to 8, one near | 22 | 5,352 |
| one distant, two near | 18 | 188,048 |
| one distant, one near, one near and bare | 16 | 80,985 |
| two distant, of which one may die at any moment, and one near | 27 | 1,288,361 |

## The counter-examples

Each is a `Flaw`. *Old* is the write that was given up, and *new* the one that it undoes.

| without the rule | what happens |
| --- | --- |
| `TickOfAnyRegion` | Old has tick 1 from a leading region. New applies at tick 1 of a lagging one, so its mark is not later. With one region this is sound |
| `TickBeforeArrival` | The same, though the tick is of the region that old goes to: the entity brings new's mark from a lagging one |
| `ArrivalIsNoWrite` | New applies, the entity crosses without its marks, and old finds none |
| `UnmarkedIsUnwritten`, `BareLeavesNoMark` | New is bare |
| `BindsWhatWasFreed`, `ForgottenIsUnwritten` | An old report revives a key that was removed, at once or when that is forgotten |
| `AnyReportCreates` | A key is removed and bound again, and an old report creates its entity |
| `RemovalChecksOnePart`, `UseLeavesNoMark` | An old removal erases an entity that has since been set or boarded |
| `UseSignsItsMark` | A dead caller's boarding, which the vehicle's marks do not check, makes the mark its own, and its removal then passes |
| `ExemptsGateway` | Old and new come from two callers through one gateway, and old passes as that client's own |
| `KeepsItsName` | Old passes its own program's new |
| `AsksAgainUnderOldName` | A thread is heard from after another has given old up. Its mark has the old name, and lets old in |
| `GatewayAsksUnheard` | The gateway repeats a dead caller's write with a fresh tick |
| `RetagsUnread` | The TAK bridge asks again with the refusal's tick, and erases the list that overtook it |
| `NoTurn` | A feed overtakes every attempt of a distant commander. **Without the turn, the design fails** |
| `FirstComeFirstServed` | Two near writers pass the turn between them |
| `FixedTurn`, `BorderDropsTurn`, `BareIgnoresTurn` | The turn is over, lost or ignored before the commander's next request has come |
| `EndlessTurn` | A caller dies with the turn, and nobody writes again |

The first model also refuted a guard that has the tick which is due, since an outage takes the clock back.

Two cases remain, and a test shows each.

- A bare request that was given up can undo a later write. It has the same bytes at the same time as a new one.
- A caller whose round trip is longer than any turn can starve. A turn lasts at most 1,200 ticks, which bounds what a dead caller can hold up. It was 300, which starved a round trip of 0.8 s at ten times real time ([G4303](bugs/G4303-a-feed-starved-a-commander-at-speed.md)).

**Some writer must wait.** A write cannot be applied over another until its caller has been heard from after that one, or it might have been dead by then. So a distant order gets in only if nobody writes that part for one of its round trips, and any rule must hold a busy feed up for so long.

## The options

These were reasoned, and not modelled.

- *One mark.* Each label on an entity that has a feed would be refused twice, and hold the feed up.
- *An overtaken write counts as applied and then overwritten.* That is true of a set, but not of a boarding, a retirement or a loan.
- *Only a caller that has started or given up since old left overtakes it.* A steady feed would then hold nobody up, with no turn. But a standby that has been running all along could be undone, and a loop of `baton send` would starve a commander.
- *Wall time in place of ticks.* It needs no refusal when the writer changes, but a wrong clock would lose a write.
- *A turn at the first refusal.* It saves a contended order one round trip. But most first refusals mean only that another caller wrote long ago, and each late write of a dead caller would hold a feed up.
- *Rows with ticks ignore each other's marks.* Two feeds for one key would not contend. But a row that was given up would undo a later one with an older tick, which it does not today.

## What it costs

| | |
| --- | --- |
| a bare write | no bytes. It stores one tick for its region, which takes 9 bytes in a checkpoint |
| a guard | 18 bytes in Borsh, or 22 once it has been refused. Packed, it takes under a byte if it is the same as the one before. A bulletin has one for all its rows |
| marks | 27 bytes in a checkpoint or a release, and 35 with a turn. They cross borders for 1,200 ticks after the last write. In memory they take about 100 bytes |
| a caller that was the last to write that part, or whose gateway has lately read that region | no round trip more |
| any other first write, or an entity's first in a region that has bare writes all the time | one ping and one round trip more |
| an order against a feed that writes within each of its round trips | two more. That entity's rows wait for one |
| a caller that dies with the turn | that entity waits for twice as long as the caller had |
| a call in Python | two requests for each 50 ms at first, and for each half second after 2 s. With over 16 calls open, one for each half second |

Nobody waits 15 s after a kill or a restart any more.

These are from `cargo run --release -p baton-region --example ticks -- commands stampede`, without LTO, in three alternating runs. The word `guarded` gives each command a guard. The bare runs end with the same hashes as before.

| ns | before | bare | guarded |
| --- | --- | --- | --- |
| a steer, among 500,000 entities | 646 to 657 | 679 to 711 | 917 to 927 |
| a crossing, at its source | 982 to 1,065 | 1,011 to 1,071 | |
| at its destination | 804 to 846 | 797 to 840 | |

A bare steer first took 714 to 733, since it was checked as any other write. It now skips that unless its entity has marks.

Through a gateway on the same machine, Python's sets and reports take 50 ms at the median with or without guards, and a table of 20,000 rows 150 to 200 ms against 180 to 200.
So did a drive beside a feed that wrote in every tick, presumably because it came first in its tick. On a machine with four times as much work as cores it took 141 ms against 103, in one run of a slower build.

## On real processes

Forty programs at a time were killed in the middle of a set, drive, report, removal, retirement or spawn, behind a relay that delayed all that they sent by 0.1 to 1.2 s. Each had a state folder of its own.
The next program then made a write that the old one could undo, in 85% of the rounds through another gateway. There were two regions and four servers, on a machine with about five times as much work as cores.

| | rounds | undone |
| --- | --- | --- |
| before | 200 | 55 |
| marks alone | 400 | 2 |
| as built | 1,200 | 0 |

In those two a dead caller's retirement applied *first*, and swallowed the next program's report or spawn, which was under way. A retirement counts as a removal from when it applies, and one client takes a spawn to be answered by a retirement that came after it.
`a_dead_callers_retirement_that_applies_first_swallows_no_report_or_spawn_that_was_under_way` has both.

**A wrong guess.** A guarded boarding began no marks on its vehicle, and so counted as a bare write to all that had none. That refused the next boarding of a batch once.

The stored worlds of formats 8 and 11 open, and format 11's Python package passes all its documented steps. But `baton send` no longer waits for the file that a dead program of format 11 has left.
Its write can undo nothing, since it names a run of a gateway that the upgrade has ended, and servers take no link of its format.

## What is left

- A bare write is as before, so the gateway keeps its generations, first ticks and prolongations, and the client its queue of what was given up. The manual's examples with `curl` are bare, since one request cannot show that its caller lives.
- A program that still has format 11's package is bare, and a program with the new one does not wait for its file.
- Events show neither guards nor marks, so the audit cannot check the rule, and the simulator kills no client. Half of its clients guard their writes, under the judge's other checks.
- Two gateways' dates differ by as much as their times are uncertain. So a removal with no tick can be `superseded` by a dead caller's report whose greeting came within that time before it. A report can too, if that is over two ticks.
- The models have no dates, no turn beside a batch or a removal, and one step for each of a key's. Copies, the order of a batch and liars are in [the other models](model-checking.md).

## Tests that changed

| test | change | why it is as strict |
| --- | --- | --- |
| `test_a_killed_program_is_fenced_at_its_own_gateway`, `…is_waited_out_by_any_other_way`, `test_a_killed_baton_send_is_waited_out` | renamed. The second no longer checks that the next program has waited | The same faults, and the later write must stand. The old one now comes while it is still valid |
| `test_a_delayed_removal_does_not_undo_a_command_through_another_run` | no longer checks that the later write has waited | As above. It now also waits 20 ticks before it looks |
| `test_a_call_that_was_given_up_is_refused_if_it_comes_after_any_threads_next` | the old table applies no row, where it was refused whole | The later write must stand, as before |
| `test_baton_send_keeps_behind_a_dead_program_when_an_outage_sets_the_clock_back` | a real call from within the outage, in place of a file | It is delivered after the resume, and must undo neither a set nor an erasure |
| `test_a_record_from_the_far_future_is_named_and_not_waited_for`, the six tests of Python's files, `test_only_a_write_that_could_be_undone_waits_for_another_runs_doubts`, `only_the_files_that_nobody_holds_count_and_those_with_no_call_are_removed` | removed with the files and the waits | Nothing is read or waited for. `test_a_dated_feed_goes_on_at_once_through_another_run_and_is_not_undone` and `test_a_call_that_a_living_worker_gave_up_undoes_no_write_of_its_program` have their promises, and are unchanged |
| `erased_tags_are_given_back_unless_somebody_has_given_others_since` | replaced | No tag is erased. The two tests of that on real processes are unchanged |
| `a_long_drawing_takes_effect_whole_in_one_tick_and_once_across_a_restart` | the checkpoint also has the tick of the last bare write | It still compares the whole appendix |
| `test_a_table_that_may_have_taken_effect_is_not_called_refused` | its mock answers the greeting | Nothing else has changed |
| `test_a_redraw_keeps_a_status_that_is_given_in_its_round_trip` | waits until the page has drawn, and not for 30 s | It now also demands that the redraw succeeds |
| `a_release_costs_its_bytes_and_may_cost_those_of_dedup_counters_that_events_do_not_show`, `one_agency_fills_half_of_one_ticks_batch` | what events do not show may be 35 bytes more, for marks | Each still tests both sides of the bound |
| `test_a_command_with_no_answer_is_not_called_a_failure` | the program writes the entity once beforehand | Its checks are the same. Without that, a gateway that has yet to read the region has the late write refused, and its caller has gone |
| the model `order` | rewritten for the rule that was built | It has the same calls and the same main invariant. Its flaws for clocks, for marks on keys and for callers that ask again went with those |

## The second reading

The list agrees with the diff, but for two planted bugs, which went with the files that they were planted in. The tests of killed and given-up callers play the same faults, and the later write must still stand.
The removed ones tested only the files and the waits. Three things were looser.

- `test_a_call_that_was_given_up_is_refused_if_it_comes_after_any_threads_next` was the only test in `tests/` of a generation over gRPC, which bare writes still rest on. `test_a_bare_table_is_refused_whole_once_its_caller_has_raised_its_generation` now demands that.
- **The model has lost two invariants:** that a write applies at most once, and a batch in its order. They cannot be put back as they were, since they judged a caller that asks again, and the model now judges one write at a time.
  `a_batch_that_is_overtaken_applies_in_order_once_its_caller_is_heard_from_and_else_never` demands both of the real client, in one story, and the simulator of half its clients. No model has copies and guards together.
- The manual had lost the promise about Python's `unknown` writes, which holds and is tested. The package's README has it now.

Two promises are weaker, for the reason under "Some writer must wait": a feed can starve a caller whose round trip is over about 500 ticks, and a frozen program's command can end as `overtaken`.
A removal or report that a dead caller's date supersedes, under "What is left", now has a line in the known issues.

The audit's two tests of bytes still meet both sides of a bound that marks have really moved. `test_a_command_with_no_answer_is_not_called_a_failure` keeps its fault and its checks.
It no longer demands that an unknown command applies if it is its program's first write to that entity. That was never promised, and the rule forbids it where another may have written.

**A stored call of format 11's package needs no wait.** Such a call names its gateway's run, an upgrade restarts every gateway, and another run answers `unavailable`.
Copies that the old gateway had signed went with the servers' connections and mempools, unless a block had them, and then they come before any later write. So nothing that a dead program left before the upgrade can undo a write after it.

## What its testers found

The first tester found six bugs that the rule had brought, which are G4300 to G4303. The second found four more in those fixes, which are open: [G4505](bugs/G4505-a-report-revives-what-was-retired-just-after.md) to G4508.
Neither could make a dead caller's write undo a later one, in about 4,900 pairs, and the checker of clients' records found nothing in 370,000 checks.

**The rule stays.** The open four reorder calls of one program that overlap, and a program that waits for each answer is safe. Without the rule, no program can protect a confirmed write from a dead one's.

That tester also read the changes for F4060 and F4061. The first is as strict about order, but no longer notices a row that is sent again after its end. The second is as strict about hangs, and its cause is only inferred.
