use baton_spec::takeover::{Flaw::*, *};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

#[test]
fn a_standby_takes_only_a_dead_servers_seat_and_voids_no_draft() {
    for is_stolen in [false, true] {
        let checker = Takeover { is_stolen, flaw: None }.checker().spawn_dfs().join();
        assert_sound(
            &checker,
            &[SILENT, HISTORY, OUTAGE, DRAFT_KEPT, DRAFT_ONCE],
            &[TAKEN, REBASED],
        );
    }
    for (is_stolen, flaw, invariant) in [
        (true, OneWitnessIsEnough, SILENT),
        (true, WordsNeverLapse, SILENT),
        (false, EmptyDiskSpeaks, HISTORY),
        (false, NoHoldingBack, OUTAGE),
        (false, WaitGoesOnInOutage, OUTAGE),
        (false, TakeoverVoidsDrafts, DRAFT_KEPT),
        (false, DraftsNeverLapse, DRAFT_ONCE),
    ] {
        counter_example(Takeover { is_stolen, flaw: Some(flaw) }, invariant);
    }
}
