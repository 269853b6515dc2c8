# The journal

Each entry records a decision: the problem, the options with their measurements, and the choice. Entries are history, so they keep
the words and paths of their time. The [glossary](../docs/design/glossary.md) and [old words](old-words.md) translate them.

## Protocol

- [commit-protocol](commit-protocol.md): a crossing is a two-party commit on certified streams, and the destination's verdict decides it.
- [labels](labels.md): an entity's name, type, priority and tags, and samples that no agency can take over.
- [reports](reports.md): position reports ride in one command, and an entity's extras cost a plain one nothing.
- [region-rules-11](region-rules-11.md): late and old reports, the altitude of riders, and one peak for motion in each patch.
- [keys](keys.md): a key's home binds it to one id, and a census proves an entity gone.
- [visits](visits.md): a client with keys goes round a large world, and reads each region only until it has answered.
- [bridges](bridges.md): SUMO, DIS and TAK keep no state, and share one mark against echoes.
- [closed-roads](closed-roads.md): SUMO closes the ways into a road, parks those with no detour, and logs each closure for a restart.
- [tak-order](tak-order.md): which of two TAK events is the newer, when clocks and links may be slow.
- [tak-memory](tak-memory.md): the TAK bridge keeps a file, takes markers in the order of arrival, and tags what it cannot vouch for.
- [ambiguous-cells](ambiguous-cells.md): one rule for durations in workbooks, and numbers as names, missing tags, joined and compressed files.
- [one-copy](one-copy.md): a command has one copy outstanding, pinned to one stay of its entity, which replaced recalls, permits and set-backs.
- [given-up-calls](given-up-calls.md): a hang-up or a higher generation gives a call up, and its writes then undo no later one.
- [named-people](named-people.md): each person has a token of their own, and their order is synced under a reserved id before it is issued.
- [order-of-writes](order-of-writes.md): a region refuses a write that another has overtaken, and a turn keeps that from starving anyone.
- [killed-callers](killed-callers.md): a caller writes its last tick down first, in a file that it keeps locked, so the next program knows what a dead one left in doubt. Regions have taken that over.
- [python-behind-proxies](python-behind-proxies.md): loads that fit a proxy, watches that outlast its resets, more connections and forks.
- [late-machines](late-machines.md): the pacer took slow hosts for full links, which was most of the collapse at full size.
- [onsets](onsets.md): the slowest 1% of a stampede are its first batches, and what stands in the way of backlogs and bystanders.
- [queue-or-route](queue-or-route.md): a delay that no rest shortens is no queue.
- [cost-of-format-12](cost-of-format-12.md): its first fixes cost a handoff nothing that shows.
- [where-the-time-goes](where-the-time-goes.md): the whole exercise on many machines, against the hardware's limit.
- [command-tail](command-tail.md): commands are late when the client's thread is short of a core, and what a backlog used to add to its work.
- [late-clients](late-clients.md): why clients were seconds late at full size, and what a client that is short of CPU does now.
- [late-writers](late-writers.md): what a commander or feeder that is short of CPU did needlessly, and why clients close idle links.
- [reading-first](reading-first.md): why a commander with half the CPU that it wants fell ever further behind, and what a blackout's slowest commands wait for.
- [chase](chase.md): one rule for catching an entity that keeps crossing failed the simulator, so answers now prove the moves that notices miss.
- [consensus-library](consensus-library.md): consensus is Malachite's Tendermint driver, because it leaves signing, IO and timers to us.
- [ahead-of-the-tick](ahead-of-the-tick.md): a group agrees before a tick is due, and holds only its precommits until then.
- [polka](polka.md): a leader proposes the next height before the last is committed, and where the rest of a distant handoff's time went.
- [two-heights](two-heights.md): replicas prevote the next height too, so that a late group catches up.
- [previews](previews.md): a client gets a block as a replica votes for it, and puts its certificate together from the precommits.
- [packets](packets.md): a hop is saved only where it is awaited, and only by a group that is on time.
- [quiet-links](quiet-links.md): idle links rest, refused dials take turns, and frames leave before a sync is handed over.
- [runs](runs.md): a gateway loads old blocks 64 at a time, under one certificate.
- [rehearsal](rehearsal.md): the whole exercise with reports, recorders and gateways, and the judge's memory.
- [whole-exercise](whole-exercise.md): 800 servers at twelve sites on capped links, and what stops them.
- [release-ahead](release-ahead.md): an entity is released in its last tick inside a region, which hides a tick of its handoff.
- [one-signature](one-signature.md): a server signs one Merkle root for each flush, and not each vote.
- [say-less](say-less.md): frames are packed beneath Borsh, with multiproofs and a memory for each connection, and not compressed.
- [signatures](signatures.md): the library checks every signature. Our own tables saved too little, and were removed.
- [proofs-outside-blocks](proofs-outside-blocks.md): a block holds its inputs without their proofs, and a proposal only names them.
- [judging-leaders](judging-leaders.md): a replica probes its mates before it blames its leader, so the allowance can be tight and a delay that is everybody's deposes nobody.
- [succession](succession.md): most slow handoffs under lies came between the fail-overs; the next seat proposes as it gives up, and differs from region to region.
- [fail-over](fail-over.md): a leader is deposed when its lateness uses up a credit, which grows with the machine's own hiccups.
- [proven-liars](proven-liars.md): the rotation of leaders stays, and replicas vote for no block in a proven liar's round.
- [lost-disks](lost-disks.md): when a group has lost k disks, and k is over f, operators trust only k − f of them.
- [old-disks](old-disks.md): a counter off the volume exposes a snapshot, and without it a vote counts only among 2f+2.
- [second-store](second-store.md): a second store keeps a copy of the last flush, so it is synced at the same time as the log. The service has one.
- [real-hosts](real-hosts.md): a log that nobody reads, SIGHUP, renewed certificates, control groups and a silent TAK server.
- [editions](editions.md): a world is split into what never changes, an edition and a schedule, with one format number.
- [clock](clock.md): pauses and speeds are signed schedules that servers gossip; how an outage of everything is told from one's own.
- [unlock](unlock.md): a quorum of the council says that it holds no lock, so an overdue change is kept only if it may have been certified.
- [standing-order](standing-order.md): the council resumes an interrupted world on an order that was signed earlier, and never over a pause.
- [blocks-without-ticks](blocks-without-ticks.md): servers rejoin and seats change in a pause, by blocks that readers never see.
- [successors](successors.md): `replace` and `admit` only promise seats, which the new server claims once it runs.
- [drafts-as-shown](drafts-as-shown.md): a draft is void once a takeover makes it retire a server that its signers were not shown.
- [standbys](standbys.md): a standby asks for a silent server's seats on the word of its mates, and drafts outlast that.
- [amendments](amendments.md): seats change hands by signed amendments, which one region orders and each adopts once its newcomer is ready.

## Limits on one agency

- [rate-limits](rate-limits.md): a sender pays for what it makes a server decode, and votes have a lane of their own.
- [transport-rate-limits](transport-rate-limits.md): each agency pays for the reads, handshakes and memory that it causes.
- [work-quotas](work-quotas.md): quotas bound an agency's bytes, motion, ids and room at borders, as well as its entities and commands.
- [lending](lending.md): an agency has one allowance for a patch, which goes where it is needed; and refused entities wait in a queue.
- [downloads](downloads.md): each chunk of a checkpoint proves itself through BLAKE3's own tree, so a liar cannot spoil a download.
- [second-attack](second-attack.md): what a fresh attack on these limits found, and what was fixed.
- [what-a-message-costs](what-a-message-costs.md): a sender pays for hashes, and impossible shapes are refused; the verdict on every message.
- [one-servers-word](one-servers-word.md): a leap takes f+1 signed words, and a handover that fails holds up no lease; the verdict on every unproven field.
- [floods](floods.md): why floods got leaders replaced; time slices, and a share of the link.
- [traffic](traffic.md): votes go first, bulk is paced by their delay, and what is over a limit waits.
- [stampedes](stampedes.md): where a crowd's time goes, and a window that grows under any delay short of its target.
- [short-of-cpu](short-of-cpu.md): what a late tick costs, and how long a late block may be.
- [heavy-frames](heavy-frames.md): long frames go in pieces that others overtake, and give way first, so a stampede's readers hold up nobody else.
- [border-credit](border-credit.md): a release takes credit until it is settled, so a late border no longer throttles itself.
- [link-or-lateness](link-or-lateness.md): the rhythm of settlements tells a full link from a late group.
- [sketches](sketches.md): executing a heavy block beside its leader, in slices.
- [crowds-first](crowds-first.md): a crowd's servers raise their priority on a full machine, and what time slices gave.
- [head-start](head-start.md): a late group keeps its previews, and begins each tick earlier by what its queues usually add.
- [late-strides](late-strides.md): fewer blocks in a late group, which was tried and taken out.
- [heavy-blocks](heavy-blocks.md): where a crowd of 120,000 a second spends its time.
- [cheap-crossings](cheap-crossings.md): what a crossing and a hold cost a region, and how far that is from the roofline.
- [border-window](border-window.md): each border paces its releases by how long they take to settle, so a crowd that the links cannot carry waits there.
- [requester](requester.md): one way to choose a source and to ask again, and a budget for a client's hedging.

## Servers

- [store-and-node](store-and-node.md): the store and the node are each split into parts with state of their own.
- [metrics](metrics.md): what a server counts, why its page sums up the regions, and how one fault fires one alert.
- [log](log.md): the log is our own, and is written through the page cache into prefilled segments.
- [packed-log](packed-log.md): the log holds each block once and packed, with one multiproof for each flush. That is a quarter of the bytes.
- [events-beside](events-beside.md): events are written a second late to a file of their own, and a start makes lost ones again.
- [halted-regions](halted-regions.md): what a halted region needs is logged again, so that the shared log can be trimmed.
- [short-start](short-start.md): a start reads only the segments that its votes and replays need, and indexes the rest while it runs.
- [history-budget](history-budget.md): servers keep old ticks up to a budget of disk, and warn of a recorder that is about to miss them.
- [transport](transport.md): links use `mio` and `rustls` on the server's own thread, with no async runtime.
- [wake-or-step](wake-or-step.md): entities wake on events, and are not all stepped in each tick.
- [region-memory](region-memory.md): a tick reads its due records ahead in small runs, because its cost is cache misses.
- [guided-build](guided-build.md): packages are compiled by counts that are in the repository, for 13% less CPU.
- [allocator](allocator.md): mimalloc is the allocator, for 19% less CPU.
- [placement](placement.md): neighbouring regions share their servers as patches, which are cut by bisection.
- [link-sizes](link-sizes.md): an agency declares its link on its card, and `baton check` prices the expected load.
- [stalls](stalls.md): a replica reports a stall when it stops committing, and not when it is merely behind.
- [overload](overload.md): what made a shortage of CPU feed itself, and what was changed to stop it.

## Clients

- [client](client.md): a client subscribes at one replica, and asks others too when a block is late.
- [client-time](client-time.md): a client works by its groups' time, which it asks the servers for.
- [quota](quota.md): how a client holds back at its agency's quota, so that repeated copies do not use it up. Replaced by the next.
- [window](window.md): one window in the client, sized by how long its lists wait, and repeats that cost no budget.
- [gateway](gateway.md): the gateway shows its regions at one tick, and waits half a second for one that stops.
- [mirror](mirror.md): the gateway keeps one copy of each region, with a page for each of its last ticks, and every reader picks its own tick.
- [lanes](lanes.md): a gateway reads its regions in further sessions, on their own threads and links, and writes in one.
- [less-than-a-region](less-than-a-region.md): each header commits to a trie of names, and every 120th to counts, so one replica can prove either.
- [wide-reads](wide-reads.md): a wide snapshot follows no region while others load, and why names and watches wait for the slowest group.
- [one-tick-densities](one-tick-densities.md): every region of a density is played on to one tick, so everyone counts once.
- [tokens](tokens.md): the gateway always needs a token, with separate ones to view, command and control.
- [gateway-tls](gateway-tls.md): the gateway takes a lasting token only over TLS, with a certificate of its own, and its map is built in.
- [countersigning](countersigning.md): drafts of the clock wait on the servers for other agencies' gateways, which sign only what a button could ask.
- [upgrade](upgrade.md): a world of format 8 goes on in place, and its agencies sign one record to found its council.
- [branches](branches.md): a branch is a new world whose ticks count on from its parent's, and open handoffs are taken back.
- [tables](tables.md): one reader for loads, populations and event lists, in any format.
- [injects-and-loads](injects-and-loads.md): signed loads go into genesis, and an inject is written down before it is sent.
- [map](map.md): the live map polls for what is on the screen, and shows density when that is too much.
- [tiles](tiles.md): a map holds entities' legs and is sent their changes, which are made once for all pages from the mirror's last ticks.
- [many-pages](many-pages.md): why 500 map pages waited ten seconds at full size, and the queues and threads that now keep them apart.

## Testing

- [lab](lab.md): everything that tries to break the product is in `lab/`, and none of it is in `baton`.
- [manual](manual.md): the manual was cut to under a third, and where each part that still holds went.
- [first-reading](first-reading.md): where a model that was new to Baton stumbled in the manual, and the standard words in messages.
- [audit](audit.md): the audit takes one census and then checks each event, and lets each region run at its own pace.
- [drill](drill.md): a scenario's clients keep small records, and its figures are worked out afterwards.
- [imitated-links](imitated-links.md): links of finite size carry real packets between network namespaces, and time themselves.
- [bad-days](bad-days.md): the lab starves a server with signals, and slows its disk or its link while it runs.
- [simulator](simulator.md): the real servers and clients run on one thread, and one seed decides everything else.
- [simulator-council](simulator-council.md): the judge rebuilds the clock's log, seats of the council lie, and splits outlast the lease.
- [liars](liars.md): a liar is the real server inside a wrapper that rewrites its frames.
- [planning-liars](planning-liars.md): liars set up a state in order to exploit it, and each forgery is wrong in one way only.
- [unscripted-liar](unscripted-liar.md): a liar that changes any field of any message by its own decoder, what it finds, and what it cannot.
- [breaking-shared-chains](breaking-shared-chains.md): what broke the chain that a patch shares, the liars that had stopped acting on it, and verdicts on the tests that it changed.
- [scripted-tests](scripted-tests.md): short scripts guard against regressions, because seeds drift when formats change.
- [mutants](mutants.md): the tests are themselves tested, with planted bugs and mutation testing.
- [model-checking](model-checking.md): the rules of the handoff, of rejoining, of proposing ahead and of changing a seat are searched exhaustively at a small size.
- [council](council.md): the clock in one ordered log, with a lease and levelling; what it replaced, and the promises that were reworded.
- [final-pause](final-pause.md): when a client may call a pause final.
- [accounts](accounts.md): a leader is charged for all lateness and hands over cheaply, what that replaced, and each test that was restated.
- [terms](terms.md): terms of one block in a crowd and not otherwise, liars that plan for the succession, and a lead that settles under load.
- [crews](crews.md): one chain for a patch's regions, why nobody joins or leaves it, and what it gained.
- [direct-sending](direct-sending.md): a neighbour's leader collects the precommits itself, and where the time of a tick goes.
- [bets](bets.md): batches go ahead of their certificates, and a proposer bets on notices from all of a neighbour's seats.
- [consortium](consortium.md): agencies are admitted and expelled, and change their keys and quotas, by the edition that each region has adopted.
- [mutual aid](mutual-aid.md): a lent entity keeps its agency, and its borrower cannot hold up the recall.
- [council amendments](council-amendments.md): the council enacts amendments in place of region 0, and how a large bill reaches it.
- [one-tick](one-tick.md): crews and the one vote in turn with the release, with every run and each bound.
- [one-vote](one-vote.md): four seats precommit without a polka, why the leader waits to be seconded, and what had leaned on the polka.
- [one-vote-model](one-vote-model.md): the model of the one vote, the liars that aim at it, what reading found, and how it differs from the published two-step protocol.
- [two-votes](two-votes.md): the one vote is removed, and how a stored lock without a polka is finished.
- [pacemaker](pacemaker.md): who leads and how long a proposer is waited for, as a type of its own.
- [clock-model](clock-model.md): two models of the council, the four holes that trying to refute its rules found, and the limits that stay.
- [fuzzing](fuzzing.md): fuzzers repair hashes and signatures after each mutation, so that inputs reach the code behind them.
- [outsider](outsider.md): a second checker was written from the documents and public interfaces alone.
- [outside-runs](outside-runs.md): every run of the witness and the outsider, with its commit, seed and result.
- [changed-tests-leaders](changed-tests-leaders.md): a second reader found five tests as strict as before the fixes that changed them.
- [changed-tests-accounts](changed-tests-accounts.md): a second reader on the tests that accounts changed found several weaker, and a liar that could lead for ever.
- [changed-tests-consensus](changed-tests-consensus.md): a second reader on the tests that the fixes of long heights and of the loan changed.
- [bugs/](bugs/README.md): one file for each bug that was found in `b7cb232` or later, with its state.
- [bugs](bugs.md): the earlier bugs, with how each was found, its cause and its test.
- [bugs-at-format-10](bugs-at-format-10.md): the state of the bugs, the seeds and the leads at `e46d6d56`.
- [five-seeds](five-seeds.md): five seeds that failed at format 10, each traced to a known delay.
- [seeds-of-format-11](seeds-of-format-11.md): 38 of about 43,700 new seeds failed, none by a loss or a wrong answer, and most were not traced.
- [format10](format10.md): a block's edition names the rules that it is played by.
- [format11](format11.md): what the release was checked against, and what was planned and not built.
- [older-faults](older-faults.md): the faults, limits and loosened tests that were known at `066d6f8d`, with ids that begin with K.
- [unlanded](unlanded.md): what became of the work after `066d6f8d` that was refused.
- [planted](planted.md): a whole run of the planted bugs, and those that escaped.
- [limits-second-reading](limits-second-reading.md): an attempt to refute each limit, and what it found.
- [convictions](convictions.md): the council logs who has lied, an amendment pardons, and no clock dates a proof.
- [spreading-entries](spreading-entries.md): an entry that can wait is offered and fetched once, and proofs go only to mates and seats.
- [restored-tests](restored-tests.md): a verdict on each fault test that had been loosened.
- [suspicions](suspicions.md): what became of the things that the review of `b7cb232` suspected.
- [changed-tests-clock](changed-tests-clock.md): a second reader on the tests that the pledges changed.
- [changed-tests-council](changed-tests-council.md): a second reader on the tests and promises that the council replaced found two holes, and wrote the tests that were missing.
- [changed-tests-copies](changed-tests-copies.md): a second reader on the tests of copies, old disks and the audit found three cases untested, each with a fault.
- [changed-tests-crews](changed-tests-crews.md): a second reader on the tests that changed with crews, parts and the mirror found five weaker, and a bug behind one.
- [changed-tests-gateway](changed-tests-gateway.md): a second reader found the gateway's changed tests as strict as before.
- [changed-tests-regions](changed-tests-regions.md): a second reader on the changed tests of guests and retirements found one judge weaker.
- [changed-tests-simulator](changed-tests-simulator.md): a second reader on three changes to the simulator's judge.
- [changed-tests-outside](changed-tests-outside.md): a second reader on eight changes to the outside checkers and other tests.
- [changed-tests-streams](changed-tests-streams.md): a second reader on the tests that the new streams changed.
- [changed-tests-amendments](changed-tests-amendments.md): a second reader on the tests of amendments, and on three changed sentences.
- [changed-tests-exit-codes](changed-tests-exit-codes.md): a second reader on six changed tests found one line weaker, and tightened it.

## Measurements

- [baseline](baseline.md): d4a333e, and for the work on links 6e62f66, are the commits that later figures are compared with.
- [cost-of-the-fixes](cost-of-the-fixes.md): scenarios before and after the fixes of a hundred bugs, and those of format 9.
- [earlier-figures](earlier-figures.md): all that was measured before links had a size, the whole exercise included.
- [figures-of-older-code](figures-of-older-code.md): the last figures for real links, recordings and the gateway.
- [cores](cores.md): where the servers' CPU goes, and which savings were kept.
- [cold-misses](cold-misses.md): twelve small savings that take a twentieth off a server, why little is done twice, and what stands in the way of more.
- [page-faults](page-faults.md): huge pages and a second's delay in freeing memory, which spare a crowd's server 1,100 page faults a tick, and why the code gave only 2%.
- [group-cost](group-cost.md): building ahead on checkpoints, one record for a group's certificate, and why a server still takes three times its roofline.
- [cold-code](cold-code.md): small savings, seven trials within one run, and the profile-guided build that beat them all.
- [remaining-costs](remaining-costs.md): what a server pays once its regions share a chain, what each saving gained, and how far the roofline is.
- [quick-loop](quick-loop.md): the tests run side by side, and fat link-time optimisation is only for packages.
- [package](package.md): an archive and a Debian package, and why neither starts a service.
- [scale](scale.md): the whole exercise, with 40 million entities on 800 servers.
- [machines](machines.md): real partitions and power cuts, on twelve machines.
- [one-rule-of-ownership](one-rule-of-ownership.md): one picture says who owns what is crossing, for every route, or names the region that could.
- [what-a-reader-does-not-know](what-a-reader-does-not-know.md): a gateway that is behind, and a replay that has yet to read a closure, say `unknown`.
- [following-a-custody](following-a-custody.md): one entity's owners from their own blocks alone, and why that is not the default.
- [replay](replay.md): a recording feeds the gateway's mirror, and each request names its own time.
- [named-recorders](named-recorders.md): servers keep what a named recorder lacks, and the world is held before that outgrows their disks.
- [recordings-in-parts](recordings-in-parts.md): recordings are compressed, indexed and shared out, and read on every core.
- [recorded-ticks](recorded-ticks.md): what has been recorded outlives its recorder, and a recorder signs only for what joins on.
- [recorders-at-full-size](recorders-at-full-size.md): a large recorder reads in lanes, writes on another thread, and downloads many checkpoints at once.
- [one-budget](one-budget.md): what outlives a request in a gateway holds a share of half of the free memory.
- [lithgow](lithgow.md): a real town's evacuation through the gateways, with a liar and a split.
- [shapes](shapes.md): zones and perimeters are records of their agency, in one of at most eight regions, and a gateway counts who is inside.
- [sponsors-report](sponsors-report.md): orders are put into words from their effects, and only the longest series go unlisted.
- [strangers-and-liars](strangers-and-liars.md): a firewall from the cards keeps strangers from servers, and a budget keeps liars from a client's core.
- [large-worlds-for-operators](large-worlds-for-operators.md): status shows only what is wrong, and regions are loaded on every core.
- [handoff-figures](handoff-figures.md): the new handoff as a whole, in turn with format 10's release, and what it costs.
- [late-judge](late-judge.md): a judge that is behind takes its drivers in order of time, so that its memory does not grow with its lateness.
- [changed-tests-full-size](changed-tests-full-size.md): a second reader's verdict on the tests that changed for the full size, and what was mended.
- [second-readings](second-readings.md): a second reader on format 12's changed tests tightened a judge, and found two seeds that no longer play their faults.
- [drafts](drafts.md): proofs of names and counts, and other work that is in the history and awaits a tester.
