use baton_spec::agendas::{Agendas, DECIDES, Flaw, HANDS_OVER, REFUSED};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

#[test]
fn a_handover_that_fails_holds_up_no_entry_and_slow_links_hold_up_no_handover() {
    for (seats, short_rounds) in (4..=10).flat_map(|seats| (0..4).map(move |it| (seats, it))) {
        let checker = Agendas { seats, short_rounds, flaw: None }.checker().spawn_dfs().join();
        assert_sound(&checker, &[DECIDES, HANDS_OVER], &[REFUSED]);
    }
    for (flaw, invariant) in [
        (Flaw::EveryRoundIsFull, DECIDES),
        (Flaw::OnlyFirstRoundIsFull, HANDS_OVER),
        (Flaw::EvenRoundsAreFull, HANDS_OVER),
    ] {
        counter_example(Agendas { seats: 4, short_rounds: 1, flaw: Some(flaw) }, invariant);
    }
}
