use baton_spec::overrun::{EARNED, Flaw, LEAPT, LEVEL, Overrun};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

#[test]
fn a_liar_can_neither_race_the_clock_nor_keep_it_from_a_group_that_has_missed_a_change() {
    for fast in [0, 1, 2] {
        let checker = Overrun { fast, flaw: None }.checker().spawn_dfs().join();
        assert_sound(&checker, &[EARNED, LEVEL], &[LEAPT]);
    }
    for (flaw, invariant) in [
        (Flaw::OneWordIsEnough, EARNED),
        (Flaw::WordFollowsVotes, EARNED),
        (Flaw::WordOmitsVotes, LEVEL),
        (Flaw::WordsOfAQuorum, LEVEL),
    ] {
        counter_example(Overrun { fast: 1, flaw: Some(flaw) }, invariant);
    }
}
