//! One copy at a time keeps commands once and in order, and each rule is needed.

use baton_spec::copies::*;
use stateright::{Checker, Model};

use crate::search;

const SOUND: Copies = Copies { copies_max: 4, entries: 2, crashes: 1, flaw: None };

#[test]
fn pipelined_commands_apply_once_and_in_order_despite_a_forgery_and_a_crash() {
    let checker = SOUND.checker().threads(2).spawn_dfs().join();
    let reached = [PIPELINED, LEFT_BEHIND, TAKEN_UP, FORGERY_OBEYS];
    search::assert_sound(&checker, &[ONCE, ORDER, TRUE], &reached);
}

#[test]
fn each_rule_is_needed() {
    for (flaw, invariant) in [
        (Flaw::Unpinned, ONCE),
        (Flaw::SilenceEndsCopy, ONCE),
        (Flaw::SightingEndsCopy, ONCE),
        (Flaw::NoAfter, ORDER),
        (Flaw::SentUnwritten, ONCE),
        (Flaw::SentUnwritten, TRUE),
    ] {
        search::counter_example(Copies { flaw: Some(flaw), ..SOUND }, invariant);
    }
}
