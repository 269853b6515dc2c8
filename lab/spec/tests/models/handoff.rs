//! H1-H6 give each entity one owner at every tick, and each rule is needed for that.

use baton_spec::handoff::{Flaw, Handoff, ONE_OWNER};
use stateright::{Checker, Model};

use crate::search;

const ONE_ENTITY: Handoff =
    Handoff { entities: 1, ticks: 6, open_releases: 2, open_ticks: 3, flaw: None };
const TWO_ENTITIES: Handoff = Handoff { entities: 2, ticks: 4, open_ticks: 2, ..ONE_ENTITY };

fn assert_sound(model: Handoff) {
    let names = model.properties().into_iter().map(|property| property.name);
    let reached: Vec<_> = names.filter(|&name| name != ONE_OWNER).collect();
    search::assert_sound(&model.checker().threads(2).spawn_dfs().join(), &[ONE_OWNER], &reached);
}

/// How many owners the mishandled entity has at the end of a counter-example.
fn owners_with(flaw: Flaw, model: Handoff) -> Option<usize> {
    let model = Handoff { flaw: Some(flaw), ..model };
    let state = search::counter_example(model, ONE_OWNER);
    (0..model.entities).map(|entity| model.owners(&state, entity)).find(|&owners| owners != 1)
}

#[test]
fn one_entity_always_has_one_owner() {
    assert_sound(ONE_ENTITY);
}

#[test]
fn two_entities_that_share_streams_always_have_one_owner_each() {
    assert_sound(TWO_ENTITIES);
}

#[test]
fn two_entities_that_compete_for_room_always_have_one_owner_each() {
    assert_sound(Handoff { open_releases: 1, ..TWO_ENTITIES });
}

#[test]
fn a_verdict_not_later_than_its_release_duplicates() {
    assert_eq!(owners_with(Flaw::EarlyVerdict, ONE_ENTITY), Some(2));
}

#[test]
fn a_settle_not_later_than_its_verdict_loses() {
    assert_eq!(owners_with(Flaw::EarlySettle, ONE_ENTITY), Some(0));
}

#[test]
fn a_refund_on_timeout_duplicates() {
    assert_eq!(owners_with(Flaw::RefundOnTimeout, ONE_ENTITY), Some(2));
}

#[test]
fn an_accepted_replay_duplicates() {
    assert_eq!(owners_with(Flaw::Replay, ONE_ENTITY), Some(2));
}

#[test]
fn a_gap_in_a_stream_gives_one_entity_the_verdict_of_another() {
    assert_eq!(owners_with(Flaw::Gap, TWO_ENTITIES), Some(0));
}

#[test]
fn a_snapshot_that_ignores_h6_duplicates_or_loses() {
    assert_eq!(owners_with(Flaw::FrozenAlwaysCounts, ONE_ENTITY), Some(2));
    assert_eq!(owners_with(Flaw::FrozenNeverCounts, ONE_ENTITY), Some(0));
}
