//! Only its own region's blocks can end a copy that waits.

use baton_spec::waiting::*;
use stateright::{Checker, Model};

use crate::search;

const SOUND: Waiting = Waiting { wait_ticks: 6, ticks: 8, has_refusals: true, flaw: None };

fn assert_sound(model: Waiting) {
    let checker = model.checker().spawn_dfs().join();
    search::assert_sound(&checker, &[ONCE], &[SENT_AGAIN, TOLD, UNKNOWN]);
}

#[test]
fn a_copy_that_waits_applies_once_despite_refusals_and_gaps() {
    assert_sound(SOUND);
}

#[test]
fn a_gap_in_either_region_may_hide_a_return() {
    for flaw in [Flaw::NeighbourEndsCopy, Flaw::GapIsSilence] {
        search::counter_example(Waiting { has_refusals: false, flaw: Some(flaw), ..SOUND }, ONCE);
    }
}

#[test]
fn a_refusal_hides_a_return_from_one_who_reads_all_of_the_neighbour() {
    let flawed = Waiting { flaw: Some(Flaw::UnbrokenNeighbourEndsCopy), ..SOUND };
    assert_sound(Waiting { has_refusals: false, ..flawed });
    search::counter_example(flawed, ONCE);
}
