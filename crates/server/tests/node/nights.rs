//! Servers rejoin and seats change in a pause, by blocks without ticks.

use std::collections::BTreeMap;

use baton_group::Path;

use crate::{chains::foreseen::LyingLeader, cluster::*, crews::*};

/// Returns the tick of the pause too.
fn paused(mut crews: Crews) -> (Crews, u32) {
    crews.change(ClockChange::Pause);
    crews.run_ms(2_000);
    let [tick] = crews.ticks()[..] else { panic!("{:?}", crews.ticks()) };
    (crews, tick)
}

fn resume(crews: &mut Crews) {
    crews.change(ClockChange::Resume(None));
    crews.run_ms(3_000);
    crews.assert_level();
}

#[track_caller]
fn assert_votes(crews: &Crews, server: u16) {
    let replicas = crews.node(server).status().replicas;
    let is_whole = |it: &ReplicaStatus| it.standing == Standing::Voting && it.is_seated;
    assert!(!replicas.is_empty() && replicas.iter().all(is_whole), "{replicas:?}");
}

fn ask(crews: &mut Crews, server: u16, request: Request) -> Vec<Response> {
    crews.testnet.deliver(ServerId(server), LinkEvent::Frame(CLIENT, encode(&request).into()));
    crews.run_ms(300)
}

fn headers(responses: Vec<Response>) -> Vec<Hashed<Header>> {
    let header = |it| if let Response::Block(it) = it { Some(it.header().clone()) } else { None };
    responses.into_iter().filter_map(header).collect()
}

#[test]
fn every_disk_in_turn_is_lost_and_rejoins_in_one_pause_and_no_tick_is_played() {
    let (mut crews, tick) = paused(Crews::new());
    for server in 0..8 {
        crews.wipe(server);
        crews.run_ms(6_000);
        assert_votes(&crews, server);
        assert_eq!(crews.ticks(), [tick]);
    }
    let height = crews.replica(5, ABROAD).height;
    crews.run_ms(60_000);
    assert_eq!(crews.replica(5, ABROAD).height, height, "the group is at rest again");
    crews.switch_off(7);
    resume(&mut crews);
}

#[test]
fn a_disk_rejoins_while_the_world_waits_for_a_planned_resume() {
    let (mut crews, tick) = paused(Crews::new());
    crews.submit(&Request::Motion(crews.agreed(ClockChange::Resume(None), 20_000_000)));
    crews.run_ms(1_000);
    crews.wipe(5);
    crews.run_ms(18_000);
    assert_votes(&crews, 5);
    assert_eq!(crews.ticks(), [tick]);
    crews.run_ms(2_000);
    crews.assert_level();
}

/// The new disk fetches the blocks before the pause from mates, across the heights that have no tick.
#[test]
fn readers_get_one_chain_of_ticks_across_a_pause_even_from_a_disk_that_was_lost_after_it() {
    let (mut crews, tick) = paused(Crews::with(|Charter { limits, .. }| {
        (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (30, 5);
    }));
    let subscribe = |from| Request::Subscribe { region: ABROAD, from: Some(Tick(from)) };
    let mut live = headers(ask(&mut crews, 4, subscribe(tick)));
    crews.wipe(5);
    live.extend(headers(crews.run_ms(6_000)));
    crews.change(ClockChange::Resume(None));
    live.extend(headers(crews.run_ms(5_000)));
    assert!(live[1].height > live[0].height.next());
    ask(&mut crews, 4, Request::Unsubscribe { region: ABROAD });
    for server in [6, 7, 4, 5] {
        crews.wipe(server);
        crews.run_ms(6_000);
        assert_votes(&crews, server);
    }
    crews.switch_off_for(100, 5..6);
    crews.run_ms(1_000);
    assert_votes(&crews, 5);
    let stored = headers(ask(&mut crews, 5, subscribe(tick)));
    assert_eq!(stored[..live.len()], live);
    for pair in stored.windows(2) {
        assert_eq!(
            (pair[1].parent, pair[1].first_tick),
            (pair[0].hash(), pair[0].last_tick.next())
        );
    }
    let answers = ask(&mut crews, 6, Request::Run { region: ABROAD, from: Tick(tick) });
    let packed = answers.iter().find_map(|it| match it {
        Response::Run { packed, .. } => Some(packed),
        _ => None,
    });
    let run = Run::unpack(&crews.fixture.world, packed.unwrap()).unwrap();
    assert!(run.blocks().count() > 2);
    Verifier::new(crews.fixture.world.clone()).run(run).unwrap();
}

#[test]
fn a_seat_is_handed_over_in_a_pause_whichever_server_is_dead() {
    for dead in 4..8 {
        let (mut crews, tick) = paused(Crews::new());
        crews.switch_off(dead);
        crews.switch_on(SPARE);
        crews.reseat(0);
        crews.run_ms(10_000);
        assert_votes(&crews, SPARE);
        assert_eq!(crews.ticks(), [tick]);
        crews.switch_off(dead.max(5));
        resume(&mut crews);
    }
}

#[test]
fn a_second_seat_changes_in_the_same_pause_by_the_closing_that_a_status_shows() {
    let (mut crews, tick) = paused(Crews::new());
    crews.switch_on(SPARE);
    crews.reseat(0);
    crews.run_ms(10_000);
    assert!(crews.node(4).status().replicas.is_empty(), "the leaver has let go");
    let key = SecretKey::from_seed([77; 32]).public();
    let clauses = vec![
        Clause::AddServer { agency: AgencyId(1), key, address: "127.0.0.3:1".into() },
        Clause::Reseat { region: ABROAD, seat: Seat(1), server: ServerId(9) },
    ];
    let amendment = Amendment::to(crews.fixture.world.edition(), clauses);
    let closings = crews.node(6).status().closings;
    let bill = Bill { closings, ..crews.fixture.bill(amendment, &[0, 1, 2, 3]) };
    Verifier::new(crews.fixture.world.clone()).bill(&bill).unwrap();
    assert_eq!(crews.ticks(), [tick]);
    resume(&mut crews);
    assert!(crews.node(6).status().closings.is_empty(), "readers get the new roster's blocks");
}

/// It asks some mates or all, with a new nonce each time.
#[test]
fn a_liar_that_asks_to_rejoin_all_night_gets_few_blocks_and_delays_no_other_rejoin() {
    for asked in [&[5][..], &[5, 6], &[5, 6, 7]] {
        let (mut crews, tick) = paused(Crews::new());
        let ReplicaStatus { height: before, leader, .. } = crews.replica(5, ABROAD);
        for n in 0..=255 {
            let rejoin = Message::Rejoin(Rejoin { seat: Seat(0), nonce: Hash([n; 32]) });
            let forged = Message::Rejoin(Rejoin { seat: Seat(3), nonce: Hash([n; 32]) });
            let message = if n % 4 == 0 { forged } else { rejoin };
            asked.iter().for_each(|to| crews.tell(4, *to, ABROAD, message.clone()));
            crews.run_ms(500);
        }
        let blocks = crews.replica(5, ABROAD).height.since(before);
        assert!(blocks <= 25 * asked.len() as u32, "{blocks} blocks");
        assert_eq!(crews.replica(5, ABROAD).leader, leader);
        let rejoins = |crews: &Crews| crews.node(7).paths().get(&Path::Rejoined).copied();
        crews.wipe(7);
        crews.run_ms(5_000);
        assert_eq!((rejoins(&crews), crews.ticks()), (Some(1), vec![tick]));
        crews.switch_off(4);
        resume(&mut crews);
    }
}

/// It asks one mate, and once that wants a block, puts a request in another's name in the place of its own.
#[test]
fn a_liar_that_takes_its_requests_back_gets_a_block_a_minute_and_delays_no_other_rejoin() {
    let (mut crews, _) = paused(Crews::new());
    let grind = |crews: &mut Crews, seconds: u32| {
        let before = crews.replica(5, ABROAD).height;
        for n in 0..10 * seconds {
            let (asked, nonce) = (5 + n as u16 % 3, Hash::of(Domain::Root, &(before, n)));
            for seat in [Seat(0), Seat(2)] {
                crews.tell(4, asked, ABROAD, Message::Rejoin(Rejoin { seat, nonce }));
                crews.run_ms(5);
            }
            let idle = Message::Idle(crews.replica(asked, ABROAD).height.next());
            (5..8).for_each(|to| crews.tell(4, to, ABROAD, idle.clone()));
            crews.run_ms(90);
        }
        crews.replica(5, ABROAD).height.since(before)
    };
    let at_once = grind(&mut crews, 20);
    assert!((10..=64).contains(&at_once), "{at_once} blocks");
    assert_eq!(grind(&mut crews, 180), 3);
    crews.wipe(7);
    crews.run_ms(100);
    grind(&mut crews, 5);
    assert_votes(&crews, 7);

    // A second loss waits its turn, but the liar cannot keep it out.
    grind(&mut crews, 20);
    crews.wipe(7);
    crews.run_ms(100);
    grind(&mut crews, 185);
    assert_votes(&crews, 7);
}

/// The second region's request is held up, as if that region were slow to catch up.
#[test]
fn a_liar_cannot_spend_the_blocks_that_a_first_rejoin_needs_for_a_later_region() {
    let (mut crews, _) = paused(Crews::new());
    let leader = crews.replica(0, HOME).leader.0;
    let [liar, lost] = [1, 2].map(|n| u16::from((leader + n) % 4));
    crews.wipe(lost);
    for n in 0..250 {
        let rejoin = Rejoin { seat: Seat(liar as u8), nonce: Hash::of(Domain::Root, &n) };
        for to in (0..4).filter(|it| ![liar, lost].contains(it)) {
            crews.tell(liar, to, HOME, Message::Rejoin(rejoin));
            crews.tell(liar, to, HOME, Message::Idle(crews.replica(to, HOME).height.next()));
        }
        crews.testnet.run_altering(std::time::Duration::from_millis(100), |_, to, frame| {
            if n < 200 && matches!(to, Link::Server(_)) {
                let mut sent = decode::<PeerFrame>(frame).unwrap();
                let is_request = |it: &Message| matches!(it, Message::Rejoin(_));
                sent.envelopes.retain(|it| it.region != BORDERING || !is_request(&it.message));
                *frame = encode(&sent).into();
            }
        });
        if n == 199 {
            assert_eq!(crews.replica(lost, BORDERING).standing, Standing::Rejoining);
        }
    }
    assert_votes(&crews, lost);
}

#[test]
fn a_leader_cannot_put_off_a_change_of_seats_by_true_blocks_that_hold_nothing() {
    let (mut crews, _) = paused(Crews::new());
    let liar = LyingLeader::of(&mut crews, ABROAD);
    let witness = liar.mates[2];
    let before = crews.replica(witness, ABROAD).height;
    crews.switch_on(SPARE);
    crews.reseat(0);
    let mut proposed = 0;
    for _ in 0..10_000 {
        let ReplicaStatus { height, edition, .. } = crews.replica(witness, ABROAD);
        if edition == EditionId::FIRST && proposed <= height.since(before) + 1 {
            proposed += 1;
            liar.propose(&mut crews, &liar.mates, &liar.foresee(proposed, &[]));
        }
        crews.run_ms(1);
    }
    assert_votes(&crews, SPARE);
    assert!((3..10).contains(&proposed), "the liar has proposed at {proposed} heights");
}

#[test]
fn a_liar_that_asks_for_blocks_between_two_reconfigurations_does_not_put_off_the_second() {
    let (mut crews, _) = paused(Crews::new());
    crews.switch_off(4);
    // They seat no newcomer, whose own request would refill the bucket.
    for edition in [1, 2] {
        let quotas = Quotas { entities_max: 70 + edition, ..Quotas::DEFAULT };
        let clause = Clause::Quotas { agency: AgencyId(1), quotas };
        let amendment = Amendment::to(crews.fixture.world.edition(), vec![clause]);
        crews.submit(&Request::Bill(crews.fixture.bill(amendment, &[0, 1, 2, 3]).into()));
        crews.run_ms(3_000);
        assert_eq!(crews.replica(5, ABROAD).edition.index(), edition as usize);
        for n in 0..50 {
            let rejoin = Message::Rejoin(Rejoin { seat: Seat(0), nonce: Hash([n; 32]) });
            (5..8).for_each(|to| crews.tell(4, to, ABROAD, rejoin.clone()));
            crews.run_ms(100);
        }
    }
}

/// It is kept from the leader, whose blocks for another's requests therefore leave it out, as a liar's would.
#[test]
fn a_request_that_the_leader_leaves_out_is_taken_all_the_same() {
    let (mut crews, _) = paused(Crews::new());
    let leader = 4 + u16::from(crews.replica(5, ABROAD).leader.0);
    let [lost, other] = [1, 2].map(|n| 4 + (leader + n) % 4);
    crews.wipe(lost);
    for n in 0..8 {
        let rejoin = Rejoin { seat: Seat(other as u8 - 4), nonce: Hash([n; 32]) };
        (4..8).for_each(|to| crews.tell(other, to, ABROAD, Message::Rejoin(rejoin)));
        crews.run_screening(100, |from, to, it| {
            (from, to) != (lost, leader) || !matches!(it, Message::Rejoin(_))
        });
    }
    assert_eq!(crews.node(lost).paths().get(&Path::Rejoined), Some(&1));
}

#[test]
fn a_liar_that_asks_one_seat_to_rejoin_and_falls_silent_costs_the_leader_nothing_at_the_resume() {
    for asked in 0..3 {
        let (mut crews, _) = paused(Crews::new());
        let leader = crews.replica(5, ABROAD).leader;
        let [asked, liar] = [asked, 3].map(|n| (leader.0 + n) % 4);
        let rejoin = Rejoin { seat: Seat(liar), nonce: Hash([1; 32]) };
        let [asked, liar] = [asked, liar].map(|seat| 4 + u16::from(seat));
        crews.tell(liar, asked, ABROAD, Message::Rejoin(rejoin));
        crews.run_ms(10);
        crews.switch_off(liar);
        crews.run_ms(5_000);
        resume(&mut crews);
        assert_eq!(crews.replica(asked, ABROAD).leader, leader);
    }
}

#[test]
fn a_resume_that_comes_while_a_block_without_ticks_is_half_decided_is_not_held_up() {
    for lost in [VoteKind::Prevote, VoteKind::Precommit] {
        let (mut crews, _) = paused(Crews::new());
        crews.wipe(5);
        let passes =
            |_, _, message: &Message| !matches!(message, Message::Vote(it) if it.vote.kind == lost);
        crews.run_screening(4_000, passes);
        crews.change(ClockChange::Resume(None));
        crews.run_screening(400, passes);
        crews.run_ms(3_000);
        crews.assert_level();
        assert_votes(&crews, 5);
    }
}

fn is_no_proposal(_: u16, _: u16, message: &Message) -> bool {
    !matches!(message, Message::Vote(it) if matches!(it.vote.kind, VoteKind::Proposal { .. }) && it.vote.region == ABROAD)
}

/// The liar has asked for a block, and casts no vote. Each round fails, until the resume finds the group in some.
fn failing_for(ms: u64) -> (Crews, u16) {
    let (mut crews, _) = paused(Crews::new());
    let leader = crews.replica(5, ABROAD).leader;
    let rejoin = Rejoin { seat: Seat((leader.0 + 2) % 4), nonce: Hash([1; 32]) };
    let liar = 4 + u16::from(rejoin.seat.0);
    crews.switch_off(liar);
    (4..8).for_each(|to| crews.tell(liar, to, ABROAD, Message::Rejoin(rejoin)));
    crews.run_screening(ms, is_no_proposal);
    (crews, 4 + u16::from(leader.0))
}

#[test]
fn rounds_that_have_failed_in_a_pause_cost_the_leader_nothing_at_the_resume() {
    for ms in (500..6_000).step_by(250) {
        let (mut crews, leader) = failing_for(ms);
        crews.change(ClockChange::Resume(None));
        crews.run_screening(150, is_no_proposal);
        crews.run_ms(4_000);
        crews.assert_level();
        assert_eq!(crews.replica(leader, ABROAD).leader_changes, 0, "after {ms} ms");
    }
}

#[test]
fn a_dead_proposer_is_not_awaited_the_longer_for_rounds_that_have_failed_all_night() {
    let (mut crews, _) = failing_for(600_000);
    let mut first_seen = BTreeMap::new();
    for ms in (0..120_000).step_by(100) {
        crews.run_screening(100, |from, to, message| {
            if let Message::Vote(SignedVote { vote, .. }) = message {
                first_seen.entry((vote.region, vote.round, vote.kind)).or_insert(ms);
            }
            is_no_proposal(from, to, message)
        });
    }
    // The dead seat proposes in every fourth round, from round 2.
    let wait_in = |round: Round| {
        let began = first_seen.get(&(ABROAD, round.minus(1), VoteKind::Precommit))?;
        Some(first_seen.get(&(ABROAD, round, VoteKind::Prevote))? - began)
    };
    let waits = Vec::from_iter((2..1_000).step_by(4).map(Round).filter_map(wait_in));
    assert!(waits.len() > 1 && waits.iter().all(|ms| *ms < 2_000), "{waits:?}");
}
