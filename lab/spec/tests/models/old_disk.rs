//! A doubtful vote that counts only among 2f+2 bears an old disk besides f liars. No weaker rule does.

use baton_spec::old_disk::{AGREEMENT, COMMITTED_IN_DOUBT, Flaw, OldDisk};
use stateright::{Checker, Model};

use crate::search;

#[test]
fn an_old_disk_and_a_liar_do_not_fork_the_chain() {
    let checker = OldDisk { rounds: 2, flaw: None }.checker().threads(2).spawn_dfs().join();
    search::assert_sound(&checker, &[AGREEMENT], &[COMMITTED_IN_DOUBT]);
}

#[test]
fn nothing_that_mates_can_tell_an_old_disk_makes_its_full_vote_safe() {
    for flaw in [Flaw::VoteWhenNeeded, Flaw::WaitForEveryMate, Flaw::TakeTheHighestLock] {
        search::counter_example(OldDisk { rounds: 2, flaw: Some(flaw) }, AGREEMENT);
    }
}

#[test]
fn the_larger_quorum_is_needed_in_both_steps() {
    for flaw in [Flaw::DoubtOnlyInPolkas, Flaw::DoubtOnlyInCertificates] {
        search::counter_example(OldDisk { rounds: 2, flaw: Some(flaw) }, AGREEMENT);
    }
}
