//! A pause is final once a quorum has ruled out a vote beyond it, and no sooner.

use baton_spec::final_pause::{FINAL_AFTER_RESTARTS, FinalPause, Flaw, STAYS};
use stateright::{Checker, Model};

use crate::search;

#[test]
fn a_liar_cannot_move_a_pause_that_is_called_final() {
    let checker = FinalPause { flaw: None }.checker().spawn_dfs().join();
    search::assert_sound(&checker, &[STAYS], &[FINAL_AFTER_RESTARTS]);
}

#[test]
fn a_liar_can_move_it_if_any_rule_is_dropped() {
    for flaw in [
        Flaw::HalfAreEnough,
        Flaw::AnswersBeforeThePauseIsOnDisk,
        Flaw::TellsOnlyOfTheOpenHeight,
        Flaw::TrustsItsLogAfterARestart,
        Flaw::RestsThoughItHasBacked,
        Flaw::RestsThoughItHasForgotten,
    ] {
        search::counter_example(FinalPause { flaw: Some(flaw) }, STAYS);
    }
}
