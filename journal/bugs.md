# Bugs: how each was found, and its cause

These bugs were found before `b7cb232`, and each entry describes the code of its time. Later ones have [a file each](bugs/README.md). [What is open](#open) is at the end.

## Signatures were never charged to a sender's budget

- **Found** when an attack that should have spent a budget did not. In a drill before the fix, one
  flooding server of eight stalled ticks for 5.9 s (on a busy machine; this and the next three all played a part).
- **Cause.** `Verifier::checks` was read, and never incremented.
- **Test.** `each_signature_is_checked_and_counted_once`.

## One agency could get honest leaders deposed

- **Found** by reading the budgets as an attacker. With signatures charged, the `flood` lie from a server that led
  nothing deposed five honest leaders in 4.5 s of made-up time.
- **Cause.** The agency gives separately signed commands to the leader alone, or to the followers
  alone. The honest must pass them on, and were charged for that at the rate that the agency was. So it could spend
  *their* budgets, and their votes were dropped.
- **Fix.** Commands cost ten times as much where they come from their own agency, by a client or by its
  server. Two colluding agencies (f of 2 or more) can still hand in each other's at the low rate.
- **Tests.** `a_flood_deposes_nobody`, `an_agency_cannot_get_a_leader_ignored_by_giving_it_commands_that_nobody_else_has`.

## A frame was decoded whole before its sender's budget was asked

- **Found** by reading. A 64 MiB frame holds thirteen million of the smallest envelopes, and each takes far more in memory.
- **Fix.** Envelopes are decoded one at a time while the budget lasts, and a peer's frame may be 16 MiB at most.
  The `flood` lie sends such frames. One long message is still decoded whole.

## Cheap requests for dear work

- **Found** by reading. A 200-byte `Head` for an old height made a server read and decode that block, free of charge.
  And a leader's block of unknown commands made each follower send its mates a `Want` of any length.
- **Fix.** Reads from the log are charged to whoever caused them. A `Want` names 1,024 inputs at most.

## A leader could censor an agency for good, unnoticed

- **Found** by reading `Room`, and shown by the `replay` lie: the leader was never replaced.
- **Cause.** Commands that an earlier block had held still counted as proven. The leader filled the agency's
  quota with copies of them, and so had no room for its new ones, which is a fair excuse.
- **Fix.** A block that repeats commands is unfair.
- **Test.** `a_leader_cannot_crowd_out_an_agency_with_its_own_old_commands`.

## A leader could keep a wiped replica out for good

- **Found** by reading, and shown by the `censor` lie at f = 2.
- **Cause.** Followers timed the batches, commands and forks that a leader left out, and not the rejoins.
- **Fix.** `supply/rejoins.rs`. Simply timing them would have let one liar depose any leader, by asking only the
  followers. So a follower first passes the request on, into a place of its own that no liar can overwrite.
- **Test.** `a_wiped_server_rejoins_past_a_liar`.

## An agency could get a distant leader deposed by making its mates ask for proofs

- **Found** by simulator seed 1245, once the allowance for a step had been cut from 15 ms to 10.
- **Cause.** Commands given to the leader alone cost each follower a round trip to fetch, and that time was
  booked as the leader's lateness. On a 30 ms network it used up the leader's credit in a second.
- **Fix.** One round trip of asking is not held against the leader, and one agency's share of a block is
  never more than one `Want` can name.

## A pause made a replica wait sixteen seconds for an answer

- **Found** by simulator seed 161, at `0100d7c`: a region was still stalled 15 s after the healing.
- **Cause.** The pulses that queued up during the pause all seemed to have taken seconds, and together they pushed
  out every true sample of the round trip. A fetch was then given a deadline from that figure, and its source died.
- **Fix.** Pulses that come in a heap count as one, and a deadline shrinks when the estimate does.

## After an outage, ticks were trimmed before a waiting client could read them

- **Found** by seeds 187 and 215, at `0100d7c`: a client that had never been cut off was told `Trimmed`.
- **Cause.** `keep_ticks` was counted in the region's ticks alone. A region that catches up commits that many in a moment.
- **Fix.** A block is also kept for that long by the clock, from when it was logged.

## One replica with a certificate could halt its group

- **Found** by seed 608, at `108acc2`.
- **Cause.** One replica alone committed a height, showed its certificate, and lost its disk. A replica does not vote
  at a height that is proven decided, so the others only asked for the block, from mates that had not committed it either.
  They all held it, as their lock. One liar could have done this at will.
- **Fix.** A certificate for the present height decides it, and the block comes from the ballot, the lock or a mate's.

## A crash just after a round change halted a group

- **Found** by seed 1356, at `108acc2`.
- **Cause.** The votes that took a replica to a new round were logged with its prevote. A proposer signs its proposal
  first. One that crashed in between came back in the new round with nothing to show why, and one of those votes had been a liar's, for it alone.
- **Fix.** They are logged with the first thing that it signs in the round.

## One failed disk job made an intact server give up its votes

- **Found** by seeds 4969 and 6764, before `e63ee03`, and then again by a sweep of disk errors alone.
- **Cause.** Jobs went on until the server noticed the failure. One old segment could stay while the next was removed, and
  a hole in the log is damage.
- **Fix.** No job runs after one has failed. A power loss could make the same hole, on every server at once, because
  removing a file was not durable. That was found by reading, while writing the simulated disk.

## A fork could go unnoticed for good, and stall a sound neighbour

- **Found** by seeds 2346 and 4861, before `e63ee03`, and then by 3 of 300 seeds that were all forks.
- **Cause.** Heads were compared by height, but two branches put different numbers of ticks in a block, and drift apart.
  The one behind then took the other's checkpoint, and no trace was left. A neighbour whose replicas had
  read different branches could agree on no block.
- **Fix.** Two headers that share a tick are proof too, and heads are shown by tick, since both branches follow the clock.
  A replica shows its head before it gives up its chain for a checkpoint. Then 1,000 of 1,000 such seeds passed.

## An entity that crossed to and fro could never be commanded

- **Found** by seed 2572, at `cf85f21`: five commands were unanswered after 15 s, one of them a `Retire`.
- **Cause.** The entity patrolled over a border every two ticks. The client took two ticks to follow each `Crossing`.
- **Fix.** After six copies, a command also goes to the other regions in which it has been tried.

## The simulator blamed the servers for a rogue agency's own flood

- **Found** by seed 3126. Seed 4853 had failed in the same way.
- **Cause.** A flooding liar holds its agency's key, and spent that agency's quota. The same agency was one of those
  that commanded, and its commands starved. Nothing promises otherwise: the simulator was wrong.
- **Fix.** No server of an agency that commands may flood. Every one of their commands must still be answered.

## A liar could keep a replica from ever catching up

- **Found** by reading as an attacker, as were the next few.
- **Cause.** An empty answer to a `Fetch` set the time at which to ask the next mate, and so did each further one.
  With one honest replica held behind, the liar had only to stop voting to halt the group.
- **Fix.** An empty answer can only bring that time forward.
- **Test.** `empty_answers_cannot_keep_a_replica_from_asking_another_mate`.

## Signatures for a later height were checked at nobody's expense

- **Cause.** Early votes were kept unchecked, and checked when their height came, outside any sender's account. A false
  one drew no penalty. So a mate could buy 64 checks for each region and height, for a thirtieth of their price.
- **Fix.** They are checked on arrival, and the verifier remembers them.
- **Test.** `signatures_for_a_later_height_are_checked_while_their_sender_can_be_charged`.

## A block was worked on before it was known to be valid

- **Cause.** Followers looked for a block's proofs first, which is quadratic in the regions that it names: 65,536, if it
  likes. And they passed on any block that had been proposed, even one so long that the mate who asked would penalise them for it.
- **Fix.** Validity comes first. An invalid block is accused at once, and goes no further.
- **Test.** `an_invalid_block_is_accused_at_once_and_neither_asked_about_nor_passed_on`.

## An empty `Want` searched the whole pool

- **Cause.** An agency can fill the pool with thousands of commands for a later tick, and its server could then have them
  all looked through for the price of one message. A `Want` was bounded where it was sent, and not where it was received.
- **Fix.** The pool is indexed, and a `Want` that is too long is penalised.
- **Test.** `a_want_gets_what_it_names_once_and_in_order_unless_it_is_too_long`.

## Followers that never read cost the server, and not their agency

- **Cause.** Each `Follow` made the server go through every follower that was behind, and so did each block, free of charge.
  An agency may have 2,048 connections, each following every region. 1,500 requests bought 1,128,750 looks.
- **Fix.** Each look is charged, and an agency with no budget is stepped over whole.
- **Test.** `an_agency_pays_for_every_look_at_its_stalled_followers_and_holds_up_no_other`.

## An agency could depose an honest leader by saving up commands

- **Found** by reading, and shown by the test: 1,500 commands for one tick, given to the leader alone and always within budget, deposed it.
- **Cause.** Commands were pooled up to 100 ticks early, and paid for then. When their tick came, an honest server had to
  pass them all on at once, which is far more than its mates let it send. The tenfold price bounds a rate, and this was a burst.
- **Fix.** Commands are pooled only in the last 120 ms and a round trip. Earlier ones wait in `server/src/node/postdated.rs`,
  and are paid for again when they leave it. Dropping them would have shut out every client with a fast clock.
- **Tests.** `commands_saved_up_for_one_tick_depose_nobody`, `a_command_from_a_fast_clock_is_answered_at_its_tick`.

## One agency could make a block that no client can receive

- **Cause.** A `Set` of some 40 bytes causes an event with the whole entity in it, which is over 8 KB with a long route.
  The default quota of 10,000 commands in a tick made that over 80 MB, and a frame holds 64 MiB. Every follower of the
  region would have stopped at that block, and with them every answer.
- **Fix.** Each agency has a share of a block's events. Past it, its commands are `Busy` until the next block.
- **Test.** `small_commands_on_a_large_entity_use_up_only_their_agencys_share_of_one_block`.

## Empty frames cost nothing to send and much to take

- **Cause.** Reading was rationed in bytes, and an empty frame takes four. One poll could bring a quarter of a million.
- **Fix.** Frames count towards the clients' ration, and each connection has so many in a sweep.
- **Test.** `empty_frames_buy_no_more_of_a_poll_than_full_ones`.

## A mirror took a lying neighbour's refusal over the live copy

- **Cause.** When a neighbour refuses what has already come back, the region keeps the live copy. `Mirror` put the old
  frozen one in its place, and so showed what the region does not hold. It takes more than f liars next door.
- **Test.** `a_refusal_of_what_has_come_back_leaves_the_live_copy_standing`.

## Every server in the world had a budget at every other

- **Cause.** Any member may connect, and each server that did got a quarter of a core. So an agency's hold on an honest
  server grew with the size of the world.
- **Fix.** Only mates and neighbours are listened to. An agency still has a budget for each of those that it runs.
- **Test.** `a_server_that_is_neither_mate_nor_neighbour_gets_no_work_done`.

## A live entity was reported as not existing

- **Found** by the independent check, on every seed: 13 of 105 lookups through the gateway got a 404 while
  servers were down or starting.
- **Cause.** A search that ended with no sighting was "not found", whoever had or had not answered.
- **Fix.** A server says which of its replicas are current. "Not found" takes a quorum of every region, twice;
  anything less names the regions in doubt, and the gateway says 503.
- **Test.** `make outsider`, promise G4.

## After a stall, a client was sent what it missed four times

- **Found** on 40 machines, with all the clients behind one link: split.toml healed in 4.4 to 6.9 s, against a bound of 2 s. No promise broke.
- **Cause.** A client follows every replica of a stalled region, and each sends all that the group then makes up.
- **Fix.** In a long stall each replica is asked for one block only (`daccb3d`). [`scale.md`](scale.md) has the figures, and two fixes that did too little.
- **Test.** `what_a_region_makes_up_after_a_long_stall_is_sent_once`.

## A dead leader could be given a second term

- **Found** by destroying the leading machine at the peak of a stampede. Six regions stalled for 441 ms. No promise broke.
- **Cause, in part.** Its last block was committed in round 1. A block's builder leads the next height, so the group began that with the
  dead server as its leader again. Round 1 then failed too, for a reason that the clients could not see, and round 2 committed.
- **Probably fixed.** Such a leader is now refused at once (`774ed55`), and a commit after a failed round is shown to all (`7557152`), which
  may be why round 1 failed. It was seen once, and five more tries stalled for 206 ms at most.

## A backlog drained for eight seconds, and a resumed server sat out a second

- **Found** by scenarios written to be unlike the standard ones: two stampedes through a split, and a censor just after a
  pause on a 40 ms network. No promise broke.
- **Causes.** A block that caught up held 40 ticks and a whole backlog, took up to half a second to execute, and so looked
  like a silent leader. That hiccup then stretched every timer set during it, and they were not shortened when it had passed.
- **Fix.** A block takes 1.5 MB from a border, and as many ticks as the last block's weight suggests. Timers keep their start,
  and take their length from the present. Healing went from 8.0 s to 2.4 s, and the stall from 1.4 s to 0.14 s (one run each, on a busy machine).

## The drill of a fork forked only by luck

- **Found** when it stopped forking: 0 runs of 12, each with a clean audit.
- **Cause.** The test, not the system. Its two colluders were drawn at random and neither was the leader, so they had nothing to
  equivocate about unless the honest leader happened to be deposed. It no longer was.
- **Fix.** The colluders are the leader and the next seat, and every assertion is as it was. 12 runs of 12 fork, name both, and exit 1.

## The rider of a refused vehicle could never be commanded

- **Found** by seeds 102471, 106582 and 123322, at `d01a806`: commands were unanswered after 15 s.
- **Cause.** The client was told `Crossing`, and waited at the far side. The vehicle was refused, and no event of
  that names its riders. It tried the border again every 12 ticks, and the client searched every 84, so each search found it crossing.
- **Fix.** A command for an entity that is slow to arrive also goes to the region that released it.

## A client at its quota spent half of it on copies

- **Found** by seed 107784, at `d01a806`, which passed only by the extra time that a backlog was then given.
- **Cause.** A command that had no answer in four ticks was taken for lost, though it was waiting in the pool behind its own
  agency's. The copy waited behind that, and kept the pool as long as it was. About every other answer was `Replayed`.
- **Fix.** Silence counts from the last tick in which the agency used over half its quota there. That seed's recovery went from 15.1 s to 7.7.
- **Test.** `commands_that_wait_behind_their_agencys_quota_are_not_sent_again`.

## A distant leader was deposed in a world's first ticks

- **Found** by seed 107240, at `d01a806`: two honest leaders fell at tick 2 of a calm run, on a 30 ms network.
- **Cause.** A round trip that is not yet measured counts as none. Measuring one took two regular pulses, and the replicas
  were told of it only with the next: up to 400 ms in all.
- **Fix.** A mate's first pulse is answered at once, and its first round trip is used at once.

## A snapshot that outlasted a stall was told `Trimmed`

- **Found** by seed 200057, at `d01a806` with the three fixes above.
- **Cause.** A snapshot read one region at once, and waited over 4 s for its stalled neighbour. Only then did it learn of a
  frozen copy, and go back to the first region for the verdict, in ticks that had gone by then.
- **Fix.** A region's verdicts are noted while its state is read. A snapshot of the whole world now reads nothing twice.

## An old stamp made a sound server give up its votes

- **Found** by seed 410358, at `01620f7`. Another of its four was rejoining just then, so the group would have halted.
- **Cause.** A server that is shown a rollback leapt its serials 71 minutes past the clock. It was then wiped, and a blank disk
  answers only for serials up to the clock. A blackout made its mates forget the leap, and it rejoined. Later one of them
  fetched an old block, and showed it a stamp from that.
- **Fix.** Serials leap only past a life that was itself ahead of the clock. A clock that was fast can still bring this about.
- **Test.** `a_blank_disk_answers_for_a_life_that_was_shown_its_rollback`.

## The simulator blamed a client for noticing a fork

- **Found** by seed 1025032, in which f+1 colluders fork a region.
- **Cause.** The test. A client rightly said that the region contradicted its own past, before any honest server had sent the second branch.
- **Fix.** That one error is allowed for that one region. Everything else is as strict as it was.

## Three small ones from running scenarios on other machines

- **A server aborted, and did not say why, when its log file was on the full disk too.** Found when rogue-agency.toml, which writes over 8 GB,
  was given 8. Printing the error panicked. Now a failed write to the log is let go.
- **Two servers of a run never listened.** That machine picks outgoing ports from 16384 up, and ours were drawn from below 32768, so a client's
  connection could take one first; clients were seen connecting to themselves there. Ports are now drawn from below the system's own range.
- **The outsider's judge panicked on one of its own doctored records,** which named an agency that does not exist. It now gives such an agency no quota.

## A client kept a queue of stale commands at the servers for ever

- **Found** by simulator seeds 1101792 and 1162762, two in 100,000: commands were still unanswered 15 s after the healing.
- **Wrong guess.** That the quota of two a tick simply could not drain the backlog in time, and that the test was unfair. Counting the answers
  showed that over half of the quota went on `NotHere` and `Replayed`.
- **Cause.** The client sent a full quota in every tick, so a queue that had once formed in the region's pool never shrank. Commands waited in it
  for twenty ticks, by when their entity had moved on or they had been sent again.
- **Fix.** The client counts its copies that the region has gone past without answering, and sends that much less while
  any are being wasted. (Without that last condition it also throttled a distant client, which a test caught.)

## A liar kept the lead by losing every first round

- **Found** by simulator seeds 2069317 and 2092043, both with two pairs of twins at f = 2: the region committed about once a second, for good.
- **Cause.** The leader showed its block to just enough mates for a lock and no commit. The next proposer had to propose it again, and a block's builder
  leads the next height. Those mates had had it on time, so they held nothing against the leader, and it all happened again.
- **Fix.** After a height that the leader kept only through a later round, its next proposal is refused. It should also end the second
  stall after a leader's machine is lost, above; that was not measured again.

## A leader that equivocated could be deposed and leave no evidence

- **Found** by the drill of the made-up town, in which one agency tells five lies at once. Once, nobody was convicted.
- **Cause**, from reading: that run's logs were not kept. Two proposals were compared only when a mate prevoted the other. If the blocks also lacked
  proofs nobody prevoted either, and the leader's two stories never met.
- **Fix.** A replica that sees a round fail passes on whatever its proposer said in it.

## A client gave the wrong reason for a failure

- **Found** by the independent check, seed 29. Nine commands were rejected as `Impossible`, and their sender was told `Replayed`.
- **Cause.** A resent copy had been rejected in the next region, and that region's block came first.
- **Fix.** While a rejection is in doubt, one from an earlier tick replaces it.
- **Test.** `of_two_rejections_the_earlier_is_reported_though_its_block_comes_last`. Without `3224cc9` it is told `Replayed`.

## The audit called a command lost that it had merely not reached

- **Found** when the whole exercise was tried on one machine, and the observers fell half a minute behind the commanders.
- **Fix.** An acknowledgement past the end of a region's recording still counts as lost and still fails the run, but as one that could not be checked.
  `audit.md` has the review of that change (`6313bd9`).

## A command's exit code depended on who read its output

- **Found** by reading. `baton status --json | true` exited with 0 while every server was down. `baton audit --json` went the same way for a broken promise.
- **Cause.** A broken pipe ended any command with success, for the sake of `baton watch | head`. Text was worse: its last buffer was flushed
  only as it was dropped, so no failed write was ever seen. `baton check > /dev/full` exited with 0, and that very `watch` never ended.
  The commands that print only a line of news panicked at it instead, `init-disks` between one disk and the next.
- **Tests.** `the_exit_code_is_the_answer_even_if_nobody_reads_the_output`, `output_that_cannot_be_written_is_a_failure`,
  `a_command_whose_news_nobody_reads_does_its_work_all_the_same`.

## A damaged recording passed for one that was cut short

- **Found** by reading. The test that flips every byte used a complete recording, for which a cut is an error too.
- **Cause.** No sum covers a frame's length. In a passive recording, one flipped bit there looked like the recorder's crash: the audit
  ignored all that followed, said "cut short", and exited with 0.
- **Fix.** A cut is believed only if the rest of the file is the start of one entry. The format is as it was.
- **Tests.** `damage_to_a_passive_recording_never_passes_for_a_cut`, `a_passive_recording_can_be_cut_at_any_byte`.

## A scenario's agency names were not checked

- **Found** by reading. They name the key files, so `"../x"` put a key outside its folder, and any name that a world file may not have
  stopped every server with an error about another file.
- **Test.** `an_error_names_the_file_the_line_and_the_key`.

## A client could not find the rider of a vehicle that was refused

- **Found** by simulator seeds 4014877 and 4088756. A few commands were still unanswered 15 s after the healing.
- **Cause.** No event names the riders who come back with a refused vehicle. The client's probes did reach the rider, but only an `Applied` corrected its place.
  Each `Impossible` answered one command, and the next began a search of five seconds again.
- **Fix.** Any answer that only the entity's region could give shows where it is (`e557df2`).
- **Test.** `a_rider_whose_vehicle_was_refused_is_found_by_a_rejection`, in which 17,472 copies went astray before.

## A stalled region was sent a quota for every tick

- **Found** by seeds 3024556, 3085631 and 3090814. [`quota.md`](quota.md) has the cause and the designs.

## One liar could depose the leader that replaced it

- **Found** by seed 5270391, one of 400,000.
- **Cause.** After a failed round the new leader's block had three precommits, one of them the liar's, who kept it from the new leader. The others
  began the next height and timed a leader that was still waiting to end the last. It asked for the commit 180 ms later, and had been deposed by then.
- **Fix.** A replica that commits after round 0 shows the commit to its mates (`7557152`).
- **Test.** `a_new_leader_is_shown_the_commit_whose_last_precommit_a_liar_kept_from_it`.

## A wiped server rejoined twice

- **Found** by seed 5271554. It cost time, and no promise.
- **Cause.** A blank disk answered for the serials up to the clock. This server had once started with a fast clock, so a mate could later show a higher one.
- **Fix.** A server that began with no votes need not forget them again (`01e7002`). It is excused only once, and in its first minute: otherwise it
  would no longer notice a second process with its key, or being restored from a snapshot of its memory. If it is restarted before a mate shows that
  serial, it still rejoins twice, since it cannot tell that life from a lost one.

## A seed in which nothing crossed

- **Found** by seed 5139656, which failed as idle. Nothing was wrong with the system: by chance nobody went near a border.
- **Fix.** Such a world is now told to drive an entity abroad, and is not healthy until that is released (`00f7de6`). None of the first 300 seeds may need that (`fe9f3cb`).

## A stray file stopped a server from starting

- **Found** by the `disk` fuzz target, in its first 30 s after being made faster.
- **Cause.** A file named `log-00000` was taken for segment 0, which was then read as `log-00000000`. That was not there, which counts as a failed disk.
- **Fix.** Only the true spelling names a segment or a checkpoint (`b9384f4`).
- **Test.** `a_stray_file_whose_name_is_nearly_a_segments_is_ignored`.

## A watch said that entities were gone, and they had only crossed a border

- **Found** by the independent check, seeds 101 and 102: 61 at once, in a watch that began while a region was down. They came back when it had loaded.
- **Cause.** A source kept showing a settled release only if the destination's sheet was there to be waited for. One that was still loading counted as outside the watch.
- **Fix.** It is waited for too. That was half of it: seven of the next eleven seeds failed, because a region that joins late does not show whom it has
  already passed on. So while a region is stale, an entity is gone only if it was seen to retire or to leave (`d5c7837`). Each half came with a test that failed without it.
  The map and GeoJSON, which keep no table, can still leave such an entity out until no region is stale.

## A watch of an area kept an old copy of a vehicle that had driven back in

- **Found** by the independent check, under siege: 16 of 2,042 updates made while a region was stale.
- **Cause.** A stale region still had the vehicle inside the area, while a current region had it, four handoffs later, just outside. Only the copy
  inside was looked at, so it was shown. When the real one drove in, which makes no event, the vehicle was already in the table, and nothing was sent.
- **Fix.** Before a stale or frozen copy is shown, the regions that the area's edge runs through are searched for a newer one.
- **Test.** `an_old_copy_never_stands_for_one_that_has_walked_into_the_area`, which failed without it.

## An export put a crossing entity outside its owner

- **Found** by the same two seeds, in 2.5% of the rows. Snapshots show it at the border, and the export showed it up to a tick's travel beyond.
- **Fix.** The export does as snapshots do (`524e36c`).

## Ticks were gone before their time

- **Found** by the independent check, seed 121. Three servers of one group lost their disks within four seconds, and the first two were voting again before the third.
  Reads of ticks that were nine to fifteen seconds old were then told `Trimmed`. The error was explicit, and the world lost nothing.
- **Cause.** An empty disk starts from the newest checkpoint, and fetches nothing older. A quorum's word that the past is gone is final, though the fourth had lost nothing.
- **A wrong turn.** The documents and the check were first changed to allow it (`5c8001a`). That made a failed test pass by loosening it, and is undone.
- **Fix.** A server that votes again fetches the blocks and checkpoints of the last `keep_ticks` from its mates (`server/src/backfill.rs`), and until then
  says that it lacks them, not that they are gone. Starting from an old checkpoint instead would have needed no new messages, but two minutes of
  ticks to execute before it could vote.
- **Tests.** `crates/server/tests/servers/history.rs`.

## An agency could make its commands collide in the pool's table

- **Found** by reading as an attacker; no run has shown it. The table was laid out by a public function of each list's hash, which its agency can vary at will.
  One core made 41,000 hashes for the same 64 places in 6 s, which is about as fast as blocks can take them.
- **Cost**, of the table alone with 40,000 such keys, on a busy machine: 3.3 ms for the 1,024 look-ups of one `Want`, where it should be 0.004 and is charged 0.03.
  And since `24cb2ad` each commit looks up all that waits: 34 ms for 8,192, where it should be 0.06.
- **Fix.** The table is salted with a secret of the server's (`d6ea96c`). The same keys then take 0.008 and 0.2 ms.
  Seeding the old function does not do it (3.5 and 31 ms): its seed only moves the heap as a whole.
- **Test.** `commands_made_to_collide_in_one_pool_are_spread_out_in_another`.

## Fetching history could get an honest mate ignored

- **Found** by reading the backfill as an attacker; no run has shown it. A block's changes can be longer than the 16 MiB that a peer's frame may be.
  A mate would have sent such a block all the same, and been ignored for half a second, votes and all. The next mate would then have been asked for it.
- **Fix.** An answer stops at a block of more than 12 MiB, without reading it (`5c580f2`). What lies before that block is not fetched.
- **Test.** `an_answer_stops_short_of_a_block_that_no_mate_would_take`.

## A lock that nobody else knew of stalled a group with no vote to spare

- **Found** by seed 8122025, one of 150,000. Three of ten were rejoining, so the quorum needed all the other seven, and the region was still stalled 15 s after the healing.
- **Cause.** One replica was locked on a block from round 0, and refused every other. Its mates learnt of the polka later, but Tendermint proposes a block again only if the polka
  was seen in its own round. So only that replica's turn, one round in ten, could succeed. And three of the ten turns were the rejoining seats', each waited out for five seconds.
- **Fix.** From round 2, a proposer offers the last block that it knows a polka for, and a refusal carries that polka. After round 0, a seat that has asked to rejoin is not waited for.
  The seed now recovers in 1.6 s, and 7307745, which had passed in 12.2 s, in 2.1.
- **Tests.** `a_block_that_a_mate_may_be_locked_on_is_proposed_again_though_its_polka_came_late`, `a_proposer_that_has_asked_to_rejoin_is_not_waited_for`.

## More than f liars in one group could hang a whole server

- **Found** by the fuzz target `certified_frames`, as a timeout, once it had been made ten times faster.
- **Cause.** To join a later round, a replica walked Malachite's driver through each one between. With f+1 keys, liars can name round four billion. Their own group is lost
  anyway, but the honest server's other groups lost it too.
- **Fix.** It leaps, and rounds past 2^31 are ignored.
- **Test.** `more_than_f_liars_cannot_make_a_replica_count_through_billions_of_rounds`.

## Unexplained: a fork drill and three tests of commands failed once

- **Seen** in one run, near `1a21f74`: `more_than_f_colluders…` and three tests in `crates/baton/tests/commands`. Their logs were not kept.
- **Cause**, inferred and not proven: the machine's disk was full in that minute, and other work on it failed for that reason.
- **Nothing was changed.** The fork drill then passed eight times of eight, and all four have passed since, which does not rule out a rare bug.

## Stale copies used up a small quota

- **Found** by seed 3090814, once new commands and limits had changed what it draws. Ten commands were unanswered 15 s after the healing.
- **Cause.** During an outage, a client's lists had reached only the followers. Afterwards the client sent the commands again, and they were
  applied. The followers then passed on the old lists, and the leader had to include them. With a quota of two commands a tick, 40 copies that could
  only be answered `Replayed` took two seconds of it.
- **Fix.** A list leaves the mempool when a block holds one from the same client that is 30 ticks newer.

## Two replicas that were behind asked only each other for blocks

- **Found** by seed 4374, the only failure in 0..6000. Two of seven replicas installed 39 checkpoints each, fetched no block, and were still
  behind 15 s after the healing. The fork in that seed was in another region and played no part.
- **Cause**, proven by logging each answer. A two-faced leader kept its proposals from the two, so they had to fetch every block, and each came to ask
  the other. An empty answer starts the download of the newest checkpoint, but it did not make the replica turn to another mate. The download took about 550 ms
  and the group made a checkpoint every 400 ms. So the next empty answer always started another download: each asked the other 40 times in a row.
  One liar that answers with nothing could have done the same.
- **Fix.** An empty answer always costs a mate its turn. With only that changed, the same seed is healthy 29 ms after the healing.
- **Test.** `a_mate_whose_empty_answer_led_to_a_download_is_not_asked_for_the_blocks_after_it`.

## Lost lists turned a small quota into `OutOfOrder` answers

- **Found** by seed 1754 of the hard case in `quota.md`, which has the cause and the designs that were tried.
- **Fix.** After `OutOfOrder` a queue has one list in flight for its next 32 commands, and queues with nothing in flight get the quota first.
- **Tests.** `a_mempool_that_keeps_dropping_lists_does_not_turn_the_quota_into_out_of_order_answers`,
  `a_scarce_quota_goes_first_to_commands_that_do_not_depend_on_unanswered_ones`.

## Colluders that failed to fork

- **Found** by the drill of more than f colluders, which ended without a fork in 5 of 36 runs on a very busy machine. No promise broke.
- **Cause.** The liars' orders sometimes came after a block was proposed and before it committed. They then changed only their last votes, and
  were convicted. A convicted server used to get the lead back and try again, and now it does not. In made-up time, an order that was 40 ms late did it every time.
- **Fix.** The drill's assertions are unchanged. More than f colluders now agree beforehand on the block with which they begin.

## A stopping server freed its port before its disk

- **Found** by a test that restarts `baton up` as soon as the ports are free. Once it failed with "another server is using the data folder".
- **Cause,** by reading: the shell closed its sockets first, and never waited for the thread that writes checkpoints, which shares the folder's lock.
- **Fix.** It now ends that thread and lets go of the disk before it closes the port.

## A watch kept moving the entities that a quota had stopped

- **Found** by the outsider's seed 301, in its first run under `bloat`: G3 broke in 448 of 4,757 cases. Nothing was lost, and snapshots were exact.
- **Cause.** With no motion budget an entity stops at the end of its leg, and no event names it. The gateway sent only the entities that an event
  named, so a watcher went on moving this one at its old velocity.
- **Fix.** After a tick that ends with a motion budget used up, the gateway also sends those whose leg ended in it. That is one pass over the region's entities.
- **Test.** `a_watcher_is_told_when_an_entity_stops_for_lack_of_budget`.

## A region halted for good after a checkpoint was downloaded twice

- **Found** by seed 910026193.
- **Cause.** A replica downloaded a checkpoint, committed and voted, and was killed before the checkpoint's file was written. It downloaded one
  again, but it replayed its own log only at a start. So it never reached the block that only it had committed, and it may not vote below its
  logged votes. With one other member silent, the group waited for ever.
- **Fix.** A replica that is below its logged votes takes the next block from its own log, whenever that block follows its tip. Holding back
  votes until the file is written would also do, but would keep a returning replica out of its group for as long as its disk is busy.
- **Test.** `a_block_that_only_its_own_log_holds_is_replayed_after_a_checkpoint_is_downloaded_again`.

## A read of "now" missed the reader's own command

- **Found** by seed 912026979: tick 38, after an answer at tick 49. Two of the group's four clocks were slow.
- **Cause.** "Now" was the tick that is due by the groups' time, and more than f slow clocks set that time back.
- **Fix.** It is never earlier than the newest answer that the client has given its caller. `docs/promises.md` had said that clocks affect only speed,
  and now says what they can do.
- **The judge changed too.** It demanded that "now" be at most 2 s old whatever the clocks did, which no client can know when more than f are
  slow. It now adds the error of a group's (f+1)th slowest clock, and nothing when at most f are wrong. It also demands, as it did not before,
  that no read is older than an earlier answer to the same client.
  At first it took each clock's worst error ever, which excused too much. Now only faults within 5 s of each other count, and only for reads asked for within 5 s more.
- **Test.** `a_read_of_now_is_never_older_than_an_answer_that_the_client_has_had` and `a_clients_time_is_never_before_an_answer_that_it_has_had`.

## Commands for circling planes were never answered

- **Found** by the drill that goes from A to B to C to A, at `862af1a`: 32 of 1,000 commands stayed unanswered in a healthy world.
- **Cause.** The client had just learnt to space its tries for an entity that keeps crossing borders. The copy for an earlier owner started the gap,
  and so held back the copy for the present owner. Seed 931000300 found the same bug ([`window.md`](window.md#two-ways-to-miss-an-entity-for-ever)).
- **Fix.** Both copies leave together (`27cd024`). With that the drill passed 9 runs of 9. With only that taken out again, it failed 4 of 9 in the same way.
- **Test.** `a_command_that_is_sent_to_earlier_owners_is_also_sent_to_the_present_one`.

## An alert read a metric that a calm server did not have

- **Found** by `test_every_alert_is_tested_has_a_runbook_and_reads_metrics_that_exist`, an hour late, because only `cargo test` had been run.
- **Cause.** `region_throttled` had samples only for those who were throttled, and Prometheus leaves out a metric with none.
- **Fix.** A server always lists its own agency's quotas, with 0 or 1, and the alert counts only the ones.

## Claims for a stalled neighbour piled up without bound

- **Found** by reading.
- **Cause.** A stream slice can name 16,384 batches, and `open_ticks` keeps releases and verdicts within that. But claims added up to one batch in each tick for as long
  as a neighbour in the patch was stalled. In the end no slice of the backlog would have passed its check.
- **Fix.** No claims go to a neighbour that has left 2,048 batches unacknowledged. When it catches up it is sent every agency's sum, since a claim may have been withdrawn meanwhile.
- **Test.** `claims_for_a_stalled_neighbour_stop_and_are_restated_when_it_has_caught_up`.

## A replica on a small link never caught up

- **Found** by 16 of 201,000 seeds at `cd7c24d`: 7034832, 7065590, 7079226, 7102923, 7118710, 7125247, 7142159, 7162483, 7162515, 7177765, 7183925, and the towns
  1000000007206, 1000000007281, 1000000007293, 1000000007338 and 1000000007974. None was a halt. In each, an attacker made heavy blocks, and one server with a link of 2 to 5 MB/s had fallen behind.
- **Cause.** An answer of a megabyte took longer than its timeout, so the next mate was asked for the same, and all of them shared the link. Late answers were thrown away, or taken for a refusal of the
  next request. A replica was also sent batches that it had. [`requester.md`](requester.md#a-link-that-is-slower-than-the-timeout) has the designs and the figures.
- **The test was wrong too,** in six of them: the link could not have carried even one copy of what the attacker caused. The simulator now measures that, and widens such a link ([`testing.md`](../lab/suite/README.md)).
- **Tests.** `a_link_that_is_slower_than_the_timeout_is_not_filled_with_copies`, `an_answer_that_took_many_timeouts_is_taken_and_meanwhile_few_mates_are_asked`,
  `blocks_that_another_mate_gave_first_do_not_start_a_download`, `a_mate_is_not_given_the_batches_that_it_has`, `batches_that_have_yet_to_leave_are_not_sent_again_for_a_want`,
  `a_replica_that_is_behind_does_not_ask_a_neighbour_for_the_batches_that_its_blocks_hold`.

## A busy server answered a mate only once in a step

- **Found** by restoring a test to what it demanded before `84c2a5e`. After one long step a client had its six chunks, and a mate had one.
- **Cause.** One answer may wait for each mate and region, and the sender handed it over only at the end of a step.
- **Fix.** An answer is handed over at once if that mate has asked for more.
- **Test.** `a_server_too_busy_to_take_many_steps_still_gets_through_what_has_waited`.

## A mate could cut the time that a leader had to send its inputs

- **Found** by reading. No run has shown it.
- **Cause.** An outline says how large its inputs are, nothing signs that, and the first copy was kept. Early messages are taken in order of their senders' ids, so
  a liar could often be first, with a size of zero. A follower that still lacked a stampede's batches then gave up on an honest leader.
- **Fix.** Only the builder's word counts. Any other copy gets the longest wait, and the leader is still judged by the true size once the inputs have come.
- **Test.** `a_mate_that_passes_an_outline_on_first_cannot_cut_the_time_for_its_inputs`. Its first form passed without the fix: it used commands, which are waited for whatever their size.

## The simulator's bound on memory left out the longest lists

- **Found** by seeds 7170314, 7182108 and 7187329 at `cd7c24d`, in which a server held up to 15% more than the bound.
- **Cause.** The test. A room in the mempool that is not full takes one more list, however long, and the bound took that list to be at most 32 KiB in memory. The lie `frame`, which came later, sends lists that take 771 KiB.
  Each of those servers held about two of them, in a world whose rooms were a few kilobytes.
- **Fix.** The judge looks at the lists that a server holds, and counts the longest in each of a liar's own rooms as an ordinary one. Without a long list the bound is what it was.

## A leader that kept its proposals from f mates slowed every height to 300 ms

- **Found** by seed 2069317 at `47c725e`, with two pairs of twins at f = 2. The region went on, but often more than 600 ms behind, and its leader was never deposed.
- **Cause.** The two mates that got no proposal were too few to depose the leader. They learnt of each block only when the others repeated their votes, and until then the quorum needed the liars, who were late.
- **Fix.** A replica that sees f+1 prevotes for a block, and no proposal, asks its mates for the outline, and the answer brings the proposal too. Such a leader still costs a round trip in each height.
- **Test.** `the_prevotes_of_f_plus_1_mates_make_a_replica_ask_for_a_block_that_nobody_proposed_to_it`. In `a_replica_that_was_not_sent_the_proposal_gets_it_from_those_that_prevote_it` the answers to a probe now bring the proposal too.

## The simulator misjudged which mempools hold only one list

- **Found** by seed 7309917: 76 commands were unanswered after 15 s, and were being answered at two in every three ticks.
- **Cause.** The test. It gives a backlog more time if the mempool holds one list, and took that to mean 4,096 bytes or less. This one had 4,173, which is also less than any list takes.
- **Fix.** It compares the mempool with what each list of the backlog takes.

## A mate's probes filled the sender with echoes

- **Found** by reading, as were the next four. None of them was measured.
- **Cause.** Each probe queued an echo, which counted as 9 bytes and held far more. A mate that probed and did not read could queue nearly two million before
  its link was closed, and every round of bulk walked them all, at nobody's expense.
- **Fix.** One echo waits for each mate and region, and it leaves with the latest number. An echo always answered the earlier probes too, and a region's echoes
  always left in the next round, so none is later than it was. Moving it to the back at each probe, or closing the link at some count, could have hurt an honest mate on a full link.
- **Tests.** `one_echo_waits_for_each_region_and_it_is_the_latest_in_the_place_of_the_first`, and for the honest mate
  `an_echo_leaves_in_the_next_round_of_a_full_link_however_often_the_mate_probes`.

## A packed frame could hold 170,000 envelopes

- **Cause.** Only their length in Borsh was limited, and the shortest counts as 6 bytes but takes well over a hundred in memory.
- **Fix.** At most 4,096. That is derived from the two numbers by which an honest sender fills a frame, so it cannot reach it.
- **Test.** `a_packed_frame_has_a_limit_on_its_envelopes_that_the_shortest_honest_ones_stay_within`.

## Packing an answer to a server was free

- **Cause.** The asker paid when the answer was queued, and it is packed later.
- **Fix.** It pays for the packing then too, at the rate that a subscriber does. Chunks go plain, and cost what they did.
- **Test.** `a_mate_pays_for_the_packing_of_its_answers_unless_they_go_plain`.

## A caller that hung up escaped the gateway's limit on unanswered commands

- **Cause.** The request held the batch's room while another thread issued its commands. Hanging up gave the room back, and the thread went on.
- **Fix.** That thread holds the room, and hands it to the task that waits for the answers.
- **Test.** `a_batch_keeps_its_room_until_it_has_ended_though_its_caller_hangs_up_at_once`.

## A longer route was taken for a queue

- **Cause.** The queue is the rise in delay over the minimum of the last 10 to 20 s, and a new route raises the delay just as a queue does.
- **Not the fix.** A shorter memory would take a standing queue for the route, and so would forgetting the minimum whenever slowing down does not help, since
  the queue may be a sibling server's.
- **Fix.** A rise of more than any honest sender keeps, which stays level for a second, is the route. If that was wrong, the first shorter delay corrects it.
  A rise of under 40 ms still slows large flows for 10 to 20 s, as [`limits.md`](../docs/limits.md) says.
- **Test.** `a_longer_route_is_taken_for_a_queue_for_only_a_second`, on made-up delays. No drill changes a route.

## The test of the order of writes and syncs failed on a busy disk

- **Found** by `a_real_server_sends_nothing_between_a_write_to_its_log_and_the_sync`, in a whole run of the tests at `cd7c24d`.
- **Cause.** Since `ac91645` a server whose syncs take a millisecond hands them to another thread, and meanwhile sends what is on disk already.
  The test demanded that the writing thread syncs at once, and had passed only because the disk was quick.
- **The test was changed.** A write must be synced by its own thread before any other call, as before, or by another thread before the next write.
  A second test makes the disk slow. For a slow disk strace can no longer show that no vote leaves early, so that rests on `slow_disks.rs` and the simulator.
  Someone else checked the change. Their remarks that remain: neither test asserts which of the two ways was taken.

## Open

Each open bug has a file in [`bugs/`](bugs/README.md), a test that is expected to fail, and a line in [the README](../docs/known-issues.md).

### The latest sweeps

New seeds of all six kinds were run while the last fixes were made. Twenty of 155,300 did not pass, and each has a known cause, with a file in [`bugs/`](bugs/README.md).

| commit | seeds | did not pass |
| --- | --- | --- |
| `f53ebba` | 23,000 | R94 and R95, since fixed, and two of R30 |
| `07fab18` | 10,600 | R96, since fixed, and one of R30 |
| `10fd463` | 20,000 | two of R30 (1000087006006 and 1000087012003) |
| `1daee7c` | 5,000 | two of R30 |
| `fef1098` | 19,800 | R134 and R135, since fixed, and one of R30 |
| `e06f546` | 5,900 | none |
| `f5dbbff` | 16,000 | one of R30 (92015059) |
| `2069913` | 14,000 | one of R30 (1000093013037) |
| `5ebdd91` | 18,000 | one of R30 (2000094000012) |
| `ca21413` | 9,000 | one of R30 (1000095004005) |
| `f027fd4` | 14,000 | L52 (10096007187), and two of R30 (1000096000004 and 1000096013012) |

Another 1,404 seeds, all with forks, showed R141 twice, which has been fixed since.

### Seeds that still fail

The 72 seeds that this section named at `b7cb232` were run again, with eighteen that have failed since. Twenty-four of the 90 still fail, or need a larger link. None reports a breach of the audit.
One is [L52](bugs/L52-a-small-lateness-counted-twice.md): in 10096007187 an honest leader is deposed on a fast clock, though no link is limited.

The other twenty-three are [R30](bugs/R30-links-below-the-least.md). In each, an attacker hoards, bloats or frames, and an honest server's link is smaller than [a world needs](../docs/sizing.md#the-link).
Each passes with `--demanded-links`, which gives the links that are too small exactly the demanded size, and draws everything else as before.

| seed | what happens | the small link, MB/s | demanded |
| --- | --- | --- | --- |
| 40012829 | it recovers only once the link is made larger | 2.5 | 6.25 |
| 40074967 | the same | 2.1 | 6.25 |
| 40136331 | the same | 2.3 | 6.25 |
| 1000000000434 | the same | 2.4 | 6.25 |
| 1000086005001 | the same | 2.7 | 6.25 |
| 1000089014039 | the same | 2.0 | 6.25 |
| 1000095004005 | the same | 3.6, for two servers | 6.25 |
| 1000080005007 | the same | 2.1 | 12.5 |
| 1000085014017 | the same | 2.4 and 2.9 | 12.5 |
| 1000000032701 | a replica stays behind | 2.2, for it and another server | 6.25 |
| 1000096000004 | the same | 2.1 | 6.25 |
| 1000000030581 | the same | 2.3 | 12.5 |
| 2000000128934 | the same | 3.2 | 18.75 |
| 7007673 | an honest leader is deposed | 2.1, its own | 6.25 |
| 40021530 | the same | 2.0, for it and another server | 6.25 |
| 10001026271 | the same | 2.3, for it and another server | 6.25 |
| 40165286 | the same | 3.0, a mate's | 6.25 |
| 1000081017018 | the same | 3.7, a mate's | 6.25 |
| 88000290 | the same | 2.0, a mate's | 6.25 |
| 1000000000279 | a town's command waits 2.5 s | 2.2 and 2.7, each for two servers | 6.25 |
| 1000088004019 | a town's command waits 3.8 s | 2.3 | 6.25 |
| 1000000007338 | a town's car waits at a border | 3.3, for two servers | 6.25 |
| 1000080015037 | a read times out | 2.2 to 5.6, each for two servers | 6.25 |

A replica stays behind, where the others get a larger link, if first copies fill less than three quarters of its link. In those four they fill 63 to 73%.
Which seeds with such links fail shifts with every change. 10001102352 (2.7 MB/s of 18.75) and 1000085010012 (3.6 of 6.25) lately failed and now pass, which is no fix. Both pass on the demanded links too, and so did 200 new towns.

The other 66 pass, but a seed takes another course after any change, so that alone proves little. Where a seed's cause was found and fixed, the bug's file names a test that does not depend on a seed.
1000000032879 was the last whose wait had no known cause, and is [R110](bugs/R110-a-chase-that-rested.md). The outside check's seed 3001 was [G20](bugs/G20-lone-replica.md), and [has passed since](outside-runs.md).

### Tests and judges that are less strict than they were, or than they should be

- A leader that withholds its echoes may leave an input out of 16 blocks and not 3 (`fairness.rs`), though no longer again and again ([L4](bugs/L4-no-echo.md)). The 3 were wrong: with them an honest leader on a sound link is deposed as a censor
  when its mates forward three long lists at once, as `an_honest_leader_is_no_censor_while_long_lists_are_forwarded_to_it_over_a_sound_link` shows. Until the last list has come, no mate can tell it from a liar.
- The figures in `measured.rs` are no worse than at `801818b` again. Among overloaded mates a liar could be 340 ms late, because proposing ahead gave it a head start, and slow probes excused the queues that heartbeats had already measured.
  They now excuse one delay less, and it can be 270 and 590 ms late, where it was 270 and 740. [C23](bugs/C23-a-slow-leader-among-overloaded-mates.md) and later fixes brought that to 60 and 140. The lag under commands given only to a distant leader is 157 ms. It was 275 at `801818b`, and 147 for a while in between.
- The simulator widens a link that an attack has filled, to tell a small link from a halt. Such a seed does not pass.
- In a storm the roamer's `TimedOut` is excused at any time, though it must be given a snapshot of the whole world at the end.
- The drill always lengthens `outage_s`, so no drill meets the rule for long outages.
