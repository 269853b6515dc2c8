//! What the faults that are on at some moment mean for each server and each group.
//! This is reckoning only: `fleet`, `links` and `faulty_server` carry it out.

mod cut;
mod orders;
mod schedule;
#[cfg(test)]
mod tests;
mod who;

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{AgencyId, RegionId, ServerId, World};
pub use orders::{Act, LieOrder, Orders};
pub use schedule::{Cue, Schedule};
pub use who::{Cast, cast};

use crate::{
    links::Impairment,
    measure::Window,
    scenario::{Fault, Harm},
};

/// A fault as it was played.
#[derive(Clone, Debug)]
pub struct Episode {
    /// Its position in the scenario.
    pub number: usize,
    pub fault: Fault,
    pub who: BTreeSet<ServerId>,
    /// The region that `who` named, if it named one.
    pub target: Option<RegionId>,
    /// It ends at `i64::MAX` until the fault is undone.
    pub window: Window,
}

impl Episode {
    pub fn is_on(&self, at_us: i64) -> bool {
        (self.window.start_us..self.window.end_us).contains(&at_us)
    }

    fn takes_seat_of(&self, server: ServerId) -> bool {
        let harm = self.fault.harm;
        !matches!(harm, Harm::Split | Harm::Skew) && !harm.degrades() && self.who.contains(&server)
    }
}

/// The worst that any of these faults does to an agency's link.
pub(crate) fn impairment(world: &World, agency: AgencyId, on: &[&Episode]) -> Impairment {
    let is_its = |server: &ServerId| world.edition().agency_of(*server) == agency;
    let suffered = || on.iter().filter(|it| it.who.iter().any(is_its)).map(|it| &it.fault);
    Impairment {
        mbit_s: suffered().filter_map(|fault| fault.mbit_s).reduce(f64::min),
        loss: suffered().filter_map(|fault| fault.percent).fold(0.0, f64::max) / 100.0,
        rtt_ms: suffered().filter_map(|fault| fault.rtt_ms).reduce(f64::max),
    }
}

/// The longest that any of these faults makes a server's syncs.
pub(crate) fn sync_ms(server: ServerId, on: &[&Episode]) -> f64 {
    let suffered = on.iter().filter(|episode| episode.who.contains(&server));
    suffered.filter_map(|episode| episode.fault.sync_ms).fold(0.0, f64::max)
}

/// The members of a group that are up, honest and in touch with each other, if they are a quorum.
pub fn quorum_side<'a>(
    world: &World,
    group: &[ServerId],
    on: impl Iterator<Item = &'a Episode> + Clone,
) -> Option<Vec<ServerId>> {
    let mut sides = BTreeMap::<Vec<bool>, Vec<ServerId>>::new();
    for &server in group {
        if !on.clone().any(|episode| episode.takes_seat_of(server)) {
            let splits = on.clone().filter(|episode| episode.fault.harm == Harm::Split);
            let side = splits.map(|split| split.who.contains(&server)).collect();
            sides.entry(side).or_default().push(server);
        }
    }
    sides.into_values().find(|side| side.len() >= world.quorum())
}
