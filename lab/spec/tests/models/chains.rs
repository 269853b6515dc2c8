//! Chains merge and split safely, with a liar, a lost disk and replicas that are not level.

use baton_spec::chains::{
    BACK_AFTER_THE_SPLIT, BACK_ON_THE_SHARED_CHAIN, Chains, Flaw, NO_FORK, ONE_VOTE,
};
use stateright::{Checker, Model};

use crate::search;

#[test]
fn no_region_forks_as_it_joins_and_leaves_a_shared_chain() {
    let checker = Chains { flaw: None }.checker().threads(2).spawn_dfs().join();
    let reached = [BACK_ON_THE_SHARED_CHAIN, BACK_AFTER_THE_SPLIT];
    search::assert_sound(&checker, &[NO_FORK, ONE_VOTE], &reached);
}

#[test]
fn a_region_forks_if_two_slots_can_decide_one_of_its_heights() {
    for flaw in [Flaw::VoteWhileUnlevel, Flaw::MergeWithTheAnchor, Flaw::PlayOnUntilMerged] {
        search::counter_example(Chains { flaw: Some(flaw) }, NO_FORK);
    }
}

#[test]
fn each_region_needs_a_fence_of_its_own_in_its_own_heights() {
    for flaw in [Flaw::FenceOnlyTheAnchor, Flaw::InheritTheFence] {
        search::counter_example(Chains { flaw: Some(flaw) }, NO_FORK);
    }
    search::counter_example(Chains { flaw: Some(Flaw::MixTheHeights) }, ONE_VOTE);
}
