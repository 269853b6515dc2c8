//! What clients offer, and when. It follows from the scenario alone: there is no IO here, no clock,
//! and no answer has any bearing on it.

mod flow;
mod outside;
mod roster;
#[cfg(test)]
mod tests;
mod watchers;

use std::{collections::VecDeque, time::Duration};

use baton_audit::Intent;
use baton_protocol::{AgencyId, Order, RegionId};
use flow::Flow;
pub use outside::{Member, Outside};
use roster::Roster;
pub use watchers::{Naps, WatcherPlan, watches};

use crate::{Stage, scenario::Closure, seed::Purpose};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    /// When it is due, by the world's time.
    pub at: Duration,
    /// The same for all offers with the same target, so one client can take them in order.
    pub home: RegionId,
    pub agency: AgencyId,
    /// For a replay, only the sender knows what it has sent and had answered. This is then a
    /// malformed order, to send if there is nothing to replay yet.
    pub order: Order,
    pub intent: Intent,
}

/// Every command of a run, in order of time.
pub struct Traffic<'a> {
    flows: Vec<Flow<'a>>,
    rosters: Vec<Roster>,
    closures: VecDeque<Offer>,
}

impl<'a> Traffic<'a> {
    pub fn new(stage: &'a Stage) -> Self {
        let scenario = &stage.scenario;
        let roster = |n: usize| {
            Roster::new(scenario.crowds[n].count, &mut Purpose::Roster.rng(scenario.seed, n))
        };
        Self {
            flows: (0..scenario.commands.len()).map(|n| Flow::new(stage, n)).collect(),
            rosters: (0..scenario.crowds.len()).map(roster).collect(),
            closures: closures(stage),
        }
    }

    /// `None` once all has been offered.
    pub fn next_due(&self) -> Option<Duration> {
        let closure = self.closures.front().map(|offer| offer.at);
        self.flows.iter().filter_map(Flow::next_due).chain(closure).min()
    }

    /// The next offer, if it is due by this time since the world's start.
    pub fn take_due(&mut self, elapsed: Duration) -> Option<Offer> {
        loop {
            let due = self.next_due().filter(|due| *due <= elapsed)?;
            let Some(flow) = self.flows.iter_mut().find(|flow| flow.next_due() == Some(due)) else {
                return self.closures.pop_front();
            };
            if let Some(offer) = flow.take(&mut self.rosters) {
                return Some(offer);
            }
        }
    }
}

/// At each start and end of a closure, the steward names all that is closed from then on.
fn closures(stage: &Stage) -> VecDeque<Offer> {
    let scenario = &stage.scenario;
    let span = |closure: &Closure| stage.clock.world_span(scenario, closure.at_s, closure.for_s);
    let mut changes: Vec<_> = (scenario.closures.iter())
        .flat_map(|closure| [span(closure).start, span(closure).end].map(|at| (at, closure.region)))
        .collect();
    changes.sort();
    changes.dedup();
    let offer = |(at, cell)| {
        let on = scenario.closures.iter().filter(|c| c.region == cell && span(c).contains(&at));
        let kinds = on.flat_map(|closure| closure.kinds.iter().copied()).collect();
        let region = stage.map.region(cell);
        let agency = stage.world.edition().steward(region);
        Offer {
            at,
            home: region,
            agency,
            order: Order::Close { region, kinds },
            intent: Intent::Good,
        }
    };
    changes.into_iter().map(offer).collect()
}
