use baton_spec::successor::{CLAIMED, Flaw, MEANT, REACHED, Successor};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

#[test]
fn a_successor_claims_only_the_seat_that_was_meant_and_only_once_its_group_hears_it() {
    let checker = Successor { flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[REACHED, MEANT], &[CLAIMED]);
    for (flaw, invariant) in [
        (Flaw::OneWitnessIsEnough, REACHED),
        (Flaw::EmptyDiskSpeaks, REACHED),
        (Flaw::PromisesNeverLapse, MEANT),
    ] {
        counter_example(Successor { flaw: Some(flaw) }, invariant);
    }
}
