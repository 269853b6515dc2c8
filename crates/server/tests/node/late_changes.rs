//! The council halts while it votes on a change, and goes on after the change's time.

use baton_group::{CouncilMessage, UNLOCKED, Unlock};

use crate::{cluster::*, crews::*};

const FASTER: ClockChange = ClockChange::Speed(Speed::FASTEST);

fn is_vote(message: &Message, kind: VoteKind) -> bool {
    matches!(message, Message::Council(CouncilMessage::Vote(it, _)) if it.vote.kind == kind)
}

fn is_proposal(message: &Message) -> bool {
    let Message::Council(CouncilMessage::Vote(signed, _)) = message else { return false };
    matches!(signed.vote.kind, VoteKind::Proposal { .. })
}

/// Every seat prevotes the change, but only these hear of that, and lock on it.
fn halt_with_locks(crews: &mut Crews, change: ClockChange, locked: &[u16], ms: u64) -> Request {
    let motion = Request::Motion(crews.agreed(change, 200_000));
    crews.submit(&motion);
    crews.run_screening(ms, |_, to, it| {
        !is_vote(it, VoteKind::Precommit)
            && (locked.contains(&to) || !is_vote(it, VoteKind::Prevote))
    });
    motion
}

/// Lets the council decide, and returns whether that has changed which tick was due beforehand.
fn changes_the_past(crews: &mut Crews) -> bool {
    let (motions, unix_us) = (crews.entry(4).motions, crews.unix_us());
    let due = crews.entry(4).schedule.tick_at(unix_us);
    crews.run_ms(6_000);
    assert_eq!(crews.entry(4).motions, motions + 1);
    crews.entry(4).schedule.tick_at(unix_us) != due
}

/// Lets the council decide. Each seat must say by how many ticks its clock has then leapt, until the next change.
fn assert_leap_is_reported(crews: &mut Crews) {
    let old = crews.entry(1).schedule.clone();
    let is_decided = (0..6_000).any(|_| {
        crews.run_ms(1);
        crews.entry(1).motions == 1
    });
    assert!(is_decided);
    let now_us = crews.unix_us();
    let leap = crews.entry(1).schedule.tick_at(now_us).since(old.tick_at(now_us));
    crews.run_ms(100);
    let said = |crews: &Crews| [1, 2, 3].map(|seat| crews.node(seat).status().caught_up_ticks);
    assert!(leap > 100 && said(crews).iter().all(|it| it.abs_diff(leap) <= 2), "{leap}");
    let pause =
        crews.node(1).clock().draft(&crews.fixture.world, ClockChange::Pause, now_us + 500_000);
    crews.submit(&Request::Motion(crews.fixture.agree(pause)));
    crews.run_ms(2_000);
    assert_eq!(said(crews), [0; 3]);
}

#[test]
fn an_overdue_change_is_dated_afresh_or_refused_if_a_quorum_has_not_locked_on_it() {
    for locked in [&[][..], &[0], &[1], &[2], &[3]] {
        for (ms, refusal) in [(3_000, None), (12_000, Some(ScheduleError::RewritesPast))] {
            let mut crews = Crews::new();
            halt_with_locks(&mut crews, FASTER, locked, ms);
            assert!(!changes_the_past(&mut crews), "{locked:?} were locked for {ms} ms");
            assert_eq!(crews.entry(4).decision.unwrap().refusal, refusal);
            assert!((0..4).all(|seat| crews.node(seat).status().caught_up_ticks == 0));
        }
    }
}

#[test]
fn an_overdue_change_keeps_its_time_only_if_the_locked_seats_and_the_liars_are_a_quorum() {
    for seats in [7, 8, 10, 11, 12] {
        for fewer in [1, 0] {
            let mut crews = Crews::with_council_of(seats);
            let council = crews.fixture.world.edition().council().clone();
            let locked = council.servers().iter().take(council.quorum() - council.faults() - fewer);
            let locked = Vec::from_iter(locked.map(|it| it.0));
            halt_with_locks(&mut crews, FASTER, &locked, 3_000);
            assert_eq!(changes_the_past(&mut crews), fewer == 0, "{locked:?} of {seats}");
        }
    }
}

#[test]
fn a_resume_on_which_one_seat_locked_before_a_power_cut_does_not_begin_in_it() {
    for locked in 0..4 {
        let mut crews = Crews::new();
        crews.change(ClockChange::Pause);
        crews.run_ms(1_000);
        let motion = halt_with_locks(&mut crews, ClockChange::Resume(None), &[locked], 200);
        crews.switch_off_for(5_000, 0..8);
        crews.submit(&motion);
        assert!(!changes_the_past(&mut crews), "seat {locked} was locked");
        assert_eq!(crews.last_ticks(), [None]);
    }
}

/// Each seat hears too few prevotes for the change, and precommits nothing. The last comes just afterwards.
#[test]
fn an_overdue_change_whose_polka_came_in_time_is_dated_afresh_if_nobody_locked_on_it() {
    let mut crews = Crews::new();
    let late = (crews.entry(0).height.0 as u16 + 2) % 4;
    crews.submit(&Request::Motion(crews.agreed(FASTER, 1_000_000)));
    let mut kept_back = Vec::new();
    crews.run_screening(1_000, |from, to, it| {
        let is_kept = is_vote(it, VoteKind::Prevote) && from != late && from == (to + 1) % 4;
        kept_back.extend(is_kept.then(|| (from, to, it.clone())));
        let is_proposal = is_vote(it, VoteKind::Proposal { polka: None });
        !(is_kept || is_vote(it, VoteKind::Precommit) || (is_proposal && to == late))
    });
    kept_back.into_iter().for_each(|(from, to, vote)| crews.tell(from, to, HOME, vote));
    crews.run_screening(3_000, |_, _, it| !is_vote(it, VoteKind::Precommit));
    assert!(!changes_the_past(&mut crews));
}

/// The fourth seat says that it is unlocked, and dies. The quorum then needs the seat that had locked.
#[test]
fn a_lock_that_a_quorum_has_shown_to_be_alone_does_not_keep_an_overdue_change() {
    for (locked, dead) in [(0, 1), (1, 3), (2, 1), (3, 0)] {
        let mut crews = Crews::new();
        halt_with_locks(&mut crews, FASTER, &[locked], 3_000);
        crews.run_screening(600, |_, _, it| !is_proposal(it));
        crews.switch_off(dead);
        assert!(!changes_the_past(&mut crews), "{locked} was locked, and {dead} died");
    }
}

/// Rounds fail for a minute, though every seat answers.
#[test]
fn no_number_of_failed_rounds_keeps_an_overdue_change_that_nobody_can_have_committed() {
    let mut crews = Crews::new();
    halt_with_locks(&mut crews, FASTER, &[0], 3_000);
    crews.run_screening(60_000, |_, _, it| !is_proposal(it));
    crews.run_ms(10_000);
    assert_eq!(crews.entry(4).decision.unwrap().refusal, Some(ScheduleError::RewritesPast));
}

#[test]
fn a_locked_seat_never_says_that_it_is_unlocked() {
    let mut crews = Crews::new();
    halt_with_locks(&mut crews, FASTER, &[0, 1], 3_000);
    let mut unlocked = std::collections::BTreeSet::new();
    crews.run_screening(5_000, |from, _, it| {
        if let Message::Council(CouncilMessage::Vote(signed, _)) = it {
            unlocked.extend((signed.vote.value == Some(UNLOCKED)).then_some(from));
        }
        !is_proposal(it)
    });
    assert_eq!(Vec::from_iter(unlocked), [2, 3]);
}

/// Seat 0 alone has the certificate. It then lies that the rest are unlocked, with its own seal.
#[test]
fn a_liar_cannot_unlock_the_seats_from_a_change_that_is_in_force() {
    let mut crews = Crews::new();
    let vote = crews.entry(0).vote_on_next(Round(0), VoteKind::Precommit, Some(UNLOCKED));
    let key = &crews.fixture.server_keys[0];
    let seal = Seal::all(key, crews.fixture.world.id(), 1, &[vote.hash()]).remove(0);
    crews.change(FASTER);
    crews.run_screening(3_000, |from, to, it| match it {
        Message::Clock(_) => from != 0,
        _ => to == 0 || !is_vote(it, VoteKind::Precommit),
    });
    let confirmed = crews.entry(0).schedule.clone();
    crews.switch_off(0);
    for seats in [&[0][..], &[0, 0, 0], &[0, 1, 2]] {
        let seals = Vec::from_iter(seats.iter().map(|it| (Seat(*it), seal.clone())));
        for to in 1..4 {
            let unlock = CouncilMessage::Unlock(Unlock { vote, seals: seals.clone() });
            crews.tell(0, to, HOME, Message::Council(unlock));
        }
    }
    crews.run_ms(10_000);
    assert_eq!((confirmed.number(), &crews.entry(4).schedule), (1, &confirmed));
}

/// No proposal gets through for the first rounds after the halt, though every seat answers.
#[test]
fn seats_do_not_give_way_to_an_overdue_change_because_rounds_have_failed_for_another_reason() {
    for locked in 0..4 {
        let mut crews = Crews::new();
        let motion = halt_with_locks(&mut crews, FASTER, &[locked], 3_000);
        crews.run_screening(6_000, |_, _, it| match it {
            Message::Council(CouncilMessage::Vote(it, _)) => {
                !matches!(it.vote.kind, VoteKind::Proposal { .. })
            }
            _ => true,
        });
        crews.submit(&motion);
        assert!(!changes_the_past(&mut crews), "seat {locked} was locked");
    }
}

/// It hears no proposal, and so prevotes nothing in every round but its own.
#[test]
fn a_seat_that_refuses_every_entry_does_not_keep_the_others_from_giving_way() {
    for (locked, deaf) in [(0, 1), (0, 2), (1, 0), (2, 3), (3, 1)] {
        let mut crews = Crews::new();
        halt_with_locks(&mut crews, FASTER, &[locked], 3_000);
        crews.run_screening(10_000, |from, to, it| match it {
            Message::Council(CouncilMessage::Vote(it, _)) => {
                !(matches!(it.vote.kind, VoteKind::Proposal { .. }) && [from, to].contains(&deaf))
            }
            _ => true,
        });
        assert_eq!(crews.entry(4).motions, 1, "{locked} was locked, and {deaf} refused");
    }
}

/// The quorum needs a seat that is locked, so the others must give way.
#[test]
fn an_overdue_change_that_cannot_be_replaced_does_not_halt_the_council() {
    for (locked, dead) in [(&[0, 1][..], None), (&[0], Some(1)), (&[2], Some(3))] {
        let mut crews = Crews::new();
        halt_with_locks(&mut crews, FASTER, locked, 3_000);
        dead.into_iter().for_each(|server| crews.switch_off(server));
        crews.run_ms(10_000);
        assert_eq!(crews.entry(4).motions, 1, "{locked:?} were locked");
    }
}

/// Half a minute of failed rounds has made each one long, and a restart begins the wait for an unlock anew.
#[test]
fn a_council_that_needs_its_locked_seat_decides_within_15_s_of_the_end_of_a_storm() {
    let mut crews = Crews::new();
    halt_with_locks(&mut crews, FASTER, &[0], 3_000);
    crews.run_screening(30_000, |_, _, it| match it {
        Message::Council(CouncilMessage::Vote(it, _)) => {
            !matches!(it.vote.kind, VoteKind::Proposal { .. })
        }
        _ => true,
    });
    crews.switch_off(3);
    (0..3).for_each(|seat| crews.switch_off_for(1, seat..seat + 1));
    let seconds = (1..60).find(|_| {
        crews.run_ms(1_000);
        crews.entry(4).motions == 1
    });
    let seconds = seconds.expect("the council has halted");
    assert!(seconds <= 15, "it takes {seconds} s");
}

/// Seat 0 alone gets the precommits, and nothing more is heard of it. The rest hear just what they do in
/// the next test, so whatever makes that one pass is likely to fail this one.
#[test]
fn a_change_that_one_seat_had_in_force_in_time_is_not_moved_by_the_rest() {
    let mut crews = Crews::new();
    crews.change(FASTER);
    crews.run_screening(5_000, |from, to, it| match it {
        Message::Clock(_) => from != 0,
        _ => to == 0 || !is_vote(it, VoteKind::Precommit),
    });
    let confirmed = crews.entry(0).schedule.clone();
    assert_eq!((confirmed.number(), crews.entry(4).motions), (1, 0));
    crews.switch_off(0);
    crews.run_ms(6_000);
    assert_eq!(crews.entry(4).schedule, confirmed);
}

#[test]
fn an_overdue_change_on_which_every_seat_has_locked_is_said_to_be_late() {
    let mut crews = Crews::new();
    halt_with_locks(&mut crews, FASTER, &[0, 1, 2, 3], 5_000);
    crews.switch_off(0);
    assert_leap_is_reported(&mut crews);
}

/// One seat alone locks in round 0. It alone gets the polka of a fresh entry in round 2, just after it has
/// precommitted nothing there. That change grows overdue too, and then the quorum needs this seat.
#[test]
fn a_seat_that_is_locked_on_one_entry_and_has_the_polka_of_another_does_not_halt_the_council() {
    let mut crews = Crews::new();
    let first = crews.entry(0).height.0 as u16 % 4;
    let (locked, dead) = ((first + 3) % 4, (first + 1) % 4);
    crews.change(FASTER);
    let (mut kept_back, mut is_past) = (Vec::new(), false);
    for _ in 0..1_000 {
        crews.run_screening(10, |from, to, message| match message {
            Message::Council(CouncilMessage::Polka(_) | CouncilMessage::Unlock(_)) => false,
            Message::Council(CouncilMessage::Vote(it, _)) => {
                let Vote { round, kind, .. } = it.vote;
                is_past |= from == locked && round > Round(2);
                match (round.0, kind) {
                    (0, VoteKind::Proposal { .. }) => to != dead,
                    (0, VoteKind::Prevote) => from != locked,
                    // They would unlock that seat.
                    (..3, VoteKind::Precommit) => from != dead,
                    (1, VoteKind::Proposal { .. }) | (3.., _) => false,
                    (2, VoteKind::Prevote) if from != locked => {
                        let is_kept = from == if to == dead { first } else { dead };
                        kept_back.extend((is_kept && to == locked).then(|| message.clone()));
                        !is_kept
                    }
                    _ => true,
                }
            }
            _ => true,
        });
        if is_past {
            break;
        }
    }
    assert!(is_past && !kept_back.is_empty());
    kept_back.into_iter().for_each(|vote| crews.tell(dead, locked, HOME, vote));
    crews.run_screening(3_000, |_, _, it| !matches!(it, Message::Council(_)));
    crews.switch_off(dead);
    crews.run_ms(40_000);
    assert_eq!(crews.entry(4).motions, 1);
}
