//! A neighbour's liar cannot make a bet lose, and each condition of a bet is needed for that.

use baton_spec::notices::{BETS, Flaw, Notices, PASSED_ON, WINS};
use stateright::{Checker, Model};

use crate::search;

#[test]
fn a_bet_wins_beside_a_liar_a_spoilt_disk_a_pause_or_a_change_of_seats() {
    let checker = Notices { flaw: None }.checker().spawn_dfs().join();
    search::assert_sound(&checker, &[WINS], &[BETS, PASSED_ON]);
}

#[test]
fn each_condition_is_needed() {
    for flaw in [
        Flaw::ThreeNotices,
        Flaw::NoticesNameAnyBlock,
        Flaw::NoticesFarApart,
        Flaw::NoticeAfterAnyParent,
        Flaw::DoubtfulSendsNotice,
        Flaw::RetiredSeatCounts,
        Flaw::CertificateIsKept,
        Flaw::BetsOnALaterTick,
    ] {
        search::counter_example(Notices { flaw: Some(flaw) }, WINS);
    }
}
