//! What a draft needs to know of the running world, in order to choose servers.

use std::collections::BTreeSet;

use baton_client::{GroupReport, convicted};
use baton_protocol::{ClockEntry, ServerId, World};

use crate::Reports;

#[derive(Clone, Debug)]
pub struct Conditions {
    /// The servers that may be given seats: they answer, are not proven to have lied, and are neither being
    /// replaced nor promised others.
    pub sound: BTreeSet<ServerId>,
    /// By region.
    pub entities: Vec<u64>,
}

impl Conditions {
    /// `entry` is the council's newest.
    pub fn new(world: &World, entry: &ClockEntry, reports: &Reports) -> Self {
        let answers = reports.iter().filter_map(|(server, it)| Some((*server, it.as_ref()?)));
        let liars = convicted(world, entry, reports);
        let (then, successors) =
            (world.edition().as_promised(world.f(), |_| true), world.edition().successors());
        let is_sound = |it: &ServerId| {
            !liars.contains(it) && !then.is_retired(*it) && !successors.contains(it)
        };
        let count = |group: &GroupReport| group.progress(world).map_or(0, |it| it.entities);
        Self {
            sound: answers.map(|(server, _)| server).filter(is_sound).collect(),
            entities: GroupReport::all(world, reports).iter().map(count).collect(),
        }
    }
}
