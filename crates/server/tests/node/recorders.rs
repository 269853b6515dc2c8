//! Disks and seats that are newer than a stopped recorder's last word.

use std::collections::BTreeMap;

use crate::{
    cluster::*,
    crews::{Crews, SPARE},
};

const RECORDING: u64 = 7;

fn with_a_recorder_that_stopped_at(tick: Tick) -> Crews {
    let mut crews = Crews::with(|charter| {
        (charter.limits.keep_ticks, charter.limits.checkpoint_ticks) = (200, 100);
        charter.limits.checkpoint_delay_ticks = 20;
    });
    let ticks = [(ABROAD, tick)].into();
    crews.submit(&Request::Recorded(RecorderPlace { recording: RECORDING, ticks }));
    crews.run_ms(8_000);
    crews
}

fn warned_of(crews: &Crews, server: u16) -> Vec<Tick> {
    crews.replica(server, ABROAD).recorders_at_risk.iter().map(|it| it.tick).collect()
}

fn replace_disk(crews: &mut Crews, server: u16) {
    crews.switch_off(server);
    crews.disk(server).files().clear();
    crews.switch_on(server);
}

#[test]
fn a_stopped_recorder_is_known_after_every_disk_and_a_seat_are_replaced() {
    let mut crews = with_a_recorder_that_stopped_at(Tick(10));
    for server in 4..8 {
        replace_disk(&mut crews, server);
        crews.run_ms(3_000);
        assert_eq!(warned_of(&crews, server), [Tick(10)]);
    }
    crews.switch_on(SPARE);
    crews.reseat(0);
    crews.run_ms(5_000);
    assert_eq!(warned_of(&crews, SPARE), [Tick(10)]);
}

#[test]
fn one_liar_neither_makes_up_a_recorder_nor_moves_one() {
    for lie in [Tick(1), Tick(1_000_000)] {
        let mut crews = with_a_recorder_that_stopped_at(Tick(10));
        let agency = crews.replica(4, ABROAD).recorders_at_risk[0].agency;
        replace_disk(&mut crews, 4);
        for _ in 0..30 {
            crews.run_screening(100, |from, _, it| {
                from != 5 || !matches!(it, Message::Recorders(_))
            });
            let said = [((agency, RECORDING), lie), ((agency, RECORDING + 1), Tick(2))];
            crews.tell(5, 4, ABROAD, Message::Recorders(said.into()));
        }
        assert_eq!(warned_of(&crews, 4), [Tick(10)]);
    }
}

#[test]
fn the_late_word_of_mates_does_not_bring_back_a_recording_that_has_ended() {
    let mut crews = with_a_recorder_that_stopped_at(Tick(10));
    let agency = crews.replica(4, ABROAD).recorders_at_risk[0].agency;
    let ended = RecorderPlace { recording: RECORDING, ticks: BTreeMap::new() };
    crews.submit(&Request::Recorded(ended));
    for mate in [5, 6] {
        crews.tell(mate, 4, ABROAD, Message::Recorders([((agency, RECORDING), Tick(10))].into()));
    }
    crews.run_ms(1_000);
    assert_eq!(warned_of(&crews, 4), []);
}

#[test]
fn of_a_liars_word_and_one_honest_mates_the_earlier_is_taken() {
    let mut crews = with_a_recorder_that_stopped_at(Tick(10));
    let agency = crews.replica(4, ABROAD).recorders_at_risk[0].agency;
    for (mate, tick) in [(5, Tick(1_000_000)), (6, Tick(5))] {
        crews.tell(mate, 4, ABROAD, Message::Recorders([((agency, RECORDING + 1), tick)].into()));
    }
    assert_eq!(warned_of(&crews, 4), [Tick(5)]);
}
