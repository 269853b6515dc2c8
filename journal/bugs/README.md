# One file for each bug

Each file says how a bug showed, what caused it, how it was fixed and which tests show it.
A bug's name is a letter for its area and a number. Bugs from before `b7cb232` are together in
[bugs.md](../bugs.md), and [another page](../bugs-at-format-10.md) has the leads that were
open at format 10.

`make bug-index` writes this page from `standing.txt`, and from each file's title and its line
`**State:**`. Do not edit it.

## Where things stand

Format 12 has been through two of four passes: one over the bugs of `91fc6f47`, whose new bugs are numbered from 3000, and one for speed, from 4000.

**Open losses.** [The order of writes](../order-of-writes.md) closed G1123 and G1800, but it lets one program's overlapping calls for a key take effect out of order, with no fault: **G4505 to G4508, which come first.** They share one cause. Their test is `tests/test_known_order.py`, which lacks G4507.
Parts of R3315 and B3320 are left, and G4502 is known from reading.

**Open wrong answers.** The report (R3601, R3607), SUMO (B3622 to B3630), health (G3317, M3615, M3618, M3619), times and input (T3610, T3611, T3613, M3617, G3650), the map (B3634 to B3647), G3651, G3822, B3162, G4500, and parts of B3318, T3321 and G3159.

**Open halts and crashes.** G3804, K44, M717, M3616, R3609, T3612, G3633, K45, K51, O30, R713, and the liar's R30 and O83. `starved` stalls a group for 10 to 15 s (K49).

**What the latest testers found.** One of the spreading of entries found no broken promise, and one delay (L4503). One of the order of writes found seven bugs, of which six are fixed, and a second found four in those fixes.
No tester has tried G4304's fix, the second fixes of recorders, TAK memories, tables of people, watches and the report, the pacer's rests, or the changes to strained clients. The head start has not been tried under load or with forged heartbeats.

**Speed.** [At full size](../where-the-time-goes.md#format-12-and-format-11-on-the-same-hosts) the peak's p99 handoff fell from 1,331–1,612 ms to 189–210. The calm's p99, the stampede, the cores and the blackout's healing miss their aims.
Twice the load was played only on one machine, where a crowd waited 9 s.

**Leads from the pass for speed.**

- On a machine with ten threads to a core, a program that follows format 11's manual once found no `time` in an export's last rows. Its recorder had been stopped along with the servers, just after a pause. Entries now reach a recorder later, so this may have become likelier.
- In that run a server that was trusted after losing its disk was convicted of equivocation, as the manual allows. The head start may make that likelier.
- In a table of people, a later title such as `Station 2;` once seemed to load as a person.
- The most popular entity takes 10,000 commands a second through one window, which may set the commands' p99.
- The simulator still models 2.25 s of silence, and dials every 75 ms. It kills no client, and the audit cannot see guards.
- L2301's and L2302's seeds no longer play their faults. [Other checks](../second-readings.md) are looser too, and L2303's judge allows for the time that the simulator itself charges.
- Few of the new tests of clients, links and the head start were seen to fail without their changes. G4303 has no test.
- Run `make guide` after the last change before a release.

**Left over, and in no file of its own.**

- [The unscripted liar](../unscripted-liar.md) finds two of the ten known bugs that need a liar, where seven are wanted. It has passed 1,900 seeds, of 50,000.
- The seeded test of reads has run about 1,400 seeds, and covers no densities, shapes or liars. `make bench-readers` has not been run.
- The gateway's mirror holds no share of [the budget](../one-budget.md), and no work is shed for lack of CPU. Only one of the five memory cases ran at ten times its size.
- A third agency's claim can still void an expulsion ([drafts](../drafts-as-shown.md)). What a recorder signed before a `rekey` is not believed ([recorded ticks](../recorded-ticks.md)).
- [What a message costs](../what-a-message-costs.md) and [one server's word](../one-servers-word.md) end with leads, all from reading.
- A file or request still replaces a whole shape. Only the map's redraw keeps its class and properties.
- A find has no deadline of its own, and arrivals count as progress, so a call can outlast its timeout.
- G303's backlog test passes any failure that does not say "unanswered". Seed 1000000010335000451 fails by a needless handover, as at `91fc6f47`, and was not traced.
- The audit did not notice that a `Waiting` event, from refused to held, was left out of a history. That was seen once, in another history than its own tests use.
- Tests were not seen to fail without their fixes for G3201, G3211 to G3213, G3800 to G3803, G3154, G2021 and G1030. L3055 and G3261 have no test. The new planted bugs fit, and nearly none has been run.
- On unscripted seeds, the judge never checks that a newcomer's clock runs. It should, from a deadline after it is seated.
- The product has grown by about 9,000 lines since `91fc6f47`, with the tests that are in its files.

## Open, wholly or in part

- [A900](A900-colluders-cost-a-neighbour-its-leader.md): More than f colluders can cost a sound neighbour its leaders
- [B740](B740-a-halt-holds-up-cars-elsewhere.md): A halted region holds up some of SUMO's cars in a sound one
- [B742](B742-a-slow-phones-quick-move-is-lost.md): A move from a TAK phone with a slow clock is lost within 5 s of another phone's event
- [B3162](B3162-an-erased-shape-stayed-on-phones.md): An erased shape stayed on phones for good
- [B3318](B3318-a-branch-misses-a-later-name.md): A branch never gets a TAK callsign or kind that changed after it parted
- [B3320](B3320-a-restart-undoes-a-retirement.md): A TAK bridge's restart brings back markers that staff have retired
- [B3622](B3622-a-saved-state-gives-other-traffic.md): `--load-state` gives other traffic, and is not refused
- [B3623](B3623-a-rebuilt-network-ignores-a-closure.md): A closure is silently ignored after SUMO's network is rebuilt
- [B3624](B3624-a-branch-forgets-closures.md): A branch forgets SUMO's past closures
- [B3625](B3625-jammed-cars-enter-a-closure.md): Jammed cars are teleported into a closure
- [B3626](B3626-a-taxi-drives-through-a-closure.md): A taxi drives through a closure
- [B3627](B3627-a-car-parks-inside-a-closure.md): A car that seeks a car park drives into a closure
- [B3628](B3628-a-closure-erases-a-stop.md): A closure destroys a vehicle's own stop
- [B3629](B3629-a-closed-junction-stays-open.md): A closure over a junction closes nothing
- [B3630](B3630-a-mask-closes-nothing.md): A mask round the globe closes nothing
- [B3631](B3631-readable-time-crashes-the-bridge.md): `baton-sumo` crashes at a closure with `human-readable-time`
- [B3634](B3634-a-failed-order-leaves-no-message.md): A failed order can leave no message on the map
- [B3635](B3635-old-outcomes-stay.md): The map goes on showing old outcomes
- [B3636](B3636-a-redraw-gives-a-false-trend.md): A redrawn zone shows a false trend
- [B3637](B3637-a-withdrawal-recalls-a-loan.md): "Withdraw the offer" recalls a live loan
- [B3638](B3638-paused-while-the-gateway-is-down.md): With the gateway down, the clock's panel goes on saying "Paused."
- [B3639](B3639-odd-corners-make-a-zone.md): The map takes crossed or coinciding corners for a zone
- [B3640](B3640-the-map-misjudges-peoples-rights.md): The map misleads people about their rights
- [B3641](B3641-hard-to-read-orders-and-labels.md): Some orders, refusals and labels are hard to read
- [B3642](B3642-the-map-flickers.md): The map can flicker for good between entities and density
- [B3643](B3643-tags-swallow-gestures.md): Regions' tags swallow drags, pinches and the wheel
- [B3644](B3644-totals-leave-out-those-crossing.md): A region's card, the map's header and `baton status` leave out those who are crossing
- [B3645](B3645-a-false-loss-of-contact.md): The map says "No contact with the gateway" beside a halted region
- [B3646](B3646-a-replay-has-no-held-borders.md): A replay has no held borders
- [B3647](B3647-a-thawed-gateway-counts-no-servers.md): A gateway that was frozen says "0 / 4 servers up"
- [B3648](B3648-following-outlives-an-entity.md): Following outlives a retired entity
- [B3649](B3649-misleading-words-on-the-map.md): Four of the map's labels mislead
- [C3316](C3316-a-second-rejoin-takes-minutes.md): Beside a liar, a server's second rejoin in one pause takes minutes
- [F1101](F1101-a-peak-near-its-bound.md): A gateway's peak of memory is near its test's bound
- [G162](G162-a-forgerys-exit-hides-a-release.md): A forgery's retirement hid a crossing entity from readers of other regions
- [G303](G303-a-backlog-on-a-tiny-budget.md): On a tiny budget, a backlog for entities that keep crossing drains too slowly
- [G717](G717-find-lacks-an-old-handoff.md): In a busy region, a find takes its whole timeout and lacks an old handoff
- [G809](G809-a-batch-over-grpc-is-too-small.md): A batch over gRPC may take 4 MiB, where its definition says 32
- [G990](G990-calls-on-one-channel-jam.md): Large tables on one gRPC channel jam each other
- [G1002](G1002-reports-miss-a-refused-vehicle.md): Reports miss a vehicle that a closed border keeps refusing
- [G1041](G1041-a-step-of-one-tick-took-no-report.md): A step of one tick took no report
- [G3159](G3159-an-expired-token-on-a-slow-clock.md): An expired token commanded through a gateway whose clock was slow
- [G3317](G3317-a-full-link-is-called-unreachable.md): A server whose answer waits behind a full link is called unreachable
- [G3352](G3352-cut-off-crews-locked-out-others.md): Crews in a cut-off area locked out crews elsewhere
- [G3632](G3632-a-drawing-in-a-pause-has-the-wrong-error.md): Python's drawings in a pause raise the wrong error
- [G3633](G3633-ctrl-c-hangs-a-connection.md): A Ctrl-C in `send` can hang a Python connection for good
- [G3650](G3650-turkish-capitals-make-a-second-shape.md): `IŞIK` draws a second shape beside `Işık`
- [G3651](G3651-applied-reports-count-as-superseded.md): Reports that took effect are counted as superseded
- [G3804](G3804-parts-outlive-their-share.md): The last parts of an unread stream outlive its share
- [G3822](G3822-a-wide-watch-is-empty-before-the-start.md): Before the start, a wide watch is empty, and all its regions are stale
- [G4500](G4500-many-threads-get-unknown.md): Hundreds of threads that each send a batch get `unknown` in a healthy world
- [G4501](G4501-a-feed-slows-a-large-batch.md): A feed of the same keys makes a large batch eight times as slow
- [G4502](G4502-a-dead-callers-report-supersedes-the-next.md): A dead caller's report can supersede the next program's undated row
- [G4505](G4505-a-report-revives-what-was-retired-just-after.md): A report revives a key that its program retired just after it
- [G4506](G4506-a-waiting-command-undoes-a-later-report.md): An overtaken command undoes its own program's later report
- [G4507](G4507-order-is-kept-only-under-one-writers-name.md): One gateway's order is kept only under one writer's name
- [G4508](G4508-a-parked-removal-is-merged-with-later-writes.md): A removal that waits for its caller is merged with later writes
- [K17](K17-named-cars-crowded-out-engines.md): A sample crowded engines out with their own agency's named cars
- [K22](K22-connections-with-tokens-and-metrics.md): Viewers could use up a gateway's files, and a silent caller held up a metrics port
- [K40](K40-a-power-cut-with-a-dead-mate.md): A power cut while one mate is dead halts a group of four until operators act
- [K43](K43-a-moved-council-was-slow-to-enact.md): A council that had just moved did not enact a bill in 20 s
- [K44](K44-two-dead-seats-stop-every-region.md): Two dead seats of the council stop every region
- [K45](K45-a-command-waits-for-its-copy.md): A command waits for an unreadable region that has its copy
- [K49](K49-short-of-cpu.md): Short of CPU, a crew stalls for longer than its bound
- [K51](K51-a-halted-home-blocks-its-keys.md): A halted region blocks its share of all new keys and removals
- [K52](K52-a-neglected-border-stays-held.md): A border with a neighbour that did not acknowledge stays held for good
- [K54](K54-a-busy-server-takes-no-new-link.md): A busy server takes no new link, and a hung one keeps its old ones for a minute
- [K60](K60-field-stampede-misses-its-bounds.md): A stampede through lying leaders misses its bounds
- [K61](K61-a-border-falls-into-a-slow-state.md): One border at 120,000 a second can fall into a slow state
- [K63](K63-the-lead-moves-in-calm-worlds.md): The lead moves in calm worlds, and moving a region fails rounds
- [K83](K83-seeds-that-were-not-traced.md): Seeds of the simulator failed, and were not traced
- [K85](K85-a-bad-leader-lasts-longer.md): A slow or censoring leader lasts two to six blocks longer than in format 8
- [K87](K87-commands-after-a-gap-or-a-start.md): Commands end as unknown after a gap, and a first command is slower
- [K88](K88-the-simulator-demands-less.md): The simulator demands less than in format 8
- [K92](K92-tests-that-need-an-idle-machine.md): The outsider's and the demo's tests fail on a busy machine
- [K93](K93-gaps-in-the-outside-checks.md): The outside checks excused too much, and left faults out
- [K94](K94-expected-failures-went-with-no-fix.md): Expected failures were removed with no fix
- [K95](K95-checks-never-run.md): Some checks have never been run
- [L9](L9-full-link-deposes.md): An attack that filled a small link deposed an honest leader
- [L61](L61-halted-for-a-mate-on-a-small-link.md): A group with f liars halted until a mate on a small link had caught up
- [L404](L404-a-pause-in-the-middle-of-a-merge.md): A pause in the middle of a merge leaves some regions short of it
- [L531](L531-a-handover-to-the-mate-that-has-the-commands.md): A liar adds lag by driving the lead to the mate that alone has its commands
- [L1631](L1631-a-large-link-queues-for-a-second.md): A large link that a crowd fills queues for a second
- [L1632](L1632-a-crowd-is-slower-on-a-small-link.md): A crowd has become slower on a very small link
- [L1700](L1700-commands-stop-on-starved-servers.md): Commands nearly stop while every server is starved
- [L1701](L1701-a-forger-stalls-a-region-for-a-second.md): A forging leader stalled a region for a second
- [L1702](L1702-a-bet-can-cost-more-than-is-promised.md): A bet may cost more than promise 227 allows
- [L1932](L1932-the-evacuation-takes-too-much-memory.md): The evacuation's servers take more memory than their bound
- [L1933](L1933-late-machines-overfill-a-full-link.md): Late machines overfill a link that is really full
- [L2300](L2300-a-leader-hands-over-beside-a-liar.md): Beside a liar, an honest leader sometimes hands over a calm region
- [L2301](L2301-a-closing-snapshot-did-not-come.md): Beside a silent server, a snapshot of the whole world did not come
- [L2302](L2302-a-late-pause-fails-the-closing-reports.md): The judge does not allow for reports that a late pause makes unknown
- [L2303](L2303-two-backlogs-outlast-the-judge.md): After a storm, a backlog of ticks or of reports can take over 15 s to drain
- [L4503](L4503-a-proof-is-slow-without-the-control-plane.md): With the control plane out of reach, a proof of a lie takes 10 s for each hop
- [L4504](L4504-a-late-leader-lasts-behind-some-queues.md): Behind some queues, a late leader keeps the lead for over half of the time
- [M717](M717-a-bill-ends-the-councils-wait.md): A later amendment ends the council's wait, and one fault can then halt it
- [M2141](M2141-failed-rounds-slow-a-council.md): After many failed rounds, each silent proposer holds the council up for seconds
- [M3615](M3615-a-stall-blames-servers-that-are-back.md): After an outage, the alerts blame sound servers
- [M3616](M3616-no-takeover-while-the-standby-hears.md): No takeover comes while the standby can still hear the server
- [M3617](M3617-auto-resume-ignores-its-time.md): `baton clock auto-resume` ignores `--at`
- [M3618](M3618-a-retired-server-is-not-told.md): A server that comes back is not told that it is retired
- [M3619](M3619-a-liars-alert-never-ends.md): The alert for a liar cannot be ended once it is replaced
- [O30](O30-an-old-disk-in-a-power-cut-of-all.md): A power cut halts a group of four if one disk comes back old, though every server is up
- [O83](O83-seven-rounds-failed-under-attack.md): A group of seven failed seven rounds in a row under attack
- [R9](R9-replica-stays-behind.md): A replica on a small link stayed behind while an agency attacked
- [R30](R30-links-below-the-least.md): An agency and its server can fill a link that is smaller than a world needs
- [R707](R707-restart-overruns-budget.md): After a restart, a data folder passed its budget
- [R713](R713-old-rot-halts-group.md): One bad bit in the old history of two servers halted their group
- [R714](R714-renamed-folder-is-doubted.md): A `mv` of the data folder made a server doubtful
- [R900](R900-parts-without-their-notes.md): Parts without their notes gave wrong times, and a sound world was called broken
- [R905](R905-two-tests-needed-a-quick-machine.md): Two tests needed a quick machine
- [R1263](R1263-no-heir-for-an-expelled-agency.md): A second branch asks an expelled agency to name its heir
- [R1870](R1870-a-halted-region-slows-a-start.md): A region that has long been halted makes its server's start slow
- [R3315](R3315-a-hole-is-signed-for-beside-another-recorder.md): Beside a second named recorder, one still signs over a hole
- [R3601](R3601-a-report-ends-at-a-halt.md): A report silently ends where one region halted
- [R3607](R3607-refusals-are-not-in-the-report.md): The report and `baton orders` do not show refusals
- [R3609](R3609-a-catch-up-outruns-recorders.md): A catch-up outruns dead recorders, and can fill the disks
- [S1030](S1030-one-long-list-moves-the-lead.md): One long list costs an honest leader its lead, on a link that is large enough
- [T3321](T3321-a-second-header-makes-commanders.md): A second header with swapped columns or an alias is read as people
- [T3610](T3610-cues-swap-when-a-clock-is-mended.md): Two cues are played in reverse once a clock is put right
- [T3611](T3611-a-wait-counts-from-a-wrong-clock.md): `--at +20s` counts from the machine's own clock
- [T3612](T3612-services-die-in-a-branch.md): The gateway's and the recorder's services cannot start in a branch
- [T3613](T3613-days-in-a-workbook-without-marks.md): Days in a workbook that has lost its writer's marks are read as seconds
- [W3313](W3313-the-witness-falls-behind-a-wide-fast-world.md): The witness cannot read 66 regions at speed 5, and blames the world

## Limits

- [A21](A21-an-id-that-two-entities-have.md): Nobody could say which of two live entities an id means
- [A23](A23-a-flood-that-cannot-be-filtered.md): A flood of connections that cannot be filtered keeps servers out
- [B744](B744-a-held-up-deletion-wins.md): A TAK deletion that was held up removes a marker that was placed anew
- [B800](B800-a-slow-clock-looks-like-a-slow-link.md): A TAK phone with a slow clock cannot be told from one with a slow link
- [K1](K1-one-command-for-two-entities.md): With a forged id, one command could apply to both entities
- [K15](K15-a-watcher-cannot-tell-a-replay.md): A recorder's audit cannot tell a replay from a reused id
- [K18](K18-a-rolled-back-council-loses-a-pause.md): A council whose disks are all rolled back loses a pause
- [K21](K21-a-tool-without-tls.md): A tool that is set up for `http://` gives its token to whoever has the port
- [K23](K23-dis-has-no-authentication.md): Whoever reaches a DIS bridge's port makes the agency's entities
- [K26](K26-a-copied-knock.md): Whoever copies a knock can have its agency left out in a flood
- [K27](K27-a-stampede-in-every-region.md): One agency can cause a stampede in every region at once
- [K34](K34-retired-keys-mislead-an-empty-disk.md): A quorum of retired keys can make an empty disk vote twice
- [K68](K68-a-doubtful-disk-votes.md): After a power cut, an old disk that nothing exposes votes before it has rejoined
- [M36](M36-reader-without-amendments.md): Retired keys mislead a reader that knows of no amendment

## Not bugs, or not reproduced

- [K13](K13-a-halted-front-region.md): A world is called interrupted when its furthest region halts
- [K16](K16-counts-and-stale-regions.md): Stale regions show retired entities, and counts can be off by those that cross
- [K42](K42-groups-stood-in-storms-at-f-2.md): In the storms after sieges at f = 2, groups stood for 25 s
- [K90](K90-causes-that-are-only-inferred.md): Failures of the outside checks whose causes are only inferred
- [K91](K91-failures-never-explained.md): Older failures that were never explained
- [L1703](L1703-a-seed-hands-a-calm-region-over.md): A seed hands a calm region over

## Fixed

- [A1](A1-frames-of-empty-items.md): One server took its peers' threads with frames of empty items
- [A2](A2-a-block-that-no-client-can-get.md): One agency made a block that no client could be sent
- [A3](A3-rival-streams.md): Colluders halted a sound neighbour by showing its replicas different streams
- [A4](A4-slices-that-cannot-be-passed-on.md): Colluders made sound servers ignore each other
- [A5](A5-a-forged-id-erased-a-release.md): One forged id erased a vehicle or its riders
- [A6](A6-colluders-filled-a-neighbours-memory.md): Colluders made a sound neighbour's memory grow without limit
- [A7](A7-a-guest-kept-a-vehicle-out.md): One guest kept another agency's vehicle out for good
- [A8](A8-cut-off-behind-a-long-block.md): A client that read promptly was cut off behind a long block
- [A9](A9-retirements-had-no-limit.md): Retirements were not limited by `records_max`
- [A10](A10-entities-that-could-not-be-retired.md): Colluders planted entities that could never be retired
- [A11](A11-outlines-of-empty-batches.md): Colluders made a sound leader fill its link with outlines
- [A12](A12-a-flood-of-connections.md): A stranger's flood of connections kept servers out
- [A13](A13-dedup-counters-that-arrive.md): Dedup counters that arrived with entities counted against no quota
- [A14](A14-a-branch-dropped-what-was-set-aside.md): A branch dropped the entities that were set aside
- [A15](A15-one-command-retired-two-entities.md): The command that retired a forgery retired the real entity too
- [A16](A16-slow-readers-held-up-heavy-blocks.md): Two slow readers held up all heavy blocks for their agency's other clients
- [A17](A17-many-clients-of-one-heavy-block.md): Clients that read promptly were cut off when many were owed one heavy block
- [A18](A18-a-liar-slowed-a-mates-backfill.md): A liar made a mate pay for a whole long block with each piece
- [A19](A19-set-aside-is-not-listed.md): Snapshots and exports omitted an entity that was set aside
- [A20](A20-one-command-in-two-regions.md): One command retired a forgery in one region and the real entity in another
- [A22](A22-guests-beyond-both-quotas.md): Guests who have used up their host's spare room keep its vehicles out
- [A30](A30-a-detour-to-a-halted-region.md): A retirement went to a region that had long been halted, and waited for it
- [A31](A31-a-refusal-that-the-audit-cannot-check.md): After many arrivals, the audit believes any refusal for dedup counters
- [A40](A40-a-named-retirement-out-of-order.md): A retirement that named its entity did not keep its place among that entity's commands
- [A50](A50-a-retirement-in-a-halted-region.md): A retirement that named a halted region held up the real entity's commands
- [A51](A51-a-leader-repeats-a-skipped-list.md): A leader that had skipped blocks was deposed for repeating a list
- [A60](A60-a-forgerys-retirement-hides-the-real-entity.md): Once a forgery was retired, the real entity was said to be retired
- [A61](A61-a-watch-loses-the-real-entity.md): A watch lost the real entity when its forgery was retired
- [A62](A62-a-numbered-retirement-never-applies.md): A retirement that its sender had numbered never applied
- [A63](A63-a-halted-region-holds-up-a-recall.md): Any halted region held up a `retire` row after a restart
- [A64](A64-a-liars-ticks-hide-the-real-entity.md): One liar's ticks made a retired forgery hide the real entity again
- [A65](A65-a-stale-watch-loses-the-real-entity.md): A watch still lost the real entity if a region was stale when its forgery came
- [A66](A66-a-rejected-retirement-applies.md): A `retire` row that was journalled as rejected could still apply
- [A67](A67-a-rejected-command-reaches-the-other-entity.md): A command that one of two entities with an id has rejected can still apply to the other
- [A68](A68-a-player-acts-on-an-unsynced-line.md): A restarted player sent a row on a line that had never been synced
- [A69](A69-a-failed-sync-plays-a-row-twice.md): After a failed sync of the journal, one row was played twice and another lost
- [A70](A70-records-refill-too-fast.md): A small `records_max` refilled many times as fast as it says
- [A71](A71-a-replaced-client-runs-on.md): After the clock was set back, the player's old client could run on for good
- [A400](A400-checkpoints-held-up-the-start.md): A recorder's later checkpoints kept other regions from beginning
- [A420](A420-first-bugs-of-reports.md): The first bugs of position reports
- [A440](A440-a-layer-hid-that-it-was-a-sample.md): A GeoJSON layer did not say that it was a sample
- [A441](A441-the-audit-ignored-a-spawns-extras.md): The audit passed a plain spawn whose entity had a key
- [A450](A450-a-fork-between-two-recordings.md): The audit passed two recordings that held the two sides of a fork
- [A451](A451-names-as-people-type-them.md): A name could be dropped from a load, or match no filter
- [A700](A700-a-vehicle-that-is-turned-back-stays-held.md): A vehicle that is turned back as it reaches a held border never leaves it
- [A701](A701-a-command-starts-from-a-place-never-reached.md): A command in the tick of a report starts from a place that its entity never reaches
- [A702](A702-a-border-puts-off-a-report.md): A report's 15 s of motion are put off while its entity waits at a border
- [A800](A800-a-borrowers-invitation-outlasted-the-loan.md): A borrower's invitation outlasted the loan
- [A1833](A1833-a-fork-with-no-height-in-common.md): A reader missed a fork whose branches had no height in common
- [B700](B700-sumo-hung-when-stopped.md): `baton-sumo` said that it had stopped, and did not exit
- [B701](B701-a-bridge-repeated-old-rows.md): What a bridge heard in a halt or an outage was lost or late
- [B702](B702-a-removal-was-overwritten.md): A removal was forgotten if its id was used again
- [B703](B703-a-deletion-after-a-restart.md): A restarted bridge dropped the deletion of a marker that it had not heard
- [B704](B704-sumo-ended-early-from-a-saved-state.md): From a saved state, `baton-sumo` ended early and removed cars that were driving
- [B705](B705-sumo-ran-on-in-an-outage.md): After an outage, SUMO's traffic was wrong for a minute
- [B706](B706-a-halted-region-stalled-sumo.md): One halted group stalled SUMO's reports in the sound regions
- [B707](B707-drop-track-was-ignored.md): Cursor-on-Target's way to cancel a track was ignored
- [B708](B708-an-older-packet-won.md): An older packet beat a newer one, and a deleted marker came back
- [B709](B709-a-marking-lost-its-last-sign.md): A DIS marking lost its last signs
- [B710](B710-start-was-not-sent.md): A simulator that came up after the DIS bridge got no Start/Resume
- [B711](B711-markers-were-stale-at-a-resume.md): The first Cursor-on-Target round after a resume could be stale when it was sent
- [B712](B712-the-card-named-the-wrong-commander.md): The map named the wrong commander of a lent or inherited entity
- [B713](B713-a-replay-hid-a-closure.md): A zoomed-out replay showed a closed region as open
- [B714](B714-a-card-outlived-a-jump.md): After a jump in a replay, a card showed another time's entity
- [B715](B715-a-refused-search-was-silence.md): The map took a refused search for a silent gateway
- [B716](B716-a-backdrop-broke-the-labels.md): A backdrop with a place that is not on earth broke the map's labels
- [B717](B717-the-map-dropped-a-planned-speed.md): The map's Pause called off a planned speed without asking
- [B718](B718-unloaded-regions-were-live.md): The map called regions live that the gateway had not loaded
- [B719](B719-the-map-guessed-the-time.md): The map showed tick 0 when its gateway did not know the time
- [B720](B720-density-looked-exact.md): The map's count for a density looked exact
- [B721](B721-curly-quotes-hid-the-form.md): A token in curly quotes left the map without its form
- [B722](B722-smaller-faults-of-the-map.md): Six smaller faults of the map
- [B723](B723-a-busy-gateway-ended-sumo.md): A busy gateway ended `baton-sumo`
- [B724](B724-two-dis-bridges-shared-ids.md): Two agencies' DIS bridges sent different entities under one id
- [B725](B725-a-bundle-with-no-lengths.md): A DIS bundle whose lengths were zero lost all but its first PDU
- [B726](B726-the-feeds-gave-wrong-headings.md): DIS kept a report's heading after a `Drive`, and Cursor-on-Target never gave it
- [B727](B727-a-frame-hid-loans.md): Python's data frame showed no loan
- [B728](B728-sumo-never-ended-with-a-long-id.md): `baton-sumo` never ended if a car's id was too long for a key
- [B729](B729-a-greeting-by-the-wrong-clock.md): A TAK bridge whose machine's clock was ahead dropped the server's greeting
- [B730](B730-a-greeting-moved-a-track-back.md): A TAK event that was heard again moved its entity back
- [B731](B731-a-silent-track-raced.md): A change of speed did not reach a track that was heard over 15 s ago
- [B732](B732-a-deleted-marker-after-a-restart.md): A deleted TAK marker comes back when the bridge is restarted
- [B733](B733-a-slow-phone-was-ignored.md): A deletion or a move from a TAK phone with a slow clock was lost
- [B734](B734-unread-tak-events-were-lost.md): A TAK bridge that started in a pause, before the servers, lost events
- [B735](B735-a-greeted-track-overshot.md): After a new link, a TAK track went on for more than 15 s
- [B736](B736-a-fast-phones-marker-came-back.md): A deleted marker from a phone whose clock was ahead came back with a new link
- [B737](B737-a-stopped-entity-turns-back.md): An entity that is driven and then stopped faces as it was last reported
- [B738](B738-from-now-in-an-outage.md): `baton-sumo --from-now` in an outage began the traffic late
- [B739](B739-a-waiting-container-ends-sumo-early.md): From a saved state with a waiting container, `baton-sumo` ends early
- [B741](B741-removals-of-things-outside.md): A bridge that started in a halt kept removing things outside the world
- [B743](B743-a-large-replay-has-old-closures.md): A replay of a large world shows the closures of its last checkpoints
- [B745](B745-a-new-link-throws-a-track-ahead.md): After a new link, a slow phone's track is thrown ahead
- [B746](B746-a-departed-thing-stays.md): A thing that left the world while the bridge was down stays
- [B801](B801-the-gateways-service-kept-a-retired-key.md): The gateway's service kept a retired key
- [B802](B802-standing-at-a-dead-border.md): A vehicle at a dead region's border was "standing" on its card
- [B803](B803-drawn-inside-a-closed-region.md): A vehicle was drawn inside a region that refused it
- [B804](B804-a-gap-in-a-recorded-region.md): A replay's header named a gap in a region that had the tick
- [B805](B805-a-busy-page-blamed-the-gateway.md): A busy page said that the gateway had stopped answering
- [B806](B806-a-stalled-bridge-removed-things.md): A bridge that was stalled removed things that had never been silent
- [B807](B807-the-feed-and-wall-time.md): TAK's markers expired in a pause with the servers off, and their speed ignored the clock's
- [B808](B808-random-flows-from-a-saved-state.md): From a saved state, random flows give other cars
- [B809](B809-a-steered-entity-drove-backwards.md): A reported entity that was steered kept its old heading
- [B820](B820-a-slow-phones-deletion-was-lost.md): A slow TAK phone's deletion was lost
- [B821](B821-a-stalled-tak-bridge-gave-new-ids.md): A stalled TAK bridge gave its things new entities
- [B822](B822-a-held-up-event-was-taken-for-a-slow-clock.md): One held-up event was taken for a slow clock
- [B823](B823-a-missed-pause-threw-tracks-ahead.md): A pause that a stalled bridge missed threw its tracks ahead
- [B824](B824-the-gateways-service-stayed-down.md): The gateway's service stayed down if its new key came late
- [B825](B825-resting-viewers-were-never-exact.md): Five resting viewers of a large replay were never counted exactly
- [B826](B826-a-saved-state-was-read-by-its-name.md): `baton-sumo` died on a saved state that SUMO reads
- [B830](B830-a-replay-named-an-expelled-commander.md): A replay named an expelled agency as commander
- [B831](B831-a-test-of-sumo-ignored-the-worlds-edge.md): A test of SUMO expected a car beyond the world's edge
- [B900](B900-a-missed-resume-left-tracks-behind.md): A resume that a stalled bridge missed left its tracks behind
- [B901](B901-a-rider-kept-its-own-altitude.md): A rider went out to DIS and TAK at its own old altitude
- [B902](B902-a-replays-remarks-named-no-heir.md): A replay's Cursor-on-Target named an expelled agency as commander
- [B1000](B1000-a-bridge-that-was-cut-off-missed-a-pause.md): A bridge that was cut off in a pause removed its things
- [B1001](B1001-a-late-move-wins-after-a-restart.md): After a restart, a TAK marker takes a move that came late
- [B1002](B1002-an-alighted-rider-has-its-old-altitude.md): A rider that alights has its old altitude again
- [B1003](B1003-a-packet-that-waited-out-a-stall.md): A packet that waited for a stalled bridge is taken to be from now
- [B1020](B1020-a-simulator-on-the-bridges-machine-was-not-heard.md): A simulator on the DIS bridge's own machine was not heard
- [B1021](B1021-names-in-chinese-lost-to-number-plates.md): Engines that are named in Chinese were crowded out of a sample by number plates
- [B1022](B1022-stale-things-came-back-after-an-outage.md): After a short outage, things that had gone stale were shown
- [B1290](B1290-a-restart-loses-markers-that-are-not-repeated.md): A restart lost the markers that a TAK server does not repeat
- [B1292](B1292-other-draws-after-a-saved-state.md): From a saved state, other random draws gave other traffic too
- [B1293](B1293-a-kill-in-the-first-greeting.md): A kill in the first greeting after an upgrade brought deleted markers back
- [B1801](B1801-a-killed-bridges-tag-came-late.md): A killed TAK bridge's last command could leave a tag wrong
- [B3150](B3150-a-move-in-a-pause-was-lost.md): A marker's move was lost if the TAK bridge restarted before the world took it
- [B3151](B3151-the-bridge-erased-confirmed-tags.md): The TAK bridge erased tags that people had had confirmed
- [B3152](B3152-the-bridge-reported-what-it-could-not-save.md): A TAK bridge reported what it could not save
- [B3153](B3153-a-quiet-server-left-markers-untagged.md): A quiet TAK server left markers untagged
- [B3155](B3155-a-redraw-dropped-a-zones-status.md): A redraw on the map dropped a zone's status and class
- [B3161](B3161-an-entity-kept-anothers-name-and-kind.md): A DIS or TAK entity kept another thing's name and kind
- [B3300](B3300-a-steer-after-a-wait-did-nothing.md): A steer was applied and did nothing, if its entity had waited at a border
- [B3301](B3301-a-route-overshot-into-a-closed-region.md): A route that stayed in its region stopped at the border of a closed one
- [B3302](B3302-a-short-patrol-stood-still.md): A short patrol that started on its second end stood still for good
- [B3311](B3311-an-old-loaded-world-failed-its-check.md): After the upgrade, a sound world with moving loads failed `baton check` as forged
- [B3319](B3319-a-marker-placed-again-keeps-its-old-kind.md): A marker that is deleted and placed again in a pause keeps its old name and kind after a restart
- [B3402](B3402-a-restart-in-a-pause-lost-markers.md): A TAK bridge that restarted in a long pause lost the markers that were placed in it
- [B3403](B3403-one-bad-bit-erased-a-bridges-memory.md): One damaged bit erased a TAK bridge's memory, and then every marker
- [B3652](B3652-a-redraw-replaces-a-change-in-its-round-trip.md): A redraw on the map replaces a change that is made in its round trip
- [B3700](B3700-a-restart-undid-orders-to-markers.md): A TAK bridge's restart undid confirmed orders to markers
- [B3701](B3701-a-dis-restart-erased-names.md): A DIS bridge's restart erased confirmed names and types
- [B3702](B3702-a-new-type-erased-a-name.md): A change of a marker's type erased the name that staff had given it
- [B3703](B3703-a-feed-deleted-a-live-shape.md): A feed deleted a live shape from phones every 30 s
- [B3704](B3704-a-callsign-from-a-pause-was-lost.md): A callsign or kind that changed in a pause was lost if the TAK bridge restarted
- [C1](C1-one-liar-and-a-distant-replica.md): One liar stops a group of four if one replica is far away
- [C2](C2-an-old-disk-goes-unnoticed.md): An old disk goes unnoticed, and with one liar the chain forks
- [C3](C3-two-liars-draw-a-replica-on.md): Two liars halt a group of seven for good
- [C4](C4-two-replicas-locked-in-turn.md): Two liars keep a group of seven from committing by locking two replicas in turn
- [C5](C5-a-block-beyond-a-pause.md): A lying leader holds its region still through a step, or short of a pause
- [C6](C6-a-halt-takes-ever-more.md): A halted region takes ever more time and memory
- [C7](C7-slow-to-resume.md): After a long halt, a healed group takes ten seconds and more to resume
- [C8](C8-three-liars-of-ten.md): Three liars of ten hand the lead round among themselves
- [C9](C9-slow-when-a-liar-relents.md): A halted group is slow to go on when its liar relents
- [C10](C10-old-block-holds-up-a-resume.md): A long block that had waited out a pause held up the resume
- [C11](C11-a-connected-server-that-never-votes.md): A halted group waits out the round of a server that is connected and never votes
- [C12](C12-a-short-list-behind-long-ones.md): A liar's refusal ended round 0 while a mate waited for a short list
- [C13](C13-blame-without-a-probe.md): A replica blamed its leader for its own full link, without having probed
- [C14](C14-loan-on-a-fast-clock.md): On a fast clock, a late echo used up the leader's loan several times too quickly
- [C14](C14-what-is-kept-on-disk.md): The manual disagreed about what a gateway and a bridge keep on disk
- [C15](C15-an-outline-that-was-asked-for.md): A replica that had caught up found a fresh block stale
- [C16](C16-aimed-at-a-played-tick.md): After the clock was set back, a command was aimed at a tick that its region had played
- [C17](C17-room-filled-by-a-proposer.md): A mate that had proposed in vain filled its own room at the leader, and blamed it
- [C20](C20-time-for-commands-twice.md): A lying leader had the time for commands twice at one height
- [C21](C21-ever-further-behind-with-full-blocks.md): A lying leader could fall ever further behind with full blocks
- [C22](C22-outsider-counted-one-height.md): The outside check of slow liars failed on an overloaded machine
- [C23](C23-a-slow-leader-among-overloaded-mates.md): Among overloaded mates a slow leader keeps the lead
- [C30](C30-a-retired-proof-of-a-fork.md): A proof of a fork that was retired on its way halted a sound group
- [C31](C31-an-old-disk-behind-a-slow-clock.md): An old disk went unnoticed if the clock was behind its numbers
- [C32](C32-lost-requests-for-blocks.md): A group waited for a replica whose requests for blocks were lost
- [C33](C33-framed-by-a-retired-key.md): A server that had missed an amendment convicted an honest mate for good
- [C34](C34-repeats-on-a-slow-link.md): Repeated requests filled a slow link with copies
- [C40](C40-an-unheard-mate-backs-a-wrong-clock.md): One wrong clock halted a group whose other mate had been down since it started
- [C41](C41-early-after-the-clocks-are-right.md): A group ticks early for a second and a half after its clocks have been put right
- [C42](C42-a-dead-mates-clock.md): A dead mate's last clock reading counted for ever, so one wrong clock halted its group
- [C621](C621-no-expulsion-while-a-newcomer-is-awaited.md): No expulsion while a newcomer is awaited
- [C800](C800-trust-disk-hides-one-lost-flush.md): `trust-disk` hid a disk that was old by exactly one flush
- [C801](C801-a-wide-council-loses-a-pause.md): Trusted disks can lose a wide council's confirmed pause
- [C802](C802-a-trusted-disk-ignores-a-rejoined-mate.md): A trusted disk does not follow a mate that has just rejoined
- [C803](C803-status-names-no-doubtful-survivor.md): After lost disks, status does not name a doubtful survivor
- [C804](C804-a-trusted-server-keeps-status-at-3.md): After the procedure for lost disks, status keeps exiting with 3
- [C900](C900-a-new-disk-cannot-find-its-mates.md): A new disk did not rejoin once all its mates had been replaced or moved
- [C901](C901-a-doubtful-vote-convicted-its-server.md): A doubtful vote convicted an honest server
- [C1000](C1000-a-called-off-speed-takes-effect.md): After a pause had moved up, the world took a speed that was called off
- [C1001](C1001-a-dropped-polka-halts-the-council.md): A seat that dropped an overdue polka could halt the council
- [C1100](C1100-called-off-was-untrue.md): A change named a speed as called off that was then played, or dropped one unsaid
- [C3000](C3000-a-refusal-outlived-its-height.md): One liar halted its group with a part that it showed a height early
- [C3001](C3001-an-honest-proposer-was-convicted.md): One liar had an honest proposer convicted
- [C3002](C3002-a-lock-was-committed-a-height-early.md): One bad bit kept a server out of its group for the rest of a pause
- [C3003](C3003-a-liar-filled-disks-in-a-pause.md): One liar filled its mates' disks in a pause
- [C3004](C3004-a-leader-blocked-its-replacement.md): A lying leader blocked every reconfiguration in a pause
- [C3008](C3008-a-doubtful-seal-convicted.md): Evidence convicted a server for a vote that it had marked as doubtful
- [C3009](C3009-rounds-in-a-pause-grew-without-bound.md): In a long pause, a dead proposer's round grew longer with every round that had failed
- [C3450](C3450-a-liar-put-off-a-second-reconfiguration.md): A liar put off the second reconfiguration of a pause
- [C3760](C3760-a-liar-spent-a-first-rejoins-blocks.md): A liar spent the blocks that an honest server's first rejoin had earned
- [F1100](F1100-an-amendment-refused-for-one-handshake.md): An amendment was refused because one handshake had failed
- [F1102](F1102-a-test-took-an-interruptions-first-tick-for-final.md): A test took the first tick that an interruption named for its last
- [F1381](F1381-the-firewall-locked-out-a-member.md): The firewall locked out a member when DNS failed, or for a card's spelling
- [F3323](F3323-a-players-test-raced-its-servers.md): A test of the player raced its servers' start
- [F4060](F4060-a-players-test-counted-copies.md): A test of the player took a second copy for a second row
- [F4061](F4061-a-starved-seed-passed-for-hung.md): A seed that waited for a core could pass for hung
- [G1](G1-outage-command.md): A command from a long outage undid a later one
- [G2](G2-expired-row.md): `baton inject` played an expired row after a later one
- [G3](G3-row-overtakes.md): A late `baton inject` let a row overtake one that names `@1`
- [G4](G4-search-denies.md): A search denied a living entity
- [G5](G5-doctored-custody.md): The chain of custody believed a doctored recording
- [G6](G6-fork-left-out.md): The audit passed a forked world once the proof was left out
- [G7](G7-flooded-client.md): One agency's servers could all but stop another agency's client
- [G8](G8-dead-gateways-port.md): Whoever takes a dead gateway's port gets a working token
- [G9](G9-idle-connections.md): Idle connections shut everyone out of a gateway
- [G10](G10-memory-of-a-request.md): One request takes gigabytes of a gateway's memory
- [G11](G11-row-in-outage.md): `baton inject` lost a row that fell due as an outage began
- [G12](G12-unchanged-but-changed.md): A director was told "the clock is unchanged" when it had changed
- [G13](G13-staged-retirement.md): A search reported a retirement that was never committed
- [G14](G14-sound-custody-called-broken.md): The chain of custody called a sound recording broken
- [G15](G15-batches-after-an-error.md): `SendMany` applies batches after the one that failed the call
- [G16](G16-watch-after-a-power-cut.md): A Python watch hangs when its gateway's machine loses power
- [G17](G17-callers-that-hang-up.md): Callers that hang up make sound regions seem unreachable
- [G18](G18-recording-not-resumed.md): A power cut left a recording that could not be resumed
- [G19](G19-forgotten-retirement.md): A command for an entity that was retired long ago gets no true answer
- [G20](G20-lone-replica.md): A command ended as unknown while every region kept up
- [G21](G21-slow-chase.md): Commands took half a minute to catch a fast entity
- [G22](G22-answered-past-pause.md): After a split, reads of a paused world timed out
- [G23](G23-cursor-of-another-world.md): A watch that resumes on a branch keeps its parent's entities
- [G24](G24-clock-change-unknown.md): A change of the clock is said to have failed when it may have been made
- [G33](G33-kept-connection.md): An impostor that kept a connection was sent the pass of the next run
- [G34](G34-token-in-a-link.md): A link, curl or QGIS gives the lasting token to an impostor
- [G35](G35-impostors-answers.md): An impostor's answers are believed
- [G36](G36-batches-held-up.md): One caller can hold up every other's batches
- [G37](G37-a-branchs-cursor-on-the-parent.md): A branch's cursor that names no world is resumed on the parent
- [G40](G40-a-flood-fills-the-queue.md): A flood that keeps a gateway's queue full holds up new connections
- [G41](G41-searches-run-on.md): A search goes on after its caller has hung up
- [G50](G50-proofs-while-stopping.md): A gateway that was stopping gave proofs to an impostor
- [G51](G51-health-of-a-moment-ago.md): A server's `/healthz` said `ok` just after it had been cut off
- [G60](G60-export-ends-at-a-spoilt-block.md): An export took a spoilt block for the end of its recording
- [G61](G61-ctrl-c-in-python.md): After a Ctrl-C, a Python watch lost entities and a load went on
- [G62](G62-huge-command-in-python.md): One huge command made a whole load from Python unknown
- [G63](G63-recording-with-no-preamble.md): A recorder that died at its first write could not be run again
- [G64](G64-times-that-a-schedule-forgot.md): After 1,024 changes of the clock, early ticks were given a wrong time
- [G65](G65-map-hides-what-is-set-aside.md): The map hid entities that were set aside
- [G66](G66-far-time-wraps.md): A time that was far too late was taken for a near one
- [G67](G67-up-dies-of-its-own-log.md): `baton up` stopped all its servers if it could not tell of one
- [G68](G68-old-gateway-takes-the-link.md): A gateway that was stopping removed the next one's link to its tokens
- [G69](G69-cot-without-a-region.md): `/v1/cot` left out a region that it could not reach, and did not say so
- [G70](G70-impostor-on-the-other-loopback.md): Another user could answer for `localhost` while the gateway ran
- [G71](G71-signed-nothing.md): `baton clock sign` succeeded for an agency that cannot sign
- [G72](G72-disks-half-made.md): Disks that were half made could not be finished
- [G73](G73-python-commands-a-branch.md): A Python connection to a parent sent its commands to a branch
- [G74](G74-a-voter-with-no-mark.md): `init-disks` gave a new disk to a server that had voted
- [G75](G75-rows-swallowed-by-a-quote.md): An open quotation mark silently dropped rows of an event list
- [G76](G76-interrupted-init.md): An interrupted `baton init` could not be run again
- [G77](G77-past-the-pole.md): A world could reach past the pole
- [G78](G78-parquet-loads.md): A Parquet load took infinity for an empty cell
- [G79](G79-negative-numbers-in-python.md): Python raised a plain `ValueError` for a negative tick or region
- [G80](G80-init-destroyed-what-it-had-not-made.md): `baton init` destroyed files that it had not made
- [G81](G81-two-stray-quotation-marks.md): An open quotation mark still dropped rows if another came below it
- [G82](G82-empty-rows.md): A spreadsheet's empty row was refused
- [G83](G83-a-name-in-hex.md): A Parquet load gave entities their names in hex
- [G84](G84-a-ditto-mark.md): A ditto mark dropped the last row of a CSV file
- [G85](G85-the-last-renames-of-init.md): The last renames of `baton init` could replace a file, or leave a world without keys
- [G93](G93-two-ditto-marks.md): Two ditto marks gave one row of an event list the command of the next
- [G94](G94-a-token-with-its-line-break.md): Python refused a token as it is read from its file
- [G95](G95-a-missing-value-was-zero.md): A missing heading was taken for north, and a missing id for entity 0
- [G96](G96-refused-while-links-come-back.md): Just after an outage, a command was told `unavailable` without waiting for its servers
- [G104](G104-ditto-marks-in-other-columns.md): Two ditto marks still merged rows in most columns, and a sound note was refused
- [G105](G105-a-misspelt-cue-column.md): Rows played by themselves if their cue column was misspelt
- [G106](G106-missing-attributes-erased-them.md): A `set` with no attributes erased them, and a `Find` with no id gave entity 0
- [G115](G115-a-false-reason-for-unknown.md): A gateway that was cut off said that the clock had been set back
- [G116](G116-a-column-named-twice.md): The second of two columns of one name was passed over
- [G120](G120-born-past-a-pause.md): An entity that was born past a pause was said never to have existed
- [G121](G121-sixty-four-sends.md): After 64 runs of `baton send`, an entity took no new client's command for five minutes
- [G125](G125-a-region-left-behind.md): An entity could not be commanded while a region that it had left was down
- [G126](G126-a-moved-server-called-unreachable.md): `baton status` called a server unreachable that had only moved
- [G127](G127-tries-in-step-at-speed.md): In a fast world, a command's tries fell in step with its entity's crossings
- [G128](G128-a-source-that-says-it-is-behind.md): A reader waited for a source that said it was far behind
- [G130](G130-a-retired-entity-comes-back.md): A retired entity came back in watches and pictures, as crossing
- [G131](G131-ghosts-of-another-readers-region.md): A read of one region showed entities that had left it, with nothing stale
- [G132](G132-stale-for-good-after-one-stall.md): After one stall, a gateway on a fast clock or a long link called its regions stale for good
- [G140](G140-custody-of-a-frozen-copy.md): A custody named an owner for an entity that was gone before the recording began
- [G141](G141-a-branch-and-a-row-under-way.md): A branch gave up the rows that were under way when the player stopped
- [G142](G142-rows-dated-by-an-old-schedule.md): After an outage, `baton inject` sent every row of the missed time at once
- [G145](G145-a-place-misread.md): A place was misread if it was an array, or had four numbers that disagreed
- [G146](G146-a-hidden-pause.md): A planned pause was hidden once its resume was planned, and a planned catch-up was never shown
- [G147](G147-map-across-the-date-line.md): The map of a world across the date line was empty
- [G148](G148-a-box-in-two-pieces.md): A box that covered the world in two pieces left one out
- [G149](G149-a-tick-after-the-pause.md): A snapshot of a tick that would not come blamed sound regions
- [G150](G150-a-planned-speed-called-off.md): A change of speed called off a later one, and no document said so
- [G155](G155-running-before-the-resume.md): In a pause that a region had run past, a gateway said `running` once a resume was planned
- [G156](G156-five-minutes-in-ticks.md): Below 20 ticks a second, an `unknown` command took effect long after its five minutes
- [G160](G160-density-without-those-crossing.md): The map's density left out every entity that was crossing
- [G161](G161-a-slow-region-drags-a-watch.md): A slow region held back a watch of sound regions without bound
- [G163](G163-free-for-only-a-moment.md): Under overload, a command can miss an entity that crosses again as soon as it arrives
- [G164](G164-a-link-lost-under-the-camera.md): The map ignored a link that was opened while it wrote its camera
- [G165](G165-gone-in-a-stale-region.md): A Python watch called living entities `gone` when it began again while their region was stale
- [G166](G166-two-restarts-in-a-pause.md): A Python watch gave up at once at the second restart of its gateway in one pause
- [G167](G167-a-step-calls-off-a-resume.md): A step called off a planned resume, or the agreed start, and no document said so
- [G168](G168-a-mended-row-stays-skipped.md): A row that had been skipped was never played after it was mended
- [G169](G169-regions-across-the-date-line.md): A region across the date line went round the wrong side of the globe
- [G175](G175-a-find-waits-for-other-crossings.md): An entity could not be found while another was crossing to a dead region
- [G176](G176-a-checkpoint-too-slow-for-a-client.md): A client never gets a checkpoint that takes too long on its link
- [G180](G180-parked-for-good.md): A watch never saw a loaded entity set off
- [G181](G181-no-last-tick-before-the-night.md): In a pause whose resume was planned, a watch never got the last tick
- [G182](G182-a-cue-before-every-time.md): After the player was down, an earlier timed row undid a later cued one
- [G185](G185-an-old-status.md): The gateway's status was a second older than promised while a server hung
- [G186](G186-a-hash-sign-in-a-row.md): A `#` in a row's command silently dropped the rest of it
- [G187](G187-running-though-paused.md): A paused world was said to be running when its planned resume was put off
- [G188](G188-a-row-for-the-long-retired.md): A row for an entity whose retirement is forgotten is rejected only after ten minutes
- [G200](G200-an-old-closure.md): An old `close` undid a later, acknowledged opening
- [G201](G201-a-halted-region-fills-a-gateway.md): Commands for a halted region filled a gateway
- [G202](G202-postdated-by-another-region.md): A region that had run ahead postdated the commands for all others
- [G203](G203-a-backlog-costs-every-tick.md): A backlog of commands cost work in every tick
- [G204](G204-two-packing-tags.md): Two tags of packed commands changed their meaning, and logs of format 8 did not replay
- [G205](G205-a-wait-for-another-agencys-entity.md): A command for another agency's restless entity was never answered
- [G230](G230-a-map-that-was-lying-about.md): The gateway served any `web/dist` near its program
- [G231](G231-unsent-and-unknown.md): Python called a command unknown that had reached no gateway
- [G232](G232-a-feed-cut-short.md): TAK was cut short in silence, and lost the few among the many
- [G233](G233-streams-and-standards.md): The gateway's streams stalled, and it strayed from other people's standards
- [G234](G234-what-the-map-hid.md): The map hid things, or said what was no longer so
- [G260](G260-commands-behind-nginx.md): Behind nginx, each of Python's commands took ten seconds
- [G261](G261-one-dead-server-and-the-buttons.md): One dead server stopped the map's clock buttons, and the advice was wrong
- [G262](G262-watches-that-begin-at-once.md): Hundreds of watches that began at once ended a gateway under `ulimit -v`
- [G280](G280-a-wait-called-off-stops-the-player.md): Calling off a wait stopped an event list's player
- [G281](G281-a-batch-behind-a-halted-region.md): A batch for a sound region waited behind those for a halted one
- [G282](G282-a-repeat-that-the-journal-lacked.md): A retirement from format 8 applied, and was reported as rejected
- [G300](G300-a-turn-that-ran-away.md): A snapshot waited for a trailing stream, in a world that sped up or had long ticks
- [G301](G301-awaited-where-it-never-returns.md): A wanderer was awaited where it never came again
- [G302](G302-an-expiry-that-was-never-told.md): A command that had expired was never answered while its entity kept crossing
- [G304](G304-a-wait-restarted-by-another-region.md): A change of the clock restarts the wait for a lying leader in a region that it does not retime
- [G305](G305-a-leader-deposed-at-a-pause.md): An honest leader was deposed at a pause
- [G400](G400-a-retirement-across-the-upgrade.md): A retirement that was under way in format 8 could take both entities of a forged id
- [G401](G401-the-forgery-that-keeps-an-entity-out.md): A client that followed an entity took the forgery in its destination for it
- [G500](G500-dis-parameters.md): One datagram could end a DIS bridge
- [G700](G700-a-command-applied-twice.md): A command that was sent once applied twice
- [G701](G701-a-kept-tick-was-called-gone.md): A tick that f+1 servers kept was called gone
- [G702](G702-liars-of-two-groups-stopped-a-clock.md): One liar in each of two groups stopped a gateway's clock, and set it back
- [G703](G703-a-watch-kept-a-relabelled-entity.md): A watch by label kept an entity that had lost that label
- [G704](G704-a-find-by-name-read-twice.md): A find by name gave an entity with another name, or needed a region that it did not name
- [G705](G705-unknown-before-any-server-was-asked.md): An agency or a key was called unknown before any server was asked
- [G706](G706-an-offer-made-a-name-ambiguous.md): Another agency could stop commands by name
- [G707](G707-the-view-token-could-not-look-up.md): The view token could not look up a ticket
- [G708](G708-a-large-sample-lost-an-agencys-share.md): One agency's priorities pushed another below its share of a large sample
- [G709](G709-lists-went-by-the-wrong-quotas.md): A change of quotas stopped or starved an agency's commands
- [G710](G710-an-admitted-agency-waited-for-its-server.md): An admitted agency that brought a server could not command until that had started
- [G711](G711-unread-views-filled-a-gateway.md): Views that nobody read stayed in a gateway's memory
- [G712](G712-a-large-region-aborted-a-limited-gateway.md): Under `ulimit -v`, a large region aborted the gateway
- [G713](G713-a-find-failed-for-its-handoffs.md): A find failed because its handoffs took too long to read
- [G714](G714-larger-limit-refused-a-region.md): Under a larger `ulimit -v`, a region that fitted was not loaded
- [G715](G715-unread-views-aborted-a-limited-gateway.md): Under `ulimit -v`, unread views aborted the gateway
- [G716](G716-cosigning-kept-old-keys.md): A gateway signed with other agencies' old keys after a rekey
- [G718](G718-loaded-region-outgrows-the-limit.md): Under `ulimit -v`, a loaded region that grows aborts the gateway
- [G730](G730-no-effect-was-guessed-from-the-error.md): Callers guessed from an error whether a request had had an effect
- [G731](G731-python-called-a-lost-table-refused.md): Python called a table refused that had taken effect
- [G732](G732-a-refused-row-took-effect.md): Reports and removals that were refused took effect
- [G733](G733-a-spawn-was-answered-from-old-knowledge.md): A spawn with a key got a removed entity, or an older spawn's
- [G734](G734-a-spawn-overtook-a-retirement.md): A spawn with a key overtook its client's retirement
- [G735](G735-a-first-report-lost-its-kind.md): A first report lost its kind and label
- [G736](G736-a-tolerance-dropped-a-report.md): A tolerance dropped a report, though the entity was far away or gone
- [G737](G737-a-removal-left-a-spawned-entity.md): A removal succeeded and left a spawned entity
- [G738](G738-a-large-fleet-never-appeared.md): Rows timed out for waiting their turn, so a large fleet never appeared
- [G739](G739-a-killed-removal-leaked-quota.md): A removal that a crash cut short used up `entities_max` for good
- [G740](G740-tables-overran-a-gateways-memory.md): Tables of reports took gigabytes of a gateway's memory
- [G741](G741-one-bad-word-refused-a-batch.md): Over HTTP, one unknown word refused a whole batch
- [G742](G742-an-older-row-undid-a-left-out-report.md): An older row undid a report that was left out
- [G743](G743-a-report-after-a-retirement-was-lost.md): A report straight after a confirmed retirement was superseded
- [G744](G744-a-stalled-gateway-dated-a-report-ahead.md): A gateway that had missed a pause dated a report ahead
- [G745](G745-an-empty-plan-stopped-an-entity.md): Over gRPC, a drive with an empty plan stopped its entity
- [G746](G746-a-table-over-quota-took-minutes.md): A table that was far over its quota took minutes to be refused
- [G747](G747-another-gateways-older-row-beats-a-left-out-report.md): Another gateway's older row undoes a report that was left out
- [G748](G748-a-keyed-spawn-has-no-ticket.md): A spawn with a key that ends as unknown has no ticket
- [G749](G749-a-tolerance-missed-a-rival-at-birth.md): A tolerance missed what was done in the block of an entity's birth
- [G750](G750-reports-starved-behind-commands.md): Reports never got their turn behind a backlog of commands
- [G751](G751-a-dated-removal-left-a-spawned-entity.md): A removal from a tick just past left a spawned entity
- [G752](G752-a-dated-removal-leaves-anothers-spawn.md): A removal from a past tick leaves an entity that another gateway spawned
- [G753](G753-a-retirement-overtakes-a-spawn-of-a-freed-key.md): A retirement overtakes a spawn, if another gateway frees the key
- [G800](G800-an-old-removal-took-an-entity-in-a-branch.md): In a branch, an old removal took the key's next entity
- [G801](G801-a-tolerance-misplaced-a-late-report.md): A tolerance left out a late report, though the last one had run out
- [G802](G802-callers-at-once-aborted-a-gateway.md): Under `ulimit -v`, callers that came at once aborted a gateway
- [G803](G803-unread-grpc-answers-had-no-bound.md): gRPC's single answers were outside the budget for unread ones
- [G804](G804-an-unknown-command-undid-a-report.md): A command that was unknown undid a later report
- [G805](G805-a-board-after-a-report-was-refused.md): A `board` straight after a report was refused
- [G806](G806-a-branch-forgot-a-removal-dated-ahead.md): A branch forgot a removal that was dated after its tick
- [G807](G807-an-unknown-removal-undid-a-spawn.md): A removal that was unknown undid a later spawn
- [G808](G808-a-ticket-stayed-open.md): The ticket of a command for a long-retired entity stayed open
- [G810](G810-a-report-ends-an-unknown-label.md): A report ends an unknown label or offer too
- [G811](G811-an-unknown-move-holds-up-other-reports.md): One unknown move holds up a gateway's other reports for that region
- [G900](G900-an-unknown-row-undid-a-command.md): A row that was unknown undid a later command
- [G901](G901-an-unknown-retirement-swallowed-a-report.md): A retirement that was unknown swallowed a later report
- [G902](G902-a-row-from-an-outage-undid-a-later-one.md): A row from an outage undid one from after the resume
- [G903](G903-unknown-while-every-region-kept-up.md): A command was unknown while every region kept up
- [G904](G904-a-call-to-stop-waiting-shut-a-window.md): A call to stop waiting could hold up all of a client's commands for a region
- [G905](G905-parts-of-a-table-raced.md): Python's parts of one table raced, and entities lost their kinds and labels
- [G906](G906-a-report-with-no-key-succeeded.md): A report with no key succeeded, and was dropped
- [G907](G907-an-offer-counted-a-borrowed-namesake.md): An offer by name counted a borrowed namesake
- [G950](G950-a-reader-chases-the-oldest-block.md): Beside a silent replica, a reader that has lost its place keeps losing it
- [G951](G951-one-queues-search-ends-anothers.md): Two queues for one entity keep each other from finding it
- [G952](G952-the-judge-missed-a-cut-in-quotas.md): The simulator's judge missed an amendment that cut a budget after the healing
- [G953](G953-null-refuses-a-table.md): One `null` among the names refuses a whole JSON table
- [G954](G954-python-drops-an-index-and-a-mask.md): Python's `report` ignores an index of ticks, and NumPy's masks
- [G955](G955-turkish-capitals.md): `Işık` does not match `IŞIK`
- [G956](G956-operators-missed-a-twins-old-disk.md): The simulator's operators missed the old disk of a former twin
- [G980](G980-rounds-fail-on-a-heavy-tick.md): Short of CPU, a group fails round after round on one heavy tick
- [G1000](G1000-a-liar-lures-a-reader-tick-by-tick.md): A liar that always had the very next tick held a reader for good
- [G1001](G1001-a-refused-rider-is-missed.md): A command misses the rider of a vehicle that a closed border keeps refusing
- [G1020](G1020-binary-attributes-were-taken-for-names.md): Cars with binary attributes crowded engines out of a sample
- [G1021](G1021-two-ports-used-up-the-files.md): Idle connections at a gateway's two ports shut out a controller
- [G1022](G1022-a-replays-regions-had-the-last-steward.md): A replay's `regions.geojson` named a steward before its time, and had no closures
- [G1030](G1030-a-watch-keeps-a-departed-entity.md): A watch shows a truck as free in a current region that it left long ago
- [G1031](G1031-empty-cells.md): Some empty cells are refused, and one becomes data
- [G1032](G1032-no-ticks-are-taken-for-now.md): JSON's `"tick": []` is taken for now
- [G1040](G1040-a-waiting-row-from-an-outage-undid-a-later-one.md): A row that still waited at the resume undid a later one
- [G1042](G1042-waiting-tables-ran-the-gateway-out-of-memory.md): Tables that waited their turn ran the gateway out of memory
- [G1100](G1100-reported-ahead-at-the-edge.md): An entity that was reported ahead as it entered the world ran ahead of its line
- [G1101](G1101-a-late-report-slides-along-the-edge.md): A late report slides its entity along the world's edge
- [G1102](G1102-a-keyed-call-hangs-at-a-closed-border.md): A keyed spawn or an older report hung while its entity waited at a closed border
- [G1103](G1103-a-far-command-misses-a-shuttling-rider.md): From a distant gateway, a command misses the rider of a vehicle that keeps crossing an open border
- [G1120](G1120-a-channel-each-ran-the-gateway-out-of-memory.md): Tables on a channel each ran the gateway out of memory
- [G1121](G1121-a-later-row-lost-through-a-slow-gateway.md): A later row loses to an earlier one, through a distant gateway with a slow clock
- [G1122](G1122-a-send-that-timed-out-undid-the-next.md): A `Send` that had timed out undid its caller's next command
- [G1123](G1123-a-batch-that-timed-out-undoes-the-next.md): A batch or table that has timed out undoes its caller's next command
- [G1130](G1130-a-watch-drops-those-in-a-region-that-it-lacks.md): A watch calls entities gone that have crossed into a region of which it has no state
- [G1230](G1230-a-given-up-report-superseded-the-next.md): A report that was given up superseded the next one
- [G1231](G1231-a-new-connection-forgot-what-was-given-up.md): A new Python connection forgot the calls that were given up
- [G1232](G1232-one-callers-last-tick-held-up-the-rest.md): One caller's last tick held up the other callers' rows
- [G1233](G1233-a-given-up-retirement-undid-a-boarding.md): A retirement that was given up undid a later boarding
- [G1234](G1234-a-restarted-gateway-forgets-given-up-calls.md): A write that was given up can undo one that goes through a restarted gateway
- [G1320](G1320-rings-that-cross-themselves-gave-wrong-counts.md): Rings that cross or touch themselves gave wrong counts
- [G1321](G1321-a-long-file-held-up-other-commands.md): A long file held up its gateway's other commands
- [G1322](G1322-a-crs-in-a-geometry-was-ignored.md): A coordinate system in a shape's geometry was ignored
- [G1323](G1323-one-agency-took-away-the-maps-counts.md): One agency's shapes took away all of the map's counts
- [G1540](G1540-a-faster-speed-ended-a-call.md): A faster speed ended the calls that were under way
- [G1541](G1541-lost-reports-held-up-commands.md): Reports for many lost entities held up their gateway's commands
- [G1800](G1800-a-killed-caller-undid-the-next.md): The last write of a killed program undid one of the next
- [G1802](G1802-a-damaged-record-made-callers-wait-for-ever.md): A damaged or stale record of a dead caller made every writer wait for ever
- [G1811](G1811-a-change-renewed-an-expired-token.md): Changing a person's terms renewed their token for 30 days
- [G1812](G1812-orders-went-to-a-deleted-log.md): Orders were logged in a file that had been deleted
- [G1832](G1832-no-index-after-a-change-in-a-pause.md): After a change of members in a pause, a region's index was not believed
- [G1850](G1850-a-wide-watch-kept-one-that-was-retired.md): A wide watch kept an entity that had been retired
- [G1851](G1851-a-paused-density-counted-crossers-twice.md): A density in a pause counted some entities twice
- [G1852](G1852-a-large-map-downloaded-its-world.md): The map of a large world downloaded every entity
- [G1853](G1853-a-density-moved-entities-over-a-line.md): A density counted an entity in the next cell
- [G1854](G1854-a-running-density-mixes-ticks.md): A density of a running world could mix ticks
- [G2020](G2020-counted-twice-through-a-corner.md): A density counted twice one who had crossed through a region that it lacked
- [G2021](G2021-squares-beside-a-loading-region.md): Certified squares can count twice one who has crossed through a region that is loading
- [G2080](G2080-map-pages-starved-the-mirror.md): Many map pages starved the mirror, and nearly every view was stale
- [G2143](G2143-a-wait-for-an-entity-that-laps-elsewhere.md): A command waited for 100 ticks where its entity no longer came
- [G3005](G3005-a-reader-took-a-block-without-ticks.md): One liar made an honest gateway refuse true reads
- [G3006](G3006-a-liar-made-a-gateway-blame-itself.md): One liar made a gateway say for good that it was behind
- [G3007](G3007-a-starved-gateway-blamed-sound-servers.md): A starved gateway called sound servers unreachable
- [G3154](G3154-an-edited-copy-overwrote-its-zone.md): An edited copy of a zone overwrote the zone
- [G3156](G3156-a-viewer-got-anothers-role.md): A viewer got another person's role, and one unit's name gave two units
- [G3200](G3200-wide-snapshot-shows-a-former-owner.md): A wide snapshot shows a truck under a former owner
- [G3201](G3201-wide-watch-keeps-retired-entities.md): A wide watch keeps retired entities while another region is stale
- [G3202](G3202-count-with-allow-stale-too-high.md): A count with `allow_stale` is too high, though `stale` is empty
- [G3203](G3203-feeds-keep-one-retired-next-door.md): GeoJSON and watches list trucks that were retired next door
- [G3204](G3204-old-outlines-pass-for-fresh.md): TAK gets an old perimeter and an erased zone as fresh
- [G3205](G3205-cut-off-density-is-live.md): A gateway that is cut off in a pause calls its density `live`
- [G3206](G3206-halted-region-freezes-density.md): A halted region freezes the whole density
- [G3207](G3207-resumed-by-tick-stays-wrong.md): A watch that is resumed by tick stays wrong
- [G3208](G3208-refusals-copied-for-each-tick.md): A crowd at a closed border has its refusals copied for each tick
- [G3209](G3209-wide-watch-fills-the-link.md): One wide watch fills a gateway's link for good
- [G3210](G3210-wide-watch-never-gets-a-busy-region.md): A wide watch never gets a region with over 1 MiB of lists
- [G3211](G3211-wide-snapshot-needs-every-neighbour.md): A wide snapshot fails for a region that it does not read
- [G3212](G3212-watch-goes-silent.md): A watch goes silent for good when its gateway's key is retired
- [G3213](G3213-known-keeps-other-geometry.md): A poller of shapes keeps another version's geometry
- [G3214](G3214-truck-at-a-stale-border-is-fresh.md): In a split, feeds call a truck fresh under an owner that it left long ago
- [G3250](G3250-pages-beside-a-crowd.md): A waiting crowd filled a gateway's memory
- [G3251](G3251-unknown-commands-filled-a-gateway.md): Commands for a halted region filled a gateway
- [G3252](G3252-a-crowd-grew-watches-past-their-limit.md): A crowd took watches past their limit
- [G3253](G3253-a-million-keys-aborted-a-gateway.md): A million keys aborted a gateway
- [G3254](G3254-counts-panicked-after-a-shortage.md): Every count panicked after memory had been short
- [G3260](G3260-a-new-thread-aborted-a-gateway.md): Under `ulimit -v`, a new thread could abort a gateway
- [G3261](G3261-idle-threads-took-the-allocators-room.md): With no address space to spare, blocks on their way aborted a gateway
- [G3303](G3303-send-lost-its-turn-in-an-outage.md): After an outage, a dead program's command undid the next `baton send`
- [G3304](G3304-a-prolongation-reached-later-calls.md): A prolongation overrode the last tick of every later call with its id
- [G3305](G3305-a-workers-given-up-call-undid-the-next.md): A call that one worker had given up undid the program's next write
- [G3306](G3306-a-waiting-copy-outlasted-a-later-counter.md): A given-up command overtook a later one through the same gateway
- [G3307](G3307-a-row-was-dated-before-its-first-tick.md): A report was dated before its first tick, and lost to the one that it was waiting out
- [G3308](G3308-a-first-tick-blocked-a-region.md): One call with a distant first tick blocked all of a gateway's writes to a region
- [G3312](G3312-an-entity-that-passed-a-halted-region.md): A gateway cannot command an entity that has passed through a region which has since halted
- [G3322](G3322-a-rush-of-watches-ends-old-ones.md): Short of memory, a rush of new watches ends the running ones
- [G3350](G3350-a-far-traveller-could-not-be-found.md): An entity that had crossed over eight regions could not be found or reported
- [G3351](G3351-a-removal-from-an-outage-hid-a-retirement.md): After an outage, a retirement that was given up swallowed a later report
- [G3406](G3406-a-drawing-that-waited-its-turn-failed.md): A drawing that only waited its turn was `unknown` or `unavailable`
- [G3407](G3407-no-ticket-after-a-change-of-key.md): Commands that a change of key cut short had no ticket
- [G3762](G3762-timed-frames-hid-a-halt.md): One liar's timed frames made a gateway hide a halt
- [G3800](G3800-new-watches-ended-old-ones.md): New watches ended old ones
- [G3801](G3801-a-lone-watch-that-fits-was-refused.md): A lone watch that fits was refused
- [G3802](G3802-an-empty-list-of-shapes-was-refused.md): An empty list of shapes was refused beside watches
- [G3803](G3803-unread-geojson-aborted-a-gateway.md): Unread GeoJSON answers aborted a gateway
- [G3820](G3820-a-dead-neighbour-holds-a-first-read.md): A dead neighbour holds the first read of a sound region for 10 s
- [G3821](G3821-a-marker-at-an-unloaded-region-is-fresh.md): A marker that enters a region which never loaded is dated now
- [G4050](G4050-an-old-report-revived-a-removed-key.md): An old report gave a removed key a new entity
- [G4300](G4300-a-restarted-caller-was-undone-by-its-dead-self.md): A caller that was restarted with its old id was undone by its dead self
- [G4301](G4301-a-row-that-waited-for-its-caller-lost-its-place.md): A row that waited to hear from its caller was passed by its program's next
- [G4302](G4302-pings-waited-behind-a-large-table.md): A large table on a narrow link ended as unknown, since its pings waited behind it
- [G4303](G4303-a-feed-starved-a-commander-at-speed.md): At ten times real time, a feed starved a commander that was 0.8 s away
- [G4304](G4304-rows-waited-for-ever-for-a-key-that-a-dead-gateway-had-bound.md): Rows waited for ever for a key that a dead gateway had bound
- [K2](K2-a-retired-group-misled-a-new-client.md): A group that had wholly left misled a new client
- [K3](K3-new-disks-drop-older-history.md): Replacing disks lost ticks that a late recorder needed
- [K4](K4-a-recorder-outlasts-the-history.md): A recorder that is down for longer than the servers' history loses ticks
- [K5](K5-rot-waits-for-a-reader.md): Rot was noticed only by a reader
- [K6](K6-a-trusted-disk-proposes-twice.md): A trusted disk could propose twice, and so halt its group
- [K7](K7-an-upgrade-undoes-a-late-disks-change.md): An upgrade undoes a change that only late disks hold
- [K8](K8-ditto-marks-swallowed-a-faulty-row.md): Two ditto marks swallowed a faulty row
- [K9](K9-a-cue-was-dated-by-a-wrong-clock.md): A branch dated a cue by a wrong clock
- [K10](K10-a-schedule-that-is-left-out.md): A recording that lacks the newest schedule gives wrong wall times
- [K11](K11-the-audit-spoke-of-a-tick-that-it-lacked.md): The audit spoke of a tick that it had not seen
- [K14](K14-a-replay-followed-one-side-of-a-fork.md): A replay followed one side of a fork in silence
- [K19](K19-two-untried-cases-of-changed-rosters.md): Two cases of changed rosters had never been tried
- [K24](K24-one-agency-jams-a-founding.md): One agency can jam an upgrade's founding
- [K25](K25-a-liar-takes-a-clients-core.md): One lying replica can take a whole core of a client
- [K29](K29-a-liar-doles-out-commits.md): A liar that doles out commits has an outage played
- [K30](K30-a-liar-and-one-fast-clock-level.md): A liar and one fast clock can make the clock leap
- [K31](K31-a-spares-key-cannot-be-retired.md): A spare's leaked key could not be retired
- [K32](K32-a-true-conviction-lapses.md): A true conviction was forgotten when an accuser left
- [K33](K33-allowances-do-not-follow-the-seats.md): Allowances do not follow the seats
- [K35](K35-old-modes-and-advisories.md): Old recordings stay readable, and two sets of dependencies are unchecked
- [K41](K41-two-proposals-and-a-reboot.md): A leader that proposed twice while a mate rebooted halted its group for good
- [K46](K46-two-slow-runs-that-were-not-traced.md): Two slow runs that were not traced (K46 and K50)
- [K47](K47-a-gateway-ignored-its-memory.md): A gateway heeded no limit on memory but `ulimit -v`
- [K48](K48-no-seat-changes-in-a-pause.md): In a pause, no seat changes, no lost disk rejoins and no doubt ends
- [K53](K53-a-fast-council-refuses-changes.md): A council whose clocks are fast refuses every change
- [K64](K64-an-heir-named-in-a-later-round.md): A liar might get the lead back from an heir that a later round had named
- [K67](K67-a-longer-route-holds-bulk-up.md): A route that grows a little holds bulk up for seconds
- [K70](K70-a-loaded-export-lost-data-in-silence.md): An export that was loaded lost data in silence, or doubled its entities
- [K84](K84-a-planted-loss-of-locks-escaped.md): No test caught a compaction that loses the siblings' locks
- [K86](K86-the-witness-passed-a-halt.md): The witness vouched for disks, and so passed a halt
- [K89](K89-the-simulator-lacks-the-defaults.md): The simulator never ran with the default counter or history budget
- [K100](K100-trusted-disks-lose-blocks.md): After `trust-disk`, acknowledged blocks were lost while every server said `ok`
- [L1](L1-two-liars-of-ten.md): Two liars of ten pass the lead to and fro
- [L2](L2-one-mate-waiting.md): A lying leader kept one mate waiting, and with it the region
- [L3](L3-excuses-add-up.md): Two agencies kept a region four seconds behind for ever
- [L4](L4-no-echo.md): A leader that echoed no probe held every command back for 0.8 s
- [L5](L5-patience-kept.md): A leader that stayed slightly in debt could be 200 ms late for ever
- [L6](L6-one-liar-deposes.md): One liar alone deposed an honest leader
- [L7](L7-room-one-commit-ahead.md): A leader dropped a forwarded list, and was deposed as a censor
- [L8](L8-slow-replica-blames.md): A replica that was slow itself found the leader's next block late
- [L10](L10-one-failed-lap.md): A proven liar led for ten seconds after one failed lap
- [L11](L11-fork-drill-missed.md): The drill of a fork failed now and then
- [L12](L12-slow-liar-on-time.md): The lab's slow liar was not late
- [L13](L13-rival-schedule.md): Rival schedules of different speeds deposed honest leaders
- [L14](L14-loan-deposed-honest.md): One agency could use up an honest leader's loan
- [L15](L15-under-the-loan.md): A leader that held up every block a little was never charged
- [L16](L16-slow-liar-on-a-busy-machine.md): The outside check blamed a slow liar's mates on a busy machine
- [L20](L20-many-short-lists.md): Many short lists deposed an honest leader
- [L21](L21-quorum-left-to-a-slow-mate.md): Liars can leave the quorum to a distant mate, and the leader is blamed
- [L30](L30-batches-forwarded-again-and-again.md): Mates filled a leader's link with the same batches again and again
- [L31](L31-forwards-to-a-mate-that-is-behind.md): A replica that was behind was kept so by what its mates forwarded
- [L32](L32-a-long-wait-in-a-group-of-ten.md): A lying leader held a group of ten up for 2.3 s
- [L33](L33-an-outage-before-the-first-tick.md): The simulator knew of no outage before the first tick
- [L34](L34-a-refusal-that-no-replica-heard.md): A replica waited for chunks that its mates had refused
- [L35](L35-a-refusal-outran-a-distant-vote.md): One liar's vote for no block outran a distant mate's vote
- [L36](L36-a-last-batch-forwarded-in-vain.md): A stream's last batch stayed out if its forwarded copies were lost
- [L37](L37-a-refusal-that-renewed-itself.md): One replica's refusal renewed itself, and a liar slowed every height for good
- [L38](L38-waited-for-twice.md): A liar that seemed distant was waited for twice at one height
- [L39](L39-a-slow-leader-kept-in-its-seat.md): A liar that seems distant keeps a slow leader in its seat, and its region behind
- [L40](L40-mates-kept-waiting-in-turns.md): A leader that keeps its mates waiting in turns is not charged for it
- [L41](L41-refusals-in-turns.md): A leader had its mates refuse in turns, and each was overruled
- [L42](L42-a-censor-that-fell-for-lateness.md): The drill of a censor passed without the check for censorship
- [L50](L50-a-refusal-renewed-by-long-lists.md): A liar renewed an honest replica's refusal for good, with long lists
- [L51](L51-a-silent-leader-among-mates-that-pause.md): A silent leader was never replaced while its mates paused again and again
- [L52](L52-a-small-lateness-counted-twice.md): A small, steady lateness counts twice, and an honest leader is deposed on a fast clock
- [L60](L60-blamed-for-what-a-mate-dropped.md): A mate that had dropped the leader's messages blamed the leader for the delay
- [L400](L400-a-fetch-across-a-merge-stopped-the-server.md): A server that fetched blocks across a merge stopped
- [L401](L401-batches-without-proof-after-a-split.md): After a split a leader proposed batches that it could not prove
- [L403](L403-a-region-short-of-a-pause.md): A region whose part ended early never got to a pause
- [L405](L405-a-newcomer-was-not-shown-the-split.md): A newcomer was not shown the block that seated it
- [L406](L406-a-leaver-with-some-siblings-never-asked.md): A leaver that kept only some siblings never found out that it had left
- [L407](L407-a-closing-that-only-a-liar-could-prove.md): A chain halted for good at a closing whose certificate only a liar held
- [L408](L408-a-merge-behind-a-dead-newcomer.md): An upgraded world's regions stood still while one of their crew waited for a newcomer
- [L530](L530-a-liar-took-the-lead-back-from-its-heir.md): A liar could take the lead straight back from its heir
- [L560](L560-a-proven-liar-was-named-heir.md): A proven liar was named as heir
- [L561](L561-two-liars-take-turns-to-lead.md): Two liars that follow each other in the succession can keep the lead
- [L900](L900-a-late-border-stays-nearly-shut.md): A border between late regions stays nearly shut, though its link is idle
- [L1462](L1462-two-liars-name-each-other-ahead.md): Two liars of seven censored for good by naming each other
- [L1630](L1630-credit-fills-a-small-link.md): A border's credit fills a small link
- [L1810](L1810-the-demos-held-crowd-met-a-quota.md): The demo's crowd met a quota when a cut had held it
- [L1910](L1910-a-feeder-read-the-whole-world.md): A client with many new keys read the whole world, and never got them registered
- [L1930](L1930-a-notice-without-its-seal.md): A seat that said it was late could get a notice without its seal
- [L1931](L1931-a-pause-made-a-chain-late.md): Blocks without ticks made a paused chain late
- [L1940](L1940-a-crowd-of-clients-never-got-its-links.md): Many clients that dialled one server at once never got their links
- [L1941](L1941-a-reader-stayed-with-a-replica-that-was-behind.md): A reader stayed with a replica that was far behind its group
- [L1942](L1942-a-late-client-sent-lists-that-had-expired.md): A client that read five seconds late sent only lists that had expired
- [L2060](L2060-a-late-judge-filled-its-memory.md): A late judge filled its memory, and one that lost a driver accused the servers
- [L2142](L2142-a-liars-rejoins-in-a-pause-move-the-lead.md): A liar's requests to rejoin in a pause can move the lead
- [L3050](L3050-a-neighbours-empty-batches-halted-a-group.md): One liar next door could halt a sound group, or have an honest server retired
- [L3053](L3053-a-neighbours-early-bytes-filled-memory.md): One liar next door could make a server hold gigabytes for good
- [L3054](L3054-one-answer-filled-a-clients-memory.md): One lying server could fill the memory of other agencies' gateways and recorders
- [L3055](L3055-a-short-petition-beside-a-long-one.md): One agency's petitions could all but halt a sound group
- [L3056](L3056-bills-in-early-outlines-filled-a-mates-memory.md): One lying server could make a mate hold over a gigabyte
- [L3620](L3620-convictions-slow-the-world.md): Convicting an agency slowed the whole world
- [L3621](L3621-each-renewal-delays-the-world.md): Each renewal of the lease delayed the whole world
- [L3763](L3763-a-new-client-held-more-than-it-counted.md): A new client held 88 times the bytes that it counted
- [L4051](L4051-a-split-round-awaited-a-dead-seat.md): A split round waited for a dead leader's vote
- [M1](M1-resume-after-replacements.md): Once servers had been replaced, an interrupted world could never be resumed
- [M2](M2-forged-snapshot.md): Retired keys and a liar forged a snapshot of the present
- [M3](M3-closed-roster-reopened.md): A restart reopened a closed roster, and an entity was duplicated
- [M4](M4-withheld-schedules.md): One agency could keep a signed schedule, and later stop the world or a server with it
- [M5](M5-leaver-and-clock.md): A leaver that still voted was never told of the clock
- [M6](M6-liar-picks-now.md): One liar made a client take an old tick for "now"
- [M7](M7-forged-past.md): A changed roster's past could be forged for a reader
- [M8](M8-resume-lost.md): A resume that was confirmed was lost in a power cut
- [M9](M9-highest-number.md): An agency without seats could help one other to freeze the clock for good
- [M10](M10-rolling-restart.md): Restarts one at a time interrupted a world that was behind the clock
- [M11](M11-newcomer-seated-early.md): A newcomer was seated before it could start, and the group stopped
- [M12](M12-given-up-command.md): A command that was given up in a long outage undid a later one
- [M13](M13-preview.md): `baton clock sign --show` hid what a schedule does
- [M14](M14-new-signer.md): A client shunned every honest server once a newly seated agency had signed a schedule
- [M15](M15-unsigned-schedules.md): Unsigned schedules took far more than their sender's share of a server
- [M16](M16-planned-night.md): A change of speed called off a planned night
- [M17](M17-export-wall-times.md): An export gave wrong wall times after a newly seated agency had signed a schedule
- [M20](M20-change-interrupts.md): A change of the clock interrupted a world that was behind
- [M21](M21-liar-behind-schedules.md): A lying leader kept the lead for as long as the clock kept changing
- [M22](M22-far-tick.md): A tick that colluders have certified early hides an outage
- [M23](M23-refusal-not-final.md): A change of the clock that was said to have failed could still take effect
- [M24](M24-born-ahead.md): A command for a new entity was told that no such entity existed
- [M25](M25-resume-during-amendment.md): While seats changed hands, a resume could still go behind an acknowledged write
- [M26](M26-receipts-kept.md): Receipts that were signed in a split could be completed long afterwards
- [M27](M27-lone-holder.md): A schedule stayed with its one holder if a receipt's signer was retired
- [M28](M28-short-cut-while-behind.md): A power cut of seconds interrupted a world that was behind the clock
- [M30](M30-swapped-closings.md): Whoever passed an amendment on could swap its closings
- [M31](M31-branch-revives-retired-keys.md): A branch made retired servers members again
- [M32](M32-submit-trusts-reports.md): A liar could keep a dead server from being replaced
- [M33](M33-signing-for-a-strangers-key.md): An agency signed for a server in its name whose key another had
- [M34](M34-slow-resume.md): A long recording could not be resumed in time
- [M35](M35-forged-head-remembered.md): A replica that was shown a forged head never voted again
- [M37](M37-leaver-not-told.md): A leaver that led was not told that its newcomer was ready
- [M40](M40-branch-from-forged-recording.md): A branch believed a recording that retired keys had forged
- [M41](M41-decoy-in-a-recording.md): A decoy in a recording vouched for a forged past
- [M42](M42-forged-checkpoint-kept.md): A replica that had been set right went on offering a forged checkpoint
- [M50](M50-learner-confirms-a-standstill.md): While seats changed hands, a running world could be called interrupted
- [M60](M60-a-group-that-stood-still.md): Kept receipts can still be used while some group stands still
- [M70](M70-a-lone-witness.md): A server that alone saw the world move kept it from being resumed
- [M71](M71-a-pledge-that-nobody-can-follow.md): After an amendment, a pledge that no mate could follow halted a region
- [M72](M72-schedules-between-inspections.md): The simulator's judge missed schedules that came between two inspections
- [M73](M73-both-holders-lost.md): A schedule was lost with its only two holders
- [M80](M80-a-dead-pause-excuses.md): A pause that no server held any more excused every later refusal
- [M81](M81-restored-before-a-hurry.md): The simulator took a clock that was about to hurry for restored
- [M82](M82-slow-world-interrupted.md): A liar and a deaf server could interrupt a running world that was far behind
- [M83](M83-blame-for-a-skipped-list.md): A replica that had skipped blocks blamed the leader for a list that they held
- [M90](M90-built-on-and-failed.md): A change of the clock was said to have failed, though a later one was built on it
- [M91](M91-a-rival-moves-the-horizon.md): Taking a lower rival freed servers from their pledges
- [M92](M92-lost-on-one-side.md): A change of the clock that had lost on one side of a split was said to have failed
- [M93](M93-a-pledge-for-step-0.md): A liar's pledge for step 0 halted a region
- [M94](M94-a-pledge-that-an-amendment-frees.md): A pledge that an amendment had freed still counted
- [M95](M95-a-retired-server-is-seated-again.md): A server that has lost its last seat may not hear that it has one again
- [M110](M110-a-seat-for-a-retired-key.md): Agencies signed an amendment that gave a retired key a seat
- [M111](M111-submit-waits-for-a-silent-server.md): A submission waited out its timeout twice for a silent server
- [M116](M116-one-agencys-offers-fill-the-line.md): An agency with many servers kept a server with no seat from hearing of one
- [M117](M117-history-lost-between-rejoining-and-health.md): Disks that are replaced as soon as each has rejoined lose the recent ticks
- [M118](M118-a-liar-gives-blocks-slowly.md): A liar that gave blocks slowly was the only mate that was asked
- [M119](M119-a-liar-gives-its-offer-slowly.md): A liar's slow checkpoint held up the offers of honest mates
- [M121](M121-a-liar-serves-an-honest-offer.md): A liar that served an honest mate's deleted offer held up the next
- [M122](M122-all-offers-at-once.md): A new disk fetched every region's offered checkpoint at once, and finished none
- [M123](M123-honest-mates-got-one-try.md): One lost answer from each honest mate left a slow liar as the only one that was asked
- [M127](M127-a-checkpoint-too-large-for-the-link.md): A checkpoint that is deleted before the link can carry it is never fetched
- [M128](M128-two-regions-wait-for-each-other.md): Two regions that a liar served slowly waited for each other
- [M135](M135-a-catch-up-for-later.md): A catch-up took no notice of its time
- [M136](M136-a-group-with-no-neighbour-up.md): A group that returns while all its neighbours are down stands still in a world that runs
- [M137](M137-two-outages-count-as-one.md): Two short outages with one block between them count as one
- [M145](M145-up-leaves-out-a-leaver.md): `baton up` did not start a leaver that still had its vote
- [M146](M146-status-reads-the-wrong-roster.md): `baton status` read a group by a roster that did not sit yet
- [M147](M147-no-resume-with-a-leaver.md): A resume was refused though a quorum of the sitting roster had stopped
- [M148](M148-a-second-replacement-too-large.md): A server with very many regions cannot be replaced if its group has changed before
- [M160](M160-a-recorder-that-was-down.md): A recorder that was down for some minutes lost history for good, and nothing warned
- [M161](M161-cues-lost-or-reordered.md): A branch lost cues, and `cp -r` reordered them
- [M162](M162-another-worlds-recording.md): The audit passed another world's recording, failed a true one, and claimed too much
- [M163](M163-a-branch-seats-a-retired-key.md): A branch gave a retired key its seats back
- [M164](M164-files-that-anyone-could-read.md): Other users of a machine could read recordings, exports, branches and journals
- [M165](M165-unchecked-commands-called-lost.md): Commands that could not be checked were counted as lost
- [M166](M166-a-steward-with-no-seats.md): An agency with no seats stayed a steward, and could close a town for good
- [M167](M167-a-name-with-an-ipv6-address.md): A server whose name had an IPv6 address was unreachable, and a late address stopped it for good
- [M168](M168-tools-that-misinform.md): Four tools said what was not so
- [M169](M169-a-false-offer-holds-up-surveys.md): One liar made `baton amend submit` take 20 s
- [M220](M220-a-vote-taken-for-a-pause.md): A seat of the council took each of its own votes for a pause of its server
- [M221](M221-a-wait-called-off-for-ever.md): A command never caught an entity that patrolled over a border
- [M240](M240-a-dead-group-cut-off-the-lease.md): A dead group kept the lease and every pause from the groups beyond it
- [M241](M241-a-backdated-entry-made-a-leap.md): One lying seat could make the clock leap by backdating its entry
- [M242](M242-a-slow-group-stops-within-its-lease.md): A group that is far behind the clock stops within its lease if the council is silent
- [M260](M260-advice-that-needs-the-council.md): With the council down, `baton clock` advised commands that need it
- [M261](M261-a-council-that-sat-through-an-outage.md): An outage of every region was played if the council had sat through it
- [M262](M262-honest-servers-logged-as-liars.md): After a power cut, each server's log said that its mates had equivocated
- [M280](M280-a-director-that-raced-itself.md): The simulator's director sent a rival to its own motion
- [M281](M281-an-excuse-from-servers-with-no-seat.md): Servers with no seat switched off one of the simulator's checks
- [M282](M282-paused-before-the-regions-had-heard.md): A client said `paused` before any honest server had heard of the pause
- [M500](M500-a-claim-outlived-its-allowance.md): A claim outlived its allowance, and the audit accused an honest region
- [M501](M501-a-new-key-waits-for-a-newcomer.md): A new key waits behind a newcomer that never comes
- [M530](M530-an-old-key-in-the-same-poll.md): A retired key could keep a link, and read on
- [M531](M531-a-borrowers-repeats.md): A borrower's repeated command could apply twice, or be told that it had no right
- [M532](M532-a-report-superseded-by-itself.md): A report that had applied was counted as superseded
- [M533](M533-only-the-steward-could-propose-itself.md): `amend propose steward` worked only in the new steward's folder
- [M534](M534-no-heartbeat-in-a-halt.md): The DIS bridge sent no heartbeats for a halted region
- [M535](M535-a-phone-from-the-future.md): A phone whose clock was ahead left an entity for as much longer
- [M536](M536-keys-lost-after-a-rekey.md): After `rekey --card`, no branch of that agency's passed `baton check`
- [M700](M700-relocate-loses-history.md): `relocate` destroys a busy region's recent history
- [M701](M701-relocate-drops-a-recorders-ticks.md): `relocate` throws away the ticks that a late recorder needs
- [M702](M702-a-slow-newcomer-halts-the-council.md): A slow newcomer halts the council, and then the world
- [M703](M703-status-passes-a-stopped-region.md): `baton status` exits with 0 while a region stands still
- [M704](M704-a-countersigned-pause-names-the-wrong-groups.md): A countersigned pause names no group and then moves, or names them all
- [M705](M705-a-carried-change-is-called-refused.md): A change of the clock that was carried is called refused
- [M706](M706-a-refused-approval-is-enacted.md): The last `approve` says "refused", and its signature is then used
- [M707](M707-a-pause-drops-a-planned-speed.md): A pause drops a planned change of speed, and nothing says so
- [M708](M708-a-stopped-relocation-is-forgotten.md): A stopped `relocate` is forgotten when one server restarts
- [M709](M709-a-moved-server-that-is-down-is-called-whole.md): "Every group is whole" while a server with a new address is down
- [M710](M710-an-outage-undoes-a-speed.md): An outage undoes a change of speed
- [M711](M711-a-planned-resume-undoes-a-speed.md): A planned resume undoes a later change of speed
- [M712](M712-a-split-council-passes-status.md): The council has no quorum, and `baton status` exits with 0
- [M713](M713-a-late-change-of-speed-leaps.md): A change of speed that the council finishes late takes effect in the past
- [M714](M714-a-liar-backdates-a-change.md): One lying seat backdates a late change of speed
- [M715](M715-a-liar-moves-a-final-pause.md): A liar can move a pause that was called final
- [M716](M716-a-paused-world-is-called-stalled.md): A paused, sound world is called stalled
- [M718](M718-overtaken-steps-called-unknown.md): The overtaken rest of a change was called unknown
- [M800](M800-a-late-entry-can-still-get-out.md): Putting off a late change could move one that was confirmed
- [M801](M801-status-passes-a-group-that-missed-a-pause.md): `baton status` passed a group that played through a pause
- [M802](M802-a-missed-pause-lengthened-a-commands-life.md): A missed pause lengthened a command's life
- [M803](M803-a-leap-moves-a-planned-speed.md): A leap moves a planned change of speed
- [M830](M830-a-rebooted-pause-refuses-a-replacement.md): After a reboot in a pause, no seat could be changed
- [M831](M831-status-passes-a-proven-liar.md): `baton status` exited with 0 while a proven liar had a seat
- [M832](M832-evidence-that-readers-refuse.md): After a change of seats, readers refuse a true proof of a false block or a fork
- [M833](M833-documents-on-history-and-addresses.md): The documents disagreed on how much history is kept, and on how an address changes
- [M900](M900-a-branch-loses-the-foundings-lease.md): A branch of an upgraded world lost its lease
- [M901](M901-an-old-draft-gets-an-unclear-refusal.md): A draft for the clock of format 8 got an unclear refusal
- [M902](M902-only-the-first-plan-is-shown.md): `baton clock` showed nothing after the first planned pause
- [M1000](M1000-trusted-disks-complete-an-old-round.md): Too many trusted disks completed an old round, and a certified block was lost
- [M1001](M1001-an-address-that-cannot-be-taken-back.md): An amendment took a running server's address, or one that could not be taken back
- [M1002](M1002-a-damaged-copy-of-an-amendment-stays.md): A damaged copy of an amendment beside the counter was never written again
- [M1020](M1020-a-mistyped-replacement-cannot-be-mended.md): With a server dead, a mistyped replacement of a running one blocks every amendment
- [M1100](M1100-a-start-missed-a-rotten-checkpoint.md): A start did not notice a rotten checkpoint
- [M1260](M1260-a-new-roster-plays-past-a-final-pause.md): A group whose members change plays past a pause that was called final
- [M1261](M1261-an-amendment-overtakes-a-proof.md): A lying proposer voids a proof by having an amendment enacted first
- [M1262](M1262-a-small-link-blocks-an-expulsion.md): A small link blocks an expulsion
- [M1830](M1830-a-leaked-key-waited-for-its-successor.md): A leaked key was retired only once its successor ran
- [M1831](M1831-a-replaced-server-could-get-a-seat.md): A server that was being replaced could be given another seat
- [M1834](M1834-a-branch-seated-a-replaced-key.md): A branch could seat a key that another branch was replacing
- [M3051](M3051-one-servers-word-raced-the-clock.md): One liar could move the world's clock ten minutes ahead
- [M3052](M3052-a-wavering-newcomer-stopped-the-council.md): One agency could stop the control plane for five minutes
- [M3110](M3110-a-draft-retired-an-unshown-server.md): A signed reconfiguration retires a server that nobody signed for
- [M3111](M3111-two-admissions-retired-a-server.md): Two admissions retire a founding agency's only server
- [M3112](M3112-a-leaked-key-voted-through-a-pause.md): In a pause, `replace --now` never retires a leaked key
- [M3113](M3113-an-admitted-server-never-joined.md): An admitted agency's server never joins
- [M3114](M3114-a-takeover-voided-a-relocation.md): A takeover voids a relocation, and a claim voids its own agency's expulsion
- [M3115](M3115-approve-hung-behind-an-unstarted-server.md): A server that never starts hangs every later `approve`
- [M3116](M3116-an-altered-copy-blocked-a-relocation.md): One agency's altered copy of a proposal blocks a relocation
- [M3117](M3117-steps-in-a-pause-retired-a-server.md): Three steps in a pause retire a server that was switched off
- [M3118](M3118-a-standby-called-a-running-world-interrupted.md): A standby calls a running world interrupted
- [M3310](M3310-an-upgrade-came-between-a-replacements-halves.md): An upgrade came between the two halves of a replacement
- [M3732](M3732-an-expulsion-undid-a-replacement.md): An expulsion undoes a replacement
- [M3733](M3733-a-claim-voided-its-own-expulsion.md): An agency's claim still voids its own expulsion
- [M3761](M3761-a-leavers-word-did-not-level-its-group.md): A group was not levelled while one of its witnesses was being replaced
- [O1](O1-ok-on-an-empty-disk.md): `/healthz` said `ok` on an empty disk
- [O2](O2-now-misses-writes.md): A read of "now" missed acknowledged writes, and a running world was called interrupted
- [O3](O3-resume-behind-writes.md): `baton clock resume` set the clock back behind acknowledged writes
- [O4](O4-history-lost-from-outside.md): Replacing each disk as soon as the last said `ok` lost the recent ticks
- [O5](O5-overrun-pause.md): "Now" lacked the writes of a group that had missed a pause
- [O6](O6-ended-pause.md): A gateway that was cut off served a pause that had ended as "now"
- [O7](O7-rows-in-outage.md): Rows that fell due in an outage were never played
- [O8](O8-send-unknown.md): `baton send` reported failure for a command that then applied
- [O9](O9-status-0-while-cut-off.md): `baton status` exited with 0 while a server was cut off
- [O10](O10-old-checkpoint.md): A liar's old checkpoint made a snapshot of "now" fail as out of range
- [O11](O11-outdated-pause.md): A client refused a command as paused on answers that told of a resume
- [O12](O12-old-checkpoint-for-a-verdict.md): A liar's old checkpoint of a neighbour made a snapshot fail as out of range
- [O13](O13-half-finished-block.md): After a late pause, reads of "now" timed out until the resume
- [O14](O14-played-tick-yet-to-come.md): A gateway said that a tick which had been acknowledged was yet to come
- [O15](O15-outage-between-inspections.md): The simulator's judge took a true interruption for a false one
- [O16](O16-failed-round-in-a-late-pause.md): A round that fails in a late pause keeps reads of "now" waiting
- [O17](O17-hold-shorter-than-the-lead.md): The most distant groups could commit a tick ten milliseconds early
- [O21](O21-an-arrival-taken-for-a-refusal.md): A client took a late notice of an arrival for a refusal, and waited for the wrong neighbour
- [O31](O31-a-late-client-never-catches-a-circling-entity.md): A client whose copies take a second never catches an entity that circles a corner
- [O50](O50-the-command-line-shows-no-keys.md): The command line shows no key, altitude or heading
- [O51](O51-a-late-pause-names-a-tick-that-has-passed.md): A pause that the council decides late names a tick that the regions have passed
- [O60](O60-a-checkpoint-beyond-the-last-block.md): The audit skipped a checkpoint that lay beyond the last block
- [O70](O70-clocks-set-back-put-the-world-ahead.md): Clocks that are set back put the world ahead for good
- [O71](O71-a-proven-liar-leads-after-a-failed-heir.md): A proven liar leads when an heir fails, though a clean seat could
- [O72](O72-the-witness-missed-an-admission.md): The witness took an admission that it had never proposed for enacted
- [O80](O80-a-search-needs-a-shunned-server.md): A search for an entity stalls while one server is shunned and another is silent
- [O81](O81-a-report-counted-for-anothers-effect.md): A report counts as applied when another from its tick is
- [O82](O82-the-outsider-counts-ended-waits.md): The outsider counts the ends of waits against `commands_max`
- [R1](R1-batches-of-a-closed-roster.md): A group halted for good on batches that only a closed roster had proven
- [R2](R2-trimmed-head.md): After a long cut, a client stopped reading a region
- [R3](R3-leaver-missed-resume.md): A server that was being replaced never heard of a schedule
- [R4](R4-servers-disagree.md): Servers that missed changes of the clock for over a minute disagreed for good
- [R5](R5-restart-is-no-commit.md): A restart counted as a commit, so a long outage was played through
- [R6](R6-unsent-command-waits.md): A command that was dated just before an outage was heard of waited out the whole outage
- [R7](R7-an-old-request-to-rejoin.md): An old request to rejoin costs its seat every round of a height
- [R8](R8-not-started.md): A running world was called "not started"
- [R10](R10-old-departure.md): An old departure kept commands and searches astray
- [R11](R11-quick-only-in-races.md): A replica that was quick only in races kept a stream behind for ever
- [R12](R12-copies-in-overload.md): In an overload, copies filled a client's link
- [R13](R13-slow-backlogs.md): A backlog of commands outlasted the simulator's deadline
- [R16](R16-one-block-proves-nothing.md): After a stall, a stream asked for one block that it could not believe alone
- [R17](R17-stalls-earn-patience.md): Two stalls in a row made a stream wait long, even with nobody asked
- [R20](R20-long-turns-after-a-full-link.md): After a full link, a silent replica got a long turn
- [R40](R40-simulator-cut-off-its-observer.md): The simulator cut off clients that it holds to be connected
- [R41](R41-retired-keys-tell-the-time.md): Retired keys that answered first told a new reader the time
- [R42](R42-held-answers-fill-memory.md): A liar could fill a new client's memory
- [R43](R43-backfill-overstates-what-is-gone.md): A server that was still backfilling called kept history gone
- [R50](R50-a-window-that-never-grew.md): After an outage, a client's window never grew again
- [R51](R51-asking-before-a-list-is-named.md): A liar that asked for lists early kept them out of blocks
- [R52](R52-a-leader-understates-its-blocks.md): A leader that called its long blocks short had each sent five times
- [R60](R60-a-stream-stays-behind.md): On a link with little to spare, a stream stayed seconds behind
- [R61](R61-outlived-history-on-a-long-queue.md): An outlived roster's history hardly moved on a slow link with a long queue
- [R62](R62-short-lists-lose-a-chase.md): With short lists, a stream of commands outran a chase
- [R63](R63-a-paused-reader-blocks-witnesses.md): A paused reader stopped another in an outlived roster's history
- [R64](R64-a-short-timeout-took-a-false-time.md): A new reader with a short timeout took the time from retired keys
- [R70](R70-seeds-that-still-fail.md): A few simulator seeds failed for causes that were not all known
- [R80](R80-passed-to-and-fro.md): A liar and a replica without the history stopped a reader for good
- [R81](R81-a-second-reader-flooded-the-link.md): A reader of old blocks stopped its client's streams on a slow link
- [R82](R82-new-blocks-waited-for-history.md): Answers and snapshots waited for another reader's history
- [R83](R83-pieces-of-retired-keys.md): Retired keys could fill a client's memory with pieces
- [R84](R84-delays-cut-off-the-observer.md): Delays in the simulator cut off clients that it holds to be connected
- [R85](R85-a-pause-that-never-began.md): A command was refused for a pause that never began
- [R86](R86-late-offers.md): A cancelled fetch's late answers gave the next an old checkpoint
- [R87](R87-distant-readers-of-a-fast-world.md): A distant reader of a fast world lost its place, or never caught up
- [R88](R88-a-region-further-ahead-than-it-keeps.md): A region that is further ahead than it keeps blocks leaves a command's outcome unknown
- [R89](R89-settled-before-delays-had-ended.md): The judge took the clock for settled while delayed frames were still on their way
- [R90](R90-passed-between-two-refusals.md): Two replicas that refused passed a distant reader to and fro for good
- [R91](R91-answers-in-step-with-the-repeats.md): A slow link whose answers kept step with the repeats was never known to be slow
- [R92](R92-held-back-lists-keep-a-mate-behind.md): A leader that held back its long lists kept one mate behind for good
- [R93](R93-a-rival-schedule-made-a-censor.md): A block that was built by a faster rival schedule was taken for censorship
- [R94](R94-moved-just-in-time.md): A world that moved again just in time was interrupted
- [R95](R95-a-backlog-outlasted-its-commands.md): The judge demanded commands of a backlog that outlasted them
- [R96](R96-a-leaver-that-only-fetches.md): A leaver with an empty disk never heard that it could go
- [R100](R100-a-reader-that-believes-in-a-pause.md): A reader that took the world for paused stayed with a replica that sent nothing
- [R101](R101-the-judge-guessed-how-far-a-region-was.md): The judge guessed how far a region had got
- [R110](R110-a-chase-that-rested.md): A command that chased an entity rested for up to 15 ticks between tries
- [R120](R120-the-judge-excused-too-many-expiries.md): The judge excused expiries that no backlog had caused
- [R134](R134-a-snapshot-waited-for-a-trailing-stream.md): A snapshot waited for a stream that trailed another
- [R135](R135-a-command-taken-for-lost-beside-a-fork.md): Beside a fork, the audit takes a command that applied for lost
- [R140](R140-an-acceptance-with-an-empty-bucket.md): The audit passed an acceptance that `records_max` forbids
- [R141](R141-colluders-halt-before-they-fork.md): The simulator failed a seed whose colluders had halted their own region
- [R400](R400-busy-servers-lose-their-links.md): A busy server had its links closed as silent
- [R420](R420-port-freed-before-the-disk.md): A stopping server freed its port before its disk, again
- [R421](R421-a-checkpoint-recorded-twice.md): A sound recording could not be exported after a checkpoint that it held twice
- [R422](R422-changed-between-two-releases.md): A watch missed a change between a refusal and the next release
- [R500](R500-slices-for-a-chain-to-come.md): Slices for regions that had yet to merge were dropped
- [R700](R700-recorders-with-one-path.md): Two recorders with the same path hid each other's death
- [R701](R701-fifth-recorder-forgotten.md): With five recorders, the dead one was the one that was forgotten
- [R702](R702-archived-parts-forgotten.md): A recorder whose parts were archived hid its gap
- [R703](R703-new-seats-know-no-recorder.md): `relocate` dropped a late recorder's ticks, and nothing said so
- [R704](R704-half-a-part-passes.md): A finished part that had lost its second half passed the audit
- [R705](R705-branch-silent-about-cut.md): `baton branch` never said that its recording was cut short
- [R706](R706-budget-counts-plain-checkpoints.md): Servers dropped history at an eighth of their budget
- [R708](R708-branch-revives-removed-key.md): In a branch, an old report brought a removed entity back
- [R709](R709-custody-after-a-gap.md): `baton custody` misreported the far side of a gap
- [R710](R710-true-founding-called-forged.md): A late server could not be upgraded, since the true founding was called forged
- [R711](R711-export-denies-admitted-agency.md): `baton export --agency` said that an admitted agency did not exist
- [R712](R712-killed-world-runs-after-upgrade.md): A killed world that was upgraded quickly ran off by itself
- [R715](R715-late-init-disks.md): Servers that were started before `init-disks` could not be mended by it
- [R716](R716-slow-return-replays-history.md): A returning server replayed all history while its group waited
- [R717](R717-readers-follow-one-side-of-a-fork.md): `custody`, `export` and `branch` followed one side of a fork in silence
- [R718](R718-upgrade-hides-old-disk.md): `baton upgrade` hid an old disk from its counter
- [R719](R719-card-restores-retired-key.md): `branch --card` gave a retired key its agency back
- [R720](R720-recorder-ignores-retired-key.md): A recorder whose key was retired stayed alive, and recorded nothing
- [R721](R721-recorder-dead-before-start.md): A recorder that died before the first tick was never warned of
- [R722](R722-rerun-recorder-denies-gap.md): A recorder that was run again denied its gap
- [R723](R723-custody-denies-entity-in-gap.md): `baton custody` denied an entity that had lived in a gap
- [R724](R724-export-blames-lender.md): An export gave a borrower's commands to the lender
- [R725](R725-full-history-slows-restart.md): With a full history, a restart halts a group for 6 to 7 s
- [R726](R726-a-test-bounded-the-rate-of-flushes.md): A test of late recorders failed on a busy machine
- [R727](R727-a-new-disk-knows-no-recorder.md): A server or disk that is newer than a stopped recorder does not warn of it
- [R728](R728-a-shortened-recording-of-format-8.md): A shortened recording of format 8 is called cut short, and not damaged
- [R729](R729-a-branch-of-a-branch-takes-a-retired-key.md): A branch of a branch takes a retired key from an old card
- [R800](R800-an-export-named-the-wrong-commander.md): An export named the lender as commander
- [R801](R801-a-second-try-gives-back-a-changed-key.md): A second branch gave back a key that the first had changed
- [R802](R802-a-gap-at-the-start-was-forgotten.md): A gap before a recording's first block was forgotten
- [R803](R803-a-finished-recorder-may-leave-its-place.md): A finished recorder left its place behind
- [R901](R901-a-quiet-region-had-few-checkpoints.md): A large, quiet region had a checkpoint only every 16 minutes
- [R902](R902-a-moved-recording-was-called-at-risk.md): A recording that had been moved was called at risk
- [R903](R903-custody-named-an-expelled-commander.md): Custody named an expelled agency as commander
- [R904](R904-a-branch-got-an-old-address.md): A branch gave a server the address that it had left
- [R1000](R1000-a-copy-at-the-same-path.md): A copy at the same path hid its original's death
- [R1001](R1001-ending-an-archived-recording.md): Ending a recording whose parts were archived put a gap in it
- [R1002](R1002-a-late-recorder-kept-few-checkpoints.md): A recorder that caught up kept almost no checkpoints
- [R1003](R1003-rot-in-a-copy-of-the-notes.md): The audit passed a part whose copy of the notes had rotted
- [R1004](R1004-a-lapsed-proof-was-not-shown.md): The audit's text left out a proof that had lapsed
- [R1020](R1020-joined-recordings-lose-their-times.md): Recordings of format 9 lost their wall times when read together
- [R1021](R1021-an-archived-recorder-ignores-the-keeper.md): A recorder whose parts were archived left a gap that one server could fill
- [R1200](R1200-a-catch-up-passed-the-hold.md): A catch-up passed the hold
- [R1201](R1201-a-late-world-was-blamed-on-its-recorder.md): A world that was behind the clock was blamed on its recorder
- [R1202](R1202-a-second-recorder-had-no-hold-in-a-late-region.md): A second recorder had no hold in a region that was far behind
- [R1203](R1203-a-recorder-ran-with-no-name-and-did-not-say-so.md): A recorder ran with no name, and did not say so
- [R1204](R1204-until-exited-with-0-though-ticks-were-missing.md): `record --until` exited with 0 though ticks were missing
- [R1205](R1205-ending-a-copy-dropped-the-running-recorder.md): Ending a copy dropped the running recorder
- [R1206](R1206-a-hold-was-approved-unseen.md): A hold was approved unseen
- [R1207](R1207-a-full-list-kept-out-the-votes-to-drop.md): A full list of recorders kept out the votes to drop one
- [R1208](R1208-a-region-that-is-called-halted-fills-its-disks.md): A running region that its recorders call halted fills its servers' disks
- [R1390](R1390-a-cut-off-recorder-lost-its-place-unannounced.md): A recorder that was cut off from one region lost its place there, and status did not say so
- [R1391](R1391-each-receipt-lifts-the-hold-of-other-regions.md): A receipt for one region lifts the hold of the others
- [R1520](R1520-an-operators-command-made-a-whole-disk-old.md): An operator's command after a power cut made a whole disk old
- [R1521](R1521-a-stale-counter-in-memory-vouched.md): A counter that a second store had left behind vouched for an old disk
- [R3100](R3100-a-drop-gave-up-unrecorded-ticks.md): Dropping a dead recorder deletes the ticks that its successor was named to get
- [R3101](R3101-a-late-recorder-signed-for-ticks-it-lacked.md): A recorder with `--from` signs for ticks that it never had
- [R3102](R3102-a-hold-shorter-than-the-lease.md): A hold that is shorter than the lease loses ticks
- [R3103](R3103-a-cut-off-group-deleted-a-recorders-ticks.md): A group that is cut off deletes ticks that a named recorder lacks
- [R3104](R3104-a-gap-and-a-change-refused-an-export.md): A gap and one later reconfiguration stop `export` and `report`
- [R3105](R3105-archived-parts-gave-a-false-gap.md): Archiving parts can make a recorder report a gap that is not there
- [R3314](R3314-a-late-from-skips-unrecorded-ticks.md): A named recorder with `--from` skips unrecorded ticks, if its folder has older ones
- [R3401](R3401-a-recorder-wrote-to-an-archived-part.md): A recorder signed for ticks that it wrote to a part which had been archived
- [R3404](R3404-until-vouched-for-skipped-ticks.md): `record --until` exited with 0 though ticks were in no part
- [R3405](R3405-a-recorder-had-reached-unplayed-ticks.md): `baton recorders` said that a recorder had reached ticks which were never played
- [R3408](R3408-an-export-filled-memory.md): An export of a tiny world took gigabytes
- [R3600](R3600-riders-are-removed-where-they-boarded.md): Riders who are removed with their bus are counted where they boarded
- [R3602](R3602-the-timeline-drops-an-evacuation.md): The timeline drops an order to evacuate
- [R3603](R3603-an-opening-reads-as-a-closure.md): `baton orders` shows an opening as a closure
- [R3604](R3604-two-logs-deny-an-order.md): Two copies of an order log make the report deny an applied order
- [R3605](R3605-a-resume-is-dated-at-tick-0.md): The morning's resume was dated at tick 0
- [R3606](R3606-orders-takes-one-recording.md): `baton orders` takes no second recording
- [R3608](R3608-a-slow-recorder-starves-regions.md): A recorder that is short of CPU starves some regions
- [R3730](R3730-a-first-recorder-held-the-world.md): A world's first recorder with `--from` holds the world
- [R3731](R3731-a-recorder-signed-over-a-hole.md): A named recorder signs over a hole, and servers delete its ticks
- [S1](S1-unreadable-checkpoints.md): A start deleted the checkpoints that it could not read
- [S2](S2-flush-only-in-the-cache.md): A start built on a flush that was only in the cache
- [S3](S3-a-block-that-catches-up.md): A block that caught up was too long for any client
- [S4](S4-history-lost-with-disks.md): Replacing disks or servers in turn lost the kept blocks
- [S5](S5-waiting-for-lost-blocks.md): A client waited for blocks that no server had
- [S6](S6-a-long-block-could-not-be-fetched.md): A block of over 12 MiB could not be fetched, nor any before it
- [S7](S7-never-catching-up.md): At a high speed, a server that was cut off never caught up
- [S8](S8-all-downloads-at-once.md): A new disk downloaded all its checkpoints at once, and finished none
- [S9](S9-recording-after-a-power-cut.md): A power cut made a whole recording unreadable
- [S10](S10-restarts-never-trim.md): A server that restarted often never trimmed its disk
- [S11](S11-checkpoints-pile-up.md): Checkpoints that waited for the disk piled up without limit
- [S12](S12-an-outage-aged-the-log.md): Blocks were trimmed straight after an outage, before a client could read them
- [S13](S13-read-errors-taken-for-absence.md): Other read errors were taken for absence or rot
- [S14](S14-events-after-a-failed-sync.md): Events whose sync had failed were lost in a later power cut
- [S15](S15-rot-never-mended.md): Rot in a checkpoint or a logged block was never mended
- [S16](S16-giving-up-on-a-gap.md): A server gave up on its history too soon, or never
- [S17](S17-ok-without-a-seat.md): A newcomer said `ok` before it had its seat
- [S18](S18-lost-events-of-an-old-seat.md): A start warned of lost events that nobody was owed
- [S19](S19-a-replay-tore-older-events.md): A power cut during a start took events that were durable
- [S20](S20-no-mate-writes-the-newest-checkpoint.md): A new disk cannot catch up while all its mates' disks are too slow for the checkpoints
- [S21](S21-status-0-just-after-a-cut.md): `baton status` exited with 0 just after a cut that left the connections open
- [S22](S22-too-short-a-run-to-trim.md): A server that dies a moment after each start never trims its disk
- [S30](S30-a-liars-offers-take-every-turn.md): A liar's old checkpoints take every turn among the offers
- [S31](S31-a-crash-loop-beside-a-halted-region.md): A server that keeps dying never trims its disk if a region is halted, or it has lost a seat
- [S40](S40-a-flood-from-many-addresses.md): A flood from many addresses kept out members whose addresses were not known
- [S41](S41-a-stranger-used-up-the-open-files.md): A stranger could stop a server by using up its open files
- [S42](S42-ok-with-a-hung-disk.md): A server whose disk had hung said that it was healthy
- [S43](S43-rot-that-no-client-has-met.md): A rotted block was not fetched again unless a client had asked for it
- [S44](S44-a-repaired-server-crashed-on-its-own-stamp.md): A repaired server crashed for ever on a stamp that it had made as a liar
- [S45](S45-a-start-looked-like-a-flood.md): A server took its first few connections for a flood
- [S46](S46-a-syn-that-ends-a-handshake.md): A stranger could pass the filter of knocks, and so have every member left out
- [S47](S47-rot-side-by-side.md): Blocks that had rotted side by side were not fetched again
- [S48](S48-compaction-beside-rot.md): Compaction dropped rotted blocks, and the server said that it lacked none
- [S49](S49-a-row-of-rot-dropped-one-by-one.md): Compaction dropped a row of rotted blocks one by one
- [S60](S60-disks-that-others-could-read.md): Other users of a machine could read a server's disk
- [S61](S61-new-folders-not-synced.md): A power cut could take away a new folder, and the keys in it
- [S500](S500-a-window-that-did-not-grow.md): A border's window did not grow on an empty link
- [S501](S501-lateness-made-more-work.md): Being late made more work
- [S700](S700-a-task-of-an-unknown-agency.md): A task of an unknown agency aborted a server
- [S701](S701-a-planted-wipe-escaped.md): The planted bug "voting straight after a wipe" escaped the simulator
- [S800](S800-one-server-denies-an-interruption.md): One server denies an interruption that begins just before a pause
- [S900](S900-a-lying-newcomer-silences-itself.md): The lab's liar took another's votes for its own, and so stopped voting
- [S1000](S1000-a-removal-of-nothing-left-a-row-in-doubt.md): A removal that found its entity gone left an older report in doubt
- [S1001](S1001-one-replica-alone-has-outlived-history.md): A reader waits for history that one live replica alone has, from before two changes of seats
- [S1002](S1002-overlooking-is-slow-after-a-storm.md): After a storm, a council that needs a locked seat takes up to half a minute to decide
- [S1020](S1020-an-honest-replica-was-taken-for-a-lure.md): An honest replica that answered first was passed over as a liar
- [S1890](S1890-a-liars-sketch-was-free.md): A liar's sketches cost its mates far more than they cost it
- [S1891](S1891-syncs-could-starve-a-sketch.md): Syncs that followed each other could starve a sketch
- [S3400](S3400-a-moved-disk-was-never-synced.md): A power cut after data folders were moved lost the whole world
- [T1](T1-map-names-the-wrong-liar.md): The map names an innocent agency as the liar
- [T2](T2-recorder-in-overload.md): In a long overload, clients stopped reading and every recording ended
- [T3](T3-earlier-load.md): One agency could put back another's earlier load
- [T4](T4-forged-branch.md): The clerk could forge genesis by calling the world a branch
- [T5](T5-not-brought-up-to-an-interruption.md): After an overload, a region is not brought up to the tick of the interruption
- [T6](T6-export-origin.md): An export that was loaded into a new world put every entity in the wrong place
- [T7](T7-lost-disks-after-an-interruption.md): The procedure for lost disks could not be followed in an interrupted world
- [T8](T8-map-of-a-stale-world.md): An open map shows a dead server as up, and a branch as its parent
- [T9](T9-server-in-our-name.md): `baton check` vouched for a server that the clerk had added in our name
- [T10](T10-load-replaces-world.md): `baton load` replaced a running world's file
- [T11](T11-half-written-files.md): A command that was cut short left a file half written
- [T12](T12-failed-init.md): A failed `baton init` deleted files that it had not made
- [T13](T13-key-elsewhere.md): An agency whose key is kept elsewhere did not notice its earlier load
- [T14](T14-branch-vouches.md): `baton check` passed any branch that we had made, whatever went into it
- [T15](T15-enrol-again.md): Enrolling again left new keys with no card
- [T16](T16-unknown-exit-codes.md): An amendment or a row that may have applied was reported as failed
- [T17](T17-export-at-the-edge.md): A GeoJSON export with an entity at the world's edge could not be loaded again
- [T18](T18-the-world-file-before-its-loads.md): `baton init --load` could leave a world file without its loads
- [T19](T19-a-time-zone-was-dropped.md): A time in another zone was taken for UTC
- [T20](T20-a-url-for-an-address.md): A URL was accepted as a server's address
- [T25](T25-wall-time-of-a-row.md): An event list's wall time was described as more than it is
- [T26](T26-status-and-a-silent-spare.md): `baton status` was said to need an answer from a spare
- [T27](T27-a-parents-key-in-a-branch.md): A branch's new server could get a key that its parent had retired
- [T28](T28-replacing-a-spare.md): Replacing a spare did not retire its key
- [T29](T29-a-second-submission.md): A refused second submission seemed to take back the first
- [T30](T30-unknown-though-nothing-was-sent.md): `baton send` called the outcome unknown though it had sent nothing
- [T33](T33-a-watch-from-before-a-branch.md): `baton watch --from` a tick before a branch silently began later
- [T34](T34-an-outdated-draft.md): A draft whose number had been taken was said to be ready to submit
- [T40](T40-a-files-own-metadata.md): A load ignored what its file said of itself
- [T41](T41-columns-that-nearly-match.md): A column whose name nearly matched was dropped
- [T42](T42-bare-numbers-and-apostrophes.md): An event at 0930 played after 46 seconds
- [T43](T43-long-event-lists.md): A long event list took quadratic time
- [T44](T44-files-for-other-tools.md): Other tools misread what Baton wrote
- [T60](T60-what-a-workbook-shows.md): A workbook's time of day, and its merged cells, were misread
- [T61](T61-what-leniency-let-in.md): The lenient reader of tables dropped rows and shifted cells
- [T62](T62-a-list-after-a-change-of-steward.md): A change of steward stopped the old steward's whole event list
- [T700](T700-a-call-sign-commands-another-entity.md): A call sign that is a number commanded another entity
- [T701](T701-a-merged-header-lost-its-column.md): A name that was merged over two rows of a header lost its column
- [T702](T702-a-cue-set-off-another-row.md): A cue set off a row that nobody had cued
- [T703](T703-rows-played-twice-from-csv.md): A workbook's rows were played again once it was saved as CSV
- [T704](T704-formulas-that-were-never-calculated.md): Formulas that were never calculated were read as 0, or as empty
- [T705](T705-geoarrows-coordinate-system.md): A coordinate system in GeoArrow's metadata was ignored
- [T706](T706-a-point-for-thousands.md): `1.200` was read as 1.2 in CSV with commas
- [T707](T707-a-branch-refused-its-parents-list.md): A branch refused a list that had retired or renamed what it named
- [T708](T708-an-admitted-agencys-names.md): An admitted agency could not use names in its list
- [T709](T709-ordinary-files-were-refused.md): Ordinary files were refused
- [T710](T710-a-recording-could-not-settle-an-unknown-row.md): A row that was once unknown could not be settled from a recording
- [T711](T711-a-hung-test-held-the-whole-run.md): A test that hung held the whole run, and a fresh machine lacked nginx
- [T712](T712-a-halted-region-holds-up-a-list.md): One halted region holds up the rows for all the others
- [T713](T713-a-branch-retired-another-entity.md): A branch retired another entity than its parent did
- [T714](T714-a-load-replaced-another-world.md): A load replaced another world's file
- [T715](T715-a-quotation-after-a-space.md): A quoted cell after a space was split
- [T716](T716-a-ticked-cue-played-by-itself.md): A row that was ticked under `On cue` played by itself
- [T717](T717-three-silent-readings.md): A duration in days, a second sheet and a misspelt property passed in silence
- [T800](T800-a-damaged-recording-hid-an-answer.md): A damaged recording made a row unknown, though the servers had its answer
- [T801](T801-a-report-showed-a-skipped-row-as-waiting.md): In a branch with no journal, `--report` called a row waiting that would be skipped
- [T802](T802-a-row-that-was-put-off-played-at-once.md): A row that was put off in an outage played at its old time
- [T803](T803-a-list-was-refused-for-an-old-edition.md): A list, a bridge and a feed were refused for an agency that had been admitted
- [T804](T804-check-failed-after-an-admission.md): `baton check` failed a world of `baton init` after an admission
- [T805](T805-a-restarted-player-played-a-row-early.md): A player that was restarted in an outage played rows before their time
- [T900](T900-an-old-cue-with-no-row.md): An old cue whose row had left the list set off a later one
- [T901](T901-more-ordinary-files.md): More ordinary files were refused
- [T1000](T1000-printed-lists-of-tags.md): Other programs' lists of tags were garbled
- [T1001](T1001-decomposed-accents-shortened-a-name.md): Accents that were saved apart shortened a name
- [T1003](T1003-merges-that-overlap-values.md): pandas' merged cells in .ods overwrote other rows
- [T1004](T1004-three-hours-from-pandas.md): Three hours from pandas were an eighth of a second
- [T1100](T1100-a-second-header-was-skipped.md): A second header with a further column was skipped, and a row played without its cue
- [T1101](T1101-a-pandas-index-was-lost.md): An index of evenly spaced numbers was lost from Parquet
- [T1102](T1102-a-call-sign-lost-its-zeros.md): A call sign that a workbook showed as `007` loaded as `7`
- [T1103](T1103-an-exports-box-dropped-half-a-world.md): An export's box left out what was east of the date line
- [T1104](T1104-a-settled-row-had-a-false-wall-time.md): A row that was settled from a recording had a false wall time
- [T1105](T1105-a-change-of-key-gave-up-rows.md): A change of key ended the rows under way as unknown
- [T1291](T1291-a-name-depended-on-how-it-was-saved.md): A world's id depended on how a name's accents and spaces were saved
- [T2081](T2081-words-on-a-stale-region-passed-for-a-truck.md): The words on a stale region passed for a truck in the map's tests
- [T3157](T3157-a-table-of-people-was-guessed-at.md): A table of people was loaded without the columns and rows that were not understood
- [T3158](T3158-an-import-held-up-a-revocation.md): An import held up a revocation
- [T3160](T3160-an-expiry-in-capitals-lasted-30-months.md): `+30M` lasted 30 months, and ordinary expiries were refused
- [T3614](T3614-status-is-well-in-a-split.md): `baton status` exits with 0 in a split
- [T3705](T3705-ordinary-tables-of-people-were-refused.md): Ordinary tables of people were refused, and a repeated header became a person
- [T3706](T3706-a-shift-was-read-as-a-zone.md): A shift was read as a time and its zone, and a workbook's midnight as a whole day
- [U1380](U1380-a-new-servers-disk-outside-the-folder.md): An upgrade did not wait for a new server whose disk is outside the folder
- [W1](W1-witness-passed-unchecked.md): The witness passed records that it had not checked
- [W2](W2-outsider-missed-a-liar.md): The outsider excused a proven liar for too long
- [W3](W3-restarted-mates-forget-stamps.md): Mates that restart forget an old disk's stamps, though their logs hold them
- [W4](W4-outsider-guessed-the-liar.md): The outsider took a true conviction for a false one
- [W5](W5-commands-pile-up-behind-a-chase.md): Commands pile up behind a chase
- [W6](W6-right-clocks-put-forward.md): Right clocks were put forward, and a tick was committed early
- [W10](W10-chase-waits-for-a-halted-region.md): A chase waited for a halted region that its entity had left
- [W30](W30-outsider-started-late.md): The outside check failed when its disks took too long to make
- [W31](W31-a-fifth-exit-code.md): An unknown outcome looked like a crash to existing scripts
- [W40](W40-witness-hurried-a-history.md): The witness took a server that was fetching its history for one that had not rejoined
- [W41](W41-witness-ignored-cursors.md): The witness passed a gateway that never went on from a cursor
- [W42](W42-witness-spell-in-an-outage.md): The witness demanded ticks of a world that was rightly interrupted
- [W43](W43-a-lost-request-counts-as-slow.md): A spell of lost requests turns off the repeats for the next
- [W44](W44-waiting-for-blocks-already-had.md): A replica waits for a silent mate to send blocks that it already has
- [W45](W45-a-test-hurried-a-pause.md): A test took a region for stopped before it had reached the pause
- [W46](W46-witness-excused-unknowns.md): The witness passed any unknown outcome in a round with faults
- [W47](W47-a-meter-that-began-before-the-throttle.md): A drill's meter began before the fault that it was to measure
- [W48](W48-rejoined-on-the-way-to-a-pause.md): The witness waited for a server to be rejoining when it had rejoined
- [W50](W50-a-test-pressed-a-button-too-soon.md): The demo's test could press a button that was about to be disabled
- [W51](W51-a-doctoring-that-told-the-truth.md): One of the witness's falsifications was sometimes true
- [W52](W52-no-contact-before-the-last-answer.md): A test of the map took "No contact" for the end of a gateway's answers
- [W53](W53-evacuation-started-late.md): The evacuation example failed when its disks took too long to make
- [W54](W54-a-newcomer-with-no-folder.md): The witness crashed when it emptied the disk of a newcomer that had none yet
- [W55](W55-a-drill-began-before-its-servers.md): On a slow disk a drill began before its servers did
- [W56](W56-tests-raced-their-own-start.md): Three tests started the clock before their disks were written
- [W57](W57-a-recording-of-two-blocks.md): A test left out the last block of a recording, and expected that to show
- [W58](W58-a-test-needed-a-quick-disk.md): A test needed its servers to keep up with 1,000 ticks a second
- [W59](W59-drills-held-each-other-up.md): The drills held each other up on a machine with many cores
- [W80](W80-a-slow-liar-was-excused.md): The outsider passed a run in which a slow liar kept the lead
- [W900](W900-a-limit-that-began-late.md): The lab's limit on CPU began late on a busy machine
- [W901](W901-a-test-assumed-a-quick-disk.md): A test assumed that checkpoints are written at once
- [W1000](W1000-the-witness-waited-for-its-own-liar.md): The witness waited in vain for exit code 0 after its own liar was convicted
- [W1100](W1100-a-grind-outlasted-its-end.md): The junk of `grind` outlasted the attack, and kept its own server from catching up
- [W2022](W2022-a-wide-history-takes-longer.md): A new disk in a wide world took over 20 s to fetch its history
- [W2140](W2140-a-drill-compared-two-runs.md): A drill compared the speed of two runs
