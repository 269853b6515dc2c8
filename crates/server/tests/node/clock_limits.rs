//! Faults at the limit of what the clock bears.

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

/// The council is cut off until its new log has outgrown the one that the group abroad holds.
#[test]
#[should_panic(expected = "known issue K18")]
fn a_pause_that_another_group_holds_outlasts_a_rollback_of_the_whole_council() {
    let mut crews = Crews::new();
    let old = [0, 1, 2, 3].map(|server| crews.disk(server).files().clone());
    crews.change(Pause);
    crews.run_ms(1_000);
    let paused = crews.last_ticks();
    assert!(matches!(paused[..], [Some(_)]));
    (0..4).for_each(|server| crews.switch_off(server));
    (0..).zip(old).for_each(|(server, files)| *crews.disk(server).files() = files);
    (0..4).for_each(|server| crews.switch_on(server));
    crews.run_split(30_000, 0..4);
    crews.run_ms(5_000);
    assert!(!crews.last_ticks().contains(&None), "known issue K18: the pause is lost");
}
