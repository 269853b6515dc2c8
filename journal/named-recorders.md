# Named recorders

**The problem.** A recorder that was down for longer than the servers' history lost ticks ([K4](bugs/K4-a-recorder-outlasts-the-history.md)): ten minutes, on a busy server.
Any agency could claim a recorder, so servers could only warn. To warn, they had to guess who a recorder was, by its folder's inodes ([R1000](bugs/R1000-a-copy-at-the-same-path.md), [R902](bugs/R902-a-moved-recording-was-called-at-risk.md)),
and to tell new disks of it by hearsay. The warning was also false before the world's start.

**The rule** is in `protocol/src/recorders.rs`. The agencies name a recorder, its agency signs for what it has synced, servers keep what follows, and the lease ends an hour beyond.

## Choices

Only the chosen ones were built. The others were thought through.

| question | chosen | the others |
| --- | --- | --- |
| Where is a name kept? | In the council's entry, with an amendment's threshold. Each consent is filed by itself. | As a clause of an amendment, which was the first plan. Every start and end of a recording would take an edition, void any waiting draft, and wait for each region to adopt it, which none does in a pause. Eight shares would take eight rounds. |
| How much progress does an entry hold? | One tick for each recorder, and a tick for each of its regions that has halted. Regions are a bit each: 512 bytes for 4,096. | A tick for each region is 16 KB for each recorder, in each entry, to 800 servers. One tick alone lets a group that is down hold the whole world, and keeps every region's history meanwhile. |
| What do servers keep? | All that no recorder has, and the last hold's worth of what any lacks. | Only what the fastest lacks: a second recorder would take away the first's protection, and a liar could sign everything away. All that the slowest lacks: a dead one fills the disks. |
| Where does the lease end? | A hold beyond the best recorder of the worst region, but no less than a lease beyond it. | At the hold alone. At ten times real time that is 360 s, so a world with healthy recorders would outlast its council by less than `lease_s`. |
| Ticks or bytes? | The hold counts ticks, and what it covers is kept outside the budget, as `keep_ticks` is. | A hold in bytes would need every server's word about its disk, and one liar could then stop the world. |
| What follows a hold? | It is an outage. A short one is caught up, and after a long one the agencies choose. | To go on unasked would add a rule to the clock, and decide for them whether the missed time is played. |
| Is a clone refused? | It is that recorder. What it signs for is on its disk, so no tick is lost. | One live connection for each name misses an original that died first. |
| Does `--until` need a name? | Only if that tick is yet to come. | For a copy of the past, getting consent takes longer than the copy. |

## What a liar can do

- **A proposer** can leave a filing out, or bring an old one. Clients file with every seat, and the seats propose in turn. Receipts only raise each region's tick.
  A name's id hashes the height at which it was asked for, and no request from before its agency's last drop counts, so nothing can be replayed onto a later name.
  My first idea was one counter of drops in every signature. An agency could then have voided the votes against its recorder for ever, by adding and dropping others.
- **Any agency** can ask for an entry twice a second, as any seat already could, and can have eight names waiting.
- **A named recorder's agency** can sign for ticks that it lacks, or call a running region halted. The first costs others nothing within their own hold. The second is refuted by the region's header.

## A halt is not taken on trust

At first the council believed a recorder that called a region halted, so one that lied or was cut off filled that region's disks ([R1208](bugs/R1208-a-region-that-is-called-halted-fills-its-disks.md)).
Now such a recorder counts as being as far behind the clock as the region's certified header shows it to be behind the region. The warnings and the hold need no case of their own, so `UNRECORDED`, its gauge and its alert are gone.

The entry keeps one region and one tick, since only the worst region ends the lease. Servers pass the worst header to their contacts, once for each 32nd of the hold, and send nothing while recorders keep up.
Liars cannot hold the world, since a header needs a quorum. Servers cannot lift a hold, since the entry gives up its header only for a worse one, or when a receipt or a drop has made it harmless. But that also frees the other regions for a lease ([R1391](bugs/R1391-each-receipt-lifts-the-hold-of-other-regions.md)). A proposer that leaves a header out delays it by one entry.

| not built | why |
| --- | --- |
| The region's replicas stop a hold beyond their recorders. | It needs no message. But a shard's regions share one schedule, so each would need a clock of its own. The world would go on without the region, which would look like a failed group. |
| Any header that is far beyond the receipt ends the excuse. | This was my first idea. A group that died a quarter of a hold after its recorder did would then hold the world, though it had really halted. |
| The header is in each agenda, and not in the entry. | One lying proposer would give a whole lease. That is the model's `OldHeaderReplacesNew`. |

On real processes, at ten times real time and with a hold of 2,000 ticks, the only recorder was cut off from one group at tick 460. Status warned by tick 1,319, and the world was held at 2,575.
It went on by itself when the link was back. Then half of that group was killed for 5,000 ticks, and the rest of the world ran on. The audit found no gap in 18,524 ticks.

What it costs, and what is left:

- The world stops a little beyond the hold: by a 32nd of it, and by the time that a header takes to get into an entry.
- A lease is never taken back. So a region that returns from a long halt may play its whole backlog unrecorded, though the world is then held.
- A group that dies when all its recorders lack nearly a hold of it shortens the lease to what is left of that hold. If they lack a whole one, it holds the world until it returns, or another recorder is named.
- The header needs a path of honest servers to the council. A group that gets its leases only through liars is not stopped.

## The model

`lab/spec/src/recorders.rs` has two recorders, replayed receipts and a drop. One search adds crashes, in 52,024 states. The other adds a region that falls behind, false halts, old headers and a catch-up, in 466,360.
Both at once were sound too, in 11,745,282 states and 58 s, which is too slow to keep. Each of its twelve flaws gives a counter-example, and four are the old rules of R1200, R1201, R1202 and R1208.
It has one region, and leaves out naming and the list's size, which the protocol's tests have. R1203 to R1207 touch none of its rules.

## Promises that changed

The agencies may name only one agency's recorders for a region. That agency can then hold the world, until over two thirds drop them. These were the words before:

- P7: "No one agency can stop a group whose other members are sound and connected, or take more than a stated share of an honest server. Nor can it change the agencies, the servers, the quotas or the clock alone."
- 29: "A group that has 2f+1 sound and connected servers goes on committing, and so do its neighbours, for at least `lease_s` after they last heard from the clock's council."
- 63: "No one agency can stop a group, or take more than its stated share of an honest server's time, memory, disk or link."
- 225 spoke of any recorder, and warned "once half of their history is newer". A recorder with no name is no longer warned of by servers. It must be asked for, and says that it may have gaps.

## Tests that changed

| the old test's fault and promise | now |
| --- | --- |
| A stopped recorder is warned of long before its ticks go, across restarts, however many recorders there are and whichever regions they have (five tests of the store, and `status_says_that_a_recorder_is_losing_its_place…`). | Its ticks do not go: `a_recorder_can_go_on_however_long_it_was_down` has ten power cuts. The warning is in `the_lease_ends_an_hour_beyond…`, `each_region_needs_one_recorder…` and, on real processes, `held_world`. |
| It is known after every disk and a seat are replaced, and to a server that is given a region later. | `a_stopped_recorders_ticks_outlast_every_disk_and_a_seat` has the same faults, and asks for the block itself. |
| A liar neither makes up a recorder nor moves one, late word does not bring one back, and one server's word is no warning (three tests of hearsay, and one of `status`). | `a_proposer_cannot_forge_a_receipt`, `only_its_own_agency_moves_a_recorder_on…`, `no_filing_from_before_a_drop_counts_after_it` and `a_recorder_is_named_by_over_two_thirds…`. Status reads a certified entry. |
| No recorder makes a disk fetch more than its budget. | A named one does, by consent. `one_that_waits_for_consent_keeps_nothing…` has the agency that acts alone. |
| A move, a copy or a namesake neither hides a dead recorder nor leaves a false warning (five tests of the place file, and half of `a_dead_recorder_is_warned_of_beside_one_with_its_path…`). | `…no_namesake_speaks_for_it`, and `a_copy_or_a_move_keeps_the_name…`. |
| A recorder marks its gap, with or without its parts, and another fills it. | The same checks. A gap now takes `--unnamed`, or a second recorder and a short hold. The tests wait for the trimming itself, and not for a warning. |
| A recorder that stops before the first tick is warned of, and the end of one outlasts the servers' crash. | The same, with a short hold in place of a small budget. |
| `…all_its_recorders_call_it_halted_is_known_of` asked for `UNRECORDED`, and an alert's test for `BatonRegionUnrecorded`. | It asks for the tick of the hold and the region's name, and still for no warning of a halted region, or beside a second recorder. `BatonWorldWillBeHeld` fires, and has its test. |
| `record --until` exits with 0 for a recording that begins late (two tests). | It exits with 3, and with 0 once `--from` says so. |

The consortium's tests, the director's guide and the witness approve their recorders first. The longest message of the council may be longer by the list of recorders.

## A second reader

Each test in the table is as strict as the old one, or stricter, since it asks for the ticks where the old one asked for a warning. The one exception is the disk that fetched no more than its budget, which the rule itself gives up.
The new words of P7, 29 and 63 allow the hold and nothing else. But the product went further in two ways: [R1207](bugs/R1207-a-full-list-kept-out-the-votes-to-drop.md), and [R1208](bugs/R1208-a-region-that-is-called-halted-fills-its-disks.md), both since fixed.
The test in which another recorder fills a gap failed once on a busy machine, because there was no gap. It had waited only until a quorum lacked tick 300, and now also waits until every server lacks the recorder's next tick.
Promise 224 had said "A new disk fetches only the last `keep_ticks`".

These ran on real processes, mostly at ten times real time, with no history budget. An unnamed probe showed that such servers do trim.

| run | result |
| --- | --- |
| The recorder is killed. Then a pause, a kill of all servers, a wipe of each disk in turn, a hold, an outage, and a resume while held. | No gap in 9,784 ticks. |
| It is killed. Then a region is relocated, a server replaced, and its agency rekeyed. | No gap in 13,094 ticks. |
| It is killed twelve times, 0.3 to 2.2 s after each start. | No gap. No power cut was tried. |
| One share is dead beside another agency's whole recorder, and that agency is expelled. | The world ran, was then held, and went on with the share. No gap. |
| A group is down for twice the hold. | The rest ran on, and neither recorder has a gap. |
| A world and a recording of format 10 go on. A branch. The service's command line. A killed recording's times. One that others can read. | As the manual says, but for R1204. |
| A folder is restored from a backup. | It marks a gap and exits with 3. The manual had said that this could not happen. |
| Agencies in separate folders start the clock, and approve a recorder only after the servers have trimmed. | A gap from its first run to its second. The manual had that order, and now names recorders first. |
| A catch-up, a ninth name, a copy's end, a huge hold, and a recorder that is cut off from one group. | R1200, R1201, R1203, R1205, R1206 and R1208. |
| 60,000 people on too few cores, with a hold of 100 s. | R1201. The first `UNRECORDED` compared a region's newest tick with an older entry, and gave two false warnings in 14 looks. It now counts only ticks that the entry has reached. |

No liar sat on the council in these runs. One did in the next.

## Trials of the hold

A second reader found the changed tests of R1208 as strict as the old ones. The test that had been expected to fail keeps its faults and its bound. `…is_known_of` no longer asks that a tick beyond the entry's be ignored, which `counted_from` still does, and no test asks.
Reading found no hold by a header of a retired roster or another world, which is not verified, or of a given-up schedule, which counts only as far as `reached`. A receipt or a drop clears the entry's header.

These ran on real processes, at five times real time and with a hold of 1,000 ticks.

| run | result |
| --- | --- |
| The only recorder is cut off from one group. One of its servers has a seat on the council, and omits, misdates, usurps, abstains and dissembles in turn. Later half of the group is killed for 25 s. | The liar acted in all five ways, 49 times. The world was held at 2,073, stayed there, and went on when the link was back. The halt held nothing. No gap in 10,171 ticks. `omit` leaves in `Agenda::unrecorded`, so only the protocol's tests try that. |
| It is cut off until the world is held. Half of the group is killed, the link is mended, the group returns, and the clock is paused and resumed. | The two that were left gave it the ticks, and the world went on. No gap in 5,442 ticks. |
| The same, but the whole group is killed. | The world stayed held until the group returned, as the limits above say. The manual had said that a halted region holds nothing, and now adds "once the recorder has its ticks". |
| It is cut off from two groups, and one link is mended. | [R1391](bugs/R1391-each-receipt-lifts-the-hold-of-other-regions.md). No gap in 7,217 ticks. |
| One of two recorders is cut off from one group for three holds. | [R1390](bugs/R1390-a-cut-off-recorder-lost-its-place-unannounced.md). |
