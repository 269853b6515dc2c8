//! What a lying seat can do with votes that it keeps back, and what a power cut does to a seat's own.

use std::sync::{Arc, atomic::Ordering};

use baton_group::{ClockNews, CouncilMessage};
use baton_protocol::{ClockChange::*, testing::Fixture};
use baton_server::testing::{CachedDisk, Sent, at};

use crate::{bills::new_address, cluster::*, crews::*};

const LIAR: u16 = 1;
const HONEST: [u16; 3] = [0, 2, 3];

fn vote_in(message: &Message) -> Option<Vote> {
    let Message::Council(CouncilMessage::Vote(signed, _)) = message else { return None };
    Some(signed.vote)
}

/// Seat 0 hears nothing of the council for 15 s. The other three vote on this motion, and the liar keeps
/// back its own votes of these kinds, and all else that it would say of the clock. It is then switched
/// off. Returns what it has kept, and its last entry.
fn keep_back(
    crews: &mut Crews,
    motion: &Arc<SignedMotion>,
    kinds: &[VoteKind],
) -> (Vec<Message>, ClockEntry) {
    (1..4).for_each(|seat| crews.offer(0, seat, motion));
    keep_votes(crews, kinds)
}

/// The same for whatever business the seats have.
fn keep_votes(crews: &mut Crews, kinds: &[VoteKind]) -> (Vec<Message>, ClockEntry) {
    let mut kept = Vec::new();
    crews.run_screening(15_000, |from, to, message| {
        let is_of_clock =
            matches!(message, Message::Clock(_) | Message::Council(_) | Message::Editions(_));
        let is_shown = vote_in(message).is_some_and(|it| !kinds.contains(&it.kind));
        let is_kept = is_of_clock && from == LIAR && !is_shown;
        if is_kept && !kept.contains(message) {
            kept.push(message.clone());
        }
        !(is_kept || (is_of_clock && to == 0))
    });
    let last = crews.entry(LIAR).clone();
    crews.switch_off(LIAR);
    (kept, last)
}

/// The liar alone has a polka for the motion, and has precommitted.
fn keep_polka(crews: &mut Crews, motion: &Arc<SignedMotion>) -> Vec<Message> {
    let (kept, _) = keep_back(crews, motion, &[VoteKind::Prevote, VoteKind::Precommit]);
    let is_lock = |it: Vote| it.kind == VoteKind::Precommit && it.value.is_some();
    assert!(kept.iter().filter_map(vote_in).any(is_lock), "the liar has no polka");
    kept
}

/// The liar shows all that it has kept, and the motion too. No schedule may change.
#[track_caller]
fn bring_out_in_vain(crews: &mut Crews, kept: &[Message], motion: &Arc<SignedMotion>) {
    let settled = (crews.entry(0).motions, crews.node(0).schedule().clone());
    for to in 0..=SPARE {
        kept.iter().for_each(|message| crews.tell(LIAR, to, HOME, message.clone()));
    }
    crews.submit(&Request::Motion(motion.clone()));
    crews.run_ms(3_000);
    assert_eq!((crews.entry(0).motions, crews.node(0).schedule().clone()), settled);
    crews.assert_level();
}

#[test]
fn a_pause_whose_polka_was_kept_cannot_be_brought_out_by_way_of_a_group_that_was_off() {
    for off in [0..0, 4..8, 2..4] {
        let mut crews = Crews::new();
        let pause = crews.agreed(Pause, 2_000_000);
        let kept = keep_polka(&mut crews, &pause);
        crews.run_ms(3_000);
        crews.switch_off_for(50_000, off);
        bring_out_in_vain(&mut crews, &kept, &pause);
        assert_eq!(crews.last_ticks(), [None]);
    }
}

#[test]
fn a_resume_whose_polka_was_kept_cannot_be_brought_out_later_in_the_pause() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_ms(1_000);
    let (paused, resume) = (crews.ticks(), crews.agreed(Resume(None), 2_000_000));
    let kept = keep_polka(&mut crews, &resume);
    crews.run_ms(50_000);
    bring_out_in_vain(&mut crews, &kept, &resume);
    assert_eq!(crews.ticks(), paused);
}

/// Its time has yet to come, so the council carries it. A director then calls it off.
#[test]
fn a_planned_pause_whose_polka_was_kept_cannot_undo_a_later_change() {
    let mut crews = Crews::new();
    let pause = crews.agreed(Pause, 600_000_000);
    let kept = keep_polka(&mut crews, &pause);
    crews.run_ms(3_000);
    crews.change(Resume(None));
    crews.run_ms(100_000);
    bring_out_in_vain(&mut crews, &kept, &pause);
    assert_eq!((crews.entry(0).motions, crews.last_ticks()), (2, vec![None]));
}

/// Gives this seat of the council's group to another server of its agency.
fn submit_reseat(crews: &mut Crews, seat: u8, server: u16) {
    let (seat, server) = (Seat(seat), ServerId(server));
    let clauses = [HOME, BORDERING].map(|region| Clause::Reseat { region, seat, server });
    let edition = crews.fixture.world.edition();
    let mut bill = crews.fixture.bill(Amendment::to(edition, clauses.into()), &[0, 1, 2, 3]);
    for (closing, region) in bill.closings.iter_mut().zip([HOME, BORDERING]) {
        let header = Fixture::header(edition.id(), region, crews.replica(0, region).tick.0);
        *closing = crews.fixture.certify(header).into();
    }
    crews.submit(&Request::Bill(Arc::new(bill)));
}

fn reseat_at_home(crews: &mut Crews, seat: u8, server: u16) {
    submit_reseat(crews, seat, server);
    crews.run_ms(15_000);
}

/// Both seats that prevoted it leave the council.
#[test]
fn a_pause_whose_polka_was_kept_cannot_be_brought_out_after_two_amendments() {
    let mut crews = Crews::new();
    let pause = crews.agreed(Pause, 2_000_000);
    let kept = keep_polka(&mut crews, &pause);
    crews.run_ms(3_000);
    crews.switch_on(LIAR);
    reseat_at_home(&mut crews, 2, 6);
    reseat_at_home(&mut crews, 3, 7);
    assert_eq!(crews.entry(0).edition, EditionId(2));
    bring_out_in_vain(&mut crews, &kept, &pause);
    assert_eq!(crews.last_ticks(), [None]);
}

/// The liar alone has the certificate, and may have shown it to a director. So the two seats that
/// precommitted must hold to it, though it is by now too late for the motion, and there is a rival.
#[test]
fn a_pause_that_only_a_liar_has_seen_carried_outlasts_a_power_cut_and_a_rival() {
    // Each seat is the next to propose once.
    for (renewals, restarted) in (0..4).flat_map(|it| [(it, 0..0), (it, 2..4)]) {
        let mut crews = Crews::new();
        crews.run_ms(10_000 * renewals);
        let pause = crews.agreed(Pause, 2_000_000);
        let rival = crews.agreed(Speed(baton_protocol::Speed::SLOWEST), 60_000_000);
        let (_, seen) = keep_back(&mut crews, &pause, &[VoteKind::Precommit]);
        assert_eq!(seen.decision, Some(Decision { motion: pause.motion.hash(), refusal: None }));
        assert!(HONEST.iter().all(|seat| crews.entry(*seat).motions == 0));
        crews.switch_off_for(0, restarted);
        crews.submit(&Request::Motion(rival));
        crews.run_ms(10_000);
        let decisions = HONEST.map(|seat| crews.entry(seat).decision);
        assert_eq!(decisions, [seen.decision; 3], "after {renewals} renewals");
        crews.assert_level();
    }
}

/// The bill waits at every seat before the two that precommitted can reach the third.
#[test]
fn a_pause_that_only_a_liar_has_seen_carried_outlasts_an_amendment_that_replaces_the_liar() {
    let mut crews = Crews::new();
    let pause = crews.agreed(Pause, 60_000_000);
    let (_, seen) = keep_back(&mut crews, &pause, &[VoteKind::Precommit]);
    submit_reseat(&mut crews, 1, 5);
    crews.run_screening(15_000, |_, _, message| !matches!(message, Message::Council(_)));
    assert_eq!((crews.replica(0, HOME).edition, crews.entry(0).motions), (EditionId::FIRST, 0));
    crews.run_ms(40_000);
    assert_eq!((crews.entry(5).edition, crews.entry(5).decision), (EditionId(1), seen.decision));
    assert_eq!(crews.last_ticks(), [seen.schedule.last_tick().map(|it| it.0)]);
    crews.assert_level();
}

/// The liar may have shown it to anyone. After the power cut, only the seats' locks hold the bill.
#[test]
fn a_bill_that_only_a_liar_has_seen_enacted_outlasts_a_power_cut_and_a_rival() {
    let mut crews = Crews::new();
    // The liar gets a copy of the world to itself, so that the others do not learn what it learns.
    let ours = crews.fixture.world.clone();
    crews.fixture.world = ours.detached();
    crews.switch_off_for(0, LIAR..LIAR + 1);
    crews.fixture.world = ours;
    crews.run_ms(1_000);
    let [bill, rival] = [1, 2].map(|port| Arc::new(new_address(&crews, port)));
    crews.submit(&Request::Bill(bill.clone()));
    let (_, seen) = keep_votes(&mut crews, &[VoteKind::Precommit]);
    assert_eq!(
        (seen.act.as_deref(), crews.fixture.world.edition().id()),
        (Some(&bill.act()), EditionId::FIRST)
    );
    crews.switch_off_for(0, 0..1);
    crews.switch_off_for(0, 2..8);
    crews.submit(&Request::Bill(rival));
    crews.run_ms(10_000);
    assert_eq!(crews.fixture.world.edition().hash(), bill.amendment.hash());
}

/// Its disk is slow, and it loses power just as its vote leaves.
#[test]
fn no_power_cut_takes_back_a_vote_that_a_colleague_has_heard_of() {
    let (mut crews, disk) = (Crews::new(), Arc::new(CachedDisk::default()));
    disk.is_slow.store(true, Ordering::Relaxed);
    crews.change(Pause);
    crews.run_ms(1_000);
    crews.switch_off(2);
    for copy in [&disk.cache, &disk.durable] {
        copy.files().clone_from(&crews.disk(2).files());
    }
    crews.switch_on_with(2, disk.clone());
    crews.run_ms(1_000);
    let resume = crews.agreed(Resume(None), 2_000_000);
    crews.offer(LIAR, 2, &resume);
    // It is stepped by hand, since the test's network finishes every sync before a frame leaves.
    let (world, began, mut sent) = (&crews.fixture.world, crews.testnet.now, Sent::default());
    let cast = (0..1_000).find_map(|ms| {
        let now = at(world, Moment(began.0 + ms * 1_000));
        crews.testnet.now = now.steady;
        crews.testnet.machines[2].step(now, &mut sent).unwrap();
        let frames = sent.0.drain(..).filter_map(|(_, frame)| decode::<PeerFrame>(&frame).ok());
        frames.flat_map(|it| it.envelopes).find_map(|it| vote_in(&it.message))
    });
    crews.switch_off(2);
    crews.switch_on_with(2, disk.after_power_loss());
    let mut first = None;
    crews.run_screening(250, |from, _, message| {
        first = first.or(vote_in(message).filter(|_| from == 2));
        true
    });
    assert!(cast.is_some() && first == cast, "it cast {cast:?}, and then {first:?}");
}

#[test]
fn rivals_that_wait_for_a_quorum_cost_no_more_messages_than_one() {
    let told = [1, 10].map(|rivals| {
        let mut crews = Crews::new();
        [LIAR, 2, 4, 5, 6, 7].into_iter().for_each(|server| crews.switch_off(server));
        for n in 0..10 {
            let pause = crews.agreed(Pause, 2_000_000);
            (n < rivals).then(|| crews.offer(LIAR, 0, &pause));
            crews.run_ms(100);
        }
        let mut told = 0;
        crews.run_screening(10_000, |from, to, message| {
            told += u32::from((from, to) == (0, 3) && matches!(message, Message::Council(_)));
            true
        });
        told
    });
    // The motion and a vote or two, four times a second.
    assert!(told[0] == told[1] && (40..=120).contains(&told[0]), "{told:?}");
}

/// Agency 1 lies, and has come by the key of server 2, which has left the council.
#[test]
fn a_leavers_key_completes_no_quorum() {
    let mut crews = Crews::new();
    reseat_at_home(&mut crews, 2, 6);
    let last = crews.entry(0).clone();
    let schedule = last.schedule.changed(Pause, crews.unix_us()).unwrap();
    let mut forged = crews.fixture.entry_with(&last, schedule);
    let CertifiedEntry { entry, proof: EntryProof::Council(proof) } = Arc::make_mut(&mut forged)
    else {
        unreachable!()
    };
    let (vote, world) = (entry.vote(proof.round, VoteKind::Precommit), &crews.fixture.world);
    let stolen = Seal::all(&crews.fixture.server_keys[2], world.id(), 1, &[vote.hash()]).remove(0);
    proof.seals[2] = (Seat(2), stolen);
    let news = Message::Clock(ClockNews { entry: Some(forged), ..Default::default() });
    (0..8).for_each(|to| crews.tell(LIAR, to, HOME, news.clone()));
    crews.run_ms(1_000);
    assert_eq!((last.edition, crews.last_ticks()), (EditionId(1), vec![None]));
}
