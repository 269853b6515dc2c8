use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use baton_audit::Flaw;
use baton_protocol::{Action, Kind, Kinds};

use super::*;
use crate::scenario::tests::{WALKERS, stage};

fn offers(more: &str, sets: &[&str]) -> Vec<Offer> {
    let stage = stage(&format!("{WALKERS}{more}"), sets);
    let mut traffic = Traffic::new(&stage);
    iter::from_fn(|| traffic.take_due(Duration::MAX)).collect()
}

const FLOW: &str = "[[commands]]\ncrowd = 'walkers'\nper_s = 1000\nzipf = 1\n";

#[test]
fn the_same_seed_offers_the_same_commands_at_the_stated_rate() {
    let first = offers(FLOW, &[]);
    assert_eq!(first.len(), 11_000, "the warm-up has traffic too");
    assert!(first.is_sorted_by_key(|offer| offer.at));
    assert_eq!(first, offers(FLOW, &[]));
    assert_ne!(first, offers(FLOW, &["seed=2"]));

    let brief = offers(FLOW, &["commands.0.at_s=2", "commands.0.for_s=1"]);
    assert_eq!(brief.len(), 1_000);
    assert!(brief.iter().all(|offer| offer.at.as_secs() == 3));
}

#[test]
fn the_skew_outlasts_retirements_and_nobody_retired_is_commanded() {
    let mix = "mix = { steer = 0.96, spawn = 0.02, retire = 0.02 }\n";
    let (mut retired, mut counts) = (BTreeSet::new(), BTreeMap::<_, u32>::new());
    for offer in offers(&format!("{FLOW}{mix}{FLOW}"), &[]) {
        if let Order::Entity(id, action) = offer.order {
            assert!(!retired.contains(&id));
            retired.extend((action == Action::Retire).then_some(id));
            *counts.entry(id).or_default() += u32::from(offer.at.as_secs() >= 9);
        }
    }
    assert!((170..270).contains(&retired.len()), "{} were retired", retired.len());
    assert!(counts.into_values().max() > Some(100), "an even spread would give each about 10");
}

#[test]
fn a_crowd_that_is_all_retired_gets_no_more_commands() {
    assert_eq!(offers(&format!("{FLOW}mix = {{ retire = 1 }}"), &[]).len(), 600);
}

#[test]
fn bad_commands_come_in_every_kind() {
    let offers = offers(FLOW, &["commands.0.bad_share=0.2"]);
    for flaw in [Flaw::WrongAgency, Flaw::UnknownEntity, Flaw::Malformed, Flaw::Replay] {
        let count = offers.iter().filter(|offer| offer.intent == Intent::Bad(flaw)).count();
        assert!((450..650).contains(&count), "{count} of {flaw:?}");
    }
}

#[test]
fn closures_that_overlap_add_up() {
    let closure = |kind, at_s| {
        format!("[[closure]]\nregion = [1, 1]\nkinds = ['{kind}']\nat_s = {at_s}\nfor_s = 2\n")
    };
    let closed = |offer: Offer| match offer.order {
        Order::Close { kinds, .. } => (offer.at.as_secs(), kinds),
        other => panic!("{other:?}"),
    };
    let told: Vec<_> = offers(&(closure("fire", 1) + &closure("person", 2)), &[])
        .into_iter()
        .map(closed)
        .collect();
    let kinds = |kinds: &[Kind]| kinds.iter().copied().collect::<Kinds>();
    use Kind::{Fire, Person};
    assert_eq!(
        told,
        [(2, kinds(&[Fire])), (3, kinds(&[Fire, Person])), (4, kinds(&[Person])), (5, kinds(&[]))]
    );
}
