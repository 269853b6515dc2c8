//! Faults at the limit of what the clock bears.

use baton_group::{ClockNews, CouncilMessage};
use baton_protocol::ClockChange::Pause;

use crate::{cluster::*, crews::*};

fn with_short_limits() -> Crews {
    Crews::with(|charter| (charter.limits.outage_s, charter.limits.lease_s) = (6, 6))
}

/// Only the council's messages get through, and the liar's commits are from before that.
#[test]
fn a_liar_that_doles_out_old_commits_does_not_have_an_outage_played() {
    let mut crews = with_short_limits();
    let halted = crews.replica(0, HOME).tick;
    for second in 1..15 {
        crews
            .run_screening(1_000, |_, _, it| matches!(it, Message::Council(_) | Message::Clock(_)));
        (0..4).for_each(|seat| crews.show_forged(5, seat, halted.plus(second)));
    }
    assert!(crews.node(0).clock().interrupted_at.is_some(), "it counts as running");
}

#[test]
#[should_panic(expected = "known issue K44")]
fn a_sound_group_plays_on_while_two_servers_of_the_council_are_dead() {
    let mut crews = with_short_limits();
    (0..2).for_each(|server| crews.switch_off(server));
    crews.run_ms(15_000);
    assert!(crews.replica(4, ABROAD).tick > Tick(280), "known issue K44: it stops at its lease");
}

/// The change is dated by the council's time, as a client dates it.
#[test]
fn a_council_whose_clocks_are_fast_carries_a_change() {
    let mut crews = Crews::new();
    crews.testnet.clock_errors_us[0..4].fill(30_000_000);
    crews.run_ms(3_000);
    crews.submit(&Request::Motion(crews.agreed(Pause, 32_000_000)));
    crews.run_ms(35_000);
    assert_eq!(crews.entry(0).decision.unwrap().refusal, None);
    assert_eq!(crews.ticks(), [crews.entry(0).schedule.last_tick().unwrap().0]);
}

/// Three of the four abroad hold the pause, so it is called final. Then the spare replaces one of them, and
/// hears of the clock only from server 5, which keeps the pause from it and from server 7.
#[test]
fn a_roster_that_is_seated_after_a_pause_was_planned_does_not_play_past_it() {
    let mut crews = Crews::new();
    let passes =
        |_, to, it: &Message| !([5, 7, SPARE].contains(&to) && matches!(it, Message::Clock(_)));
    crews.submit(&Request::Motion(crews.agreed(Pause, 15_000_000)));
    crews.run_screening(1_000, passes);
    let pause = crews.entry(0).schedule.last_tick().unwrap();
    assert_eq!([4, 6, 7].map(|server| crews.entry(server).motions), [1, 1, 0]);
    crews.reseat(0);
    crews.run_screening(1_000, passes);
    crews.switch_on(SPARE);
    crews.run_screening(16_000, passes);
    let replica = crews.replica(SPARE, ABROAD);
    assert_eq!((replica.edition, replica.tick), (EditionId(1), pause));
}

/// The council is cut off until its new log has outgrown the one that the group abroad holds.
fn rolled_back_after(change: ClockChange) -> (Crews, Schedule) {
    let mut crews = Crews::new();
    let old = [0, 1, 2, 3].map(|server| crews.disk(server).files().clone());
    crews.change(change);
    crews.run_ms(1_000);
    let confirmed = crews.entry(4).schedule.clone();
    assert_eq!(confirmed.number(), 1);
    (0..4).for_each(|server| crews.switch_off(server));
    (0..).zip(old).for_each(|(server, files)| *crews.disk(server).files() = files);
    (0..4).for_each(|server| crews.switch_on(server));
    crews.run_split(30_000, 0..4);
    crews.run_ms(5_000);
    (crews, confirmed)
}

#[test]
fn servers_that_hold_a_change_which_the_council_has_lost_keep_it_and_stop() {
    for change in [Pause, ClockChange::Speed(Speed::SLOWEST)] {
        let (mut crews, confirmed) = rolled_back_after(change);
        crews.switch_off_for(0, 4..5);
        crews.run_ms(2_000);
        let tick = crews.replica(5, ABROAD).tick;
        crews.run_ms(15_000);
        assert_eq!(crews.replica(5, ABROAD).tick, tick);
        let certified = |server| crews.node(server).clock().certified.clone().unwrap();
        for server in 4..8 {
            assert_eq!(crews.entry(server).schedule, confirmed);
            assert!(crews.node(server).clock().interrupted_at.is_some());
            assert!(certified(0).undoes(&certified(server), &crews.fixture.world));
        }
    }
}

#[test]
fn they_go_on_once_the_agencies_have_made_more_changes_than_were_lost() {
    let (mut crews, confirmed) = rolled_back_after(Pause);
    crews.change(Pause);
    crews.run_ms(1_000);
    assert_eq!(crews.entry(4).schedule, confirmed);
    crews.change(ClockChange::Resume(None));
    crews.run_ms(10_000);
    crews.assert_level();
}

/// The liar shows a true entry from before the pause, and a newer one that lacks a signature.
#[test]
fn a_liar_cannot_make_a_server_believe_that_the_council_was_rolled_back() {
    let mut crews = Crews::new();
    crews.run_ms(10_000);
    let old = crews.node(0).clock().certified.clone().unwrap();
    crews.change(ClockChange::Speed(Speed::REAL));
    crews.run_ms(1_000);
    let undoing = ClockEntry { height: Height(99), ..ClockEntry::clone(&old.entry) };
    let mut forged = CertifiedEntry::clone(&crews.fixture.certify_entry(undoing));
    let EntryProof::Council(certificate) = &mut forged.proof else { unreachable!() };
    certificate.seals.pop();
    for entry in [old, forged.into()] {
        let news = ClockNews { entry: Some(entry), ..ClockNews::default() };
        [4, 6, 7].into_iter().for_each(|to| crews.tell(5, to, HOME, Message::Clock(news.clone())));
    }
    crews.run_ms(2_000);
    crews.assert_level();
}

/// The keys of the first council have leaked since it handed over, and certify an entry with its nonce.
#[test]
fn an_empty_disk_that_is_held_to_an_edition_takes_its_nonce_from_no_earlier_council() {
    for is_held in [false, true] {
        let mut crews = Crews::new();
        crews.reseat(0);
        crews.run_ms(2_000);
        assert_eq!(crews.entry(0).next_edition, EditionId(1));
        crews.wipe(0);
        if is_held {
            crews.testnet.machines[0].0.as_mut().unwrap().hold_to(EditionId(1));
        }
        let mut rejoins = Vec::new();
        crews.run_screening(500, |from, to, message| {
            if let (0, Message::Council(CouncilMessage::Rejoin(nonce))) = (from, message) {
                rejoins = vec![(ServerId(0), *nonce)];
            }
            from != 0 && to != 0
        });
        let first = ClockEntry::clone(crews.fixture.world.first_entry());
        let entry = crews.fixture.certify_entry(ClockEntry { height: Height(1), rejoins, ..first });
        let news = ClockNews { entry: Some(entry), ..ClockNews::default() };
        crews.tell(1, 0, HOME, Message::Clock(news));
        crews.run_screening(10, |from, to, _| from != 0 && to != 0);
        assert_eq!(crews.node(0).status().council == Some(Standing::Rejoining), is_held);
        crews.run_ms(3_000);
        assert_eq!(crews.node(0).status().council, Some(Standing::Voting));
    }
}
