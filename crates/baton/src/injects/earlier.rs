//! Which rows must wait for an earlier one.
//!
//! A row that is under way may expire and be sent anew, and rows for different entities may be
//! answered in any order. So a row leaves only when the earlier rows that bear on it have ended.

use std::collections::BTreeSet;

use baton_protocol::*;
use baton_shapes::Revision;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Entity(EntityId),
    Closure(RegionId),
}

/// The rows that are due and have not ended.
#[derive(Default)]
pub struct EarlierRows {
    commanded: BTreeSet<Subject>,
    /// Vehicles that are being boarded. Their riders need not wait for each other.
    boarded: BTreeSet<Subject>,
    /// The numbers of the spawns that they name, and that have not been sent.
    awaited: BTreeSet<String>,
    /// The shapes that they draw or erase.
    shapes: BTreeSet<ShapeKey>,
}

impl EarlierRows {
    pub fn add(&mut self, order: &Order) {
        self.commanded.extend(commanded_by(order));
        self.boarded.extend(boarded_by(order));
    }

    /// Adds a row, and returns whether it is the first for all its shapes.
    pub fn add_revision(&mut self, revision: &Revision) -> bool {
        revision.keys().iter().filter(|key| !self.shapes.insert(**key)).count() == 0
    }

    pub fn await_spawn(&mut self, number: &str) {
        self.awaited.insert(number.into());
    }

    pub fn have_awaited(&self, number: &str) -> bool {
        self.awaited.contains(number)
    }

    pub fn hold_back(&self, order: &Order) -> bool {
        commanded_by(order)
            .is_some_and(|it| self.commanded.contains(&it) || self.boarded.contains(&it))
            || boarded_by(order).is_some_and(|it| self.commanded.contains(&it))
    }
}

fn commanded_by(order: &Order) -> Option<Subject> {
    match *order {
        Order::Close { region, .. } => Some(Subject::Closure(region)),
        _ => order.on_entity().map(|(id, _)| Subject::Entity(id)),
    }
}

fn boarded_by(order: &Order) -> Option<Subject> {
    match order.on_entity()? {
        (_, Action::Board { vehicle }) => Some(Subject::Entity(*vehicle)),
        _ => None,
    }
}
