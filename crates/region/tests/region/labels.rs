//! Names, types, priorities and tags.

use baton_protocol::{
    Action, Attributes, Kind, Label, LabelChange, LabelParts, Order, Outcome, Plan, Priority,
    Rejection, Spawn,
};

use crate::land::{A, B, FIRST, Land, metres};

fn engine(name: &str) -> LabelParts {
    let (name, r#type) = (name.parse().ok(), "pumper".parse().ok());
    LabelParts { name, r#type, priority: Priority::High, tags: "north".parse().unwrap() }
}

fn spawn(label: LabelParts) -> Order {
    let (at, plan) = (metres(99, 50), Plan::Goto(metres(105, 50)));
    let plain = Spawn::unlabelled(Kind::Vehicle, at, 2_000, plan, Attributes::default());
    Order::Spawn(Box::new(Spawn { label: label.into(), ..plain }))
}

fn rename(name: &str) -> Action {
    Action::Label(LabelChange { name: Some(name.parse().ok()), ..LabelChange::default() }.into())
}

#[test]
fn a_label_crosses_borders_and_only_its_agency_changes_it_part_by_part() {
    let mut land = Land::new(&[]);
    assert_eq!(land.order(A, spawn(engine("Engine 7"))), Outcome::Applied(Some(FIRST)));
    land.act(FIRST, Action::Set(b"{}"[..].into()));
    land.run(40);
    assert_eq!(
        (land.home(FIRST), &*land.entity(FIRST).extras.label),
        (Some(B), &engine("Engine 7"))
    );
    let theirs = land.command(Order::Entity(FIRST, rename("Ours")));
    assert_eq!(land.send_as(B, 1, 1, &theirs), Outcome::Rejected(Rejection::WrongAgency));
    land.act(FIRST, rename("Engine 8"));
    assert_eq!(land.entity(FIRST).extras.label, Label::from(engine("Engine 8")));
    let (priority, tags) = (Some(Priority::Normal), "".parse().ok());
    let erase = LabelChange { name: Some(None), r#type: Some(None), priority, tags };
    land.act(FIRST, Action::Label(erase.into()));
    assert!(land.entity(FIRST).extras.is_empty());
    assert_eq!(&*land.entity(FIRST).attributes, b"{}");
}

#[test]
fn a_label_counts_among_the_bytes_that_its_agency_holds() {
    // The entity, its extras, its label, a name, a type and one tag.
    let bytes = 80 + 48 + 32 + 8 + 6 + (16 + 5);
    let mut land = Land::with(&[], |charter| charter.agencies[0].quotas.held_bytes_max = bytes);
    let over = Outcome::Rejected(Rejection::OverQuota);
    assert_eq!(land.order(A, spawn(engine("Engine 70"))), over);
    assert_eq!(land.order(A, spawn(engine("Engine 7"))), Outcome::Applied(Some(FIRST)));
    assert_eq!(land.attempt(FIRST, rename("Engine 70")), over);
    land.act(FIRST, rename("Engine 8"));
}
