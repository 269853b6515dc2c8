//! What each fault costs the worst hit of the servers that have no part in it.

use std::collections::BTreeMap;

use baton_protocol::ServerId;

use super::{Pids, cost::ProcessMeter};
use crate::{faults::Episode, report::ServerCost};

#[derive(Default)]
pub struct FaultMeters {
    /// For each fault that is on, a meter for each server outside its `who`.
    running: BTreeMap<usize, BTreeMap<ServerId, ProcessMeter>>,
    worst: BTreeMap<usize, ServerCost>,
}

impl FaultMeters {
    /// Starts to meter the faults that are new in `on`, and finishes with those that have left it.
    pub fn follow(&mut self, on: &[&Episode], servers: &[ServerId], pids: &Pids, now_us: i64) {
        self.read(pids);
        let is_over = |fault: &usize, _: &mut _| on.iter().all(|episode| episode.number != *fault);
        for (fault, meters) in self.running.extract_if(.., is_over) {
            let costs = meters.values().map(|meter| meter.cost(now_us));
            self.worst.insert(fault, costs.fold(ServerCost::default(), ServerCost::worst));
        }
        for episode in on {
            let honest = servers.iter().filter(|server| !episode.who.contains(server));
            let start = |server: &ServerId| {
                (*server, ProcessMeter::start(pids.get(server).copied().as_slice(), now_us))
            };
            self.running.entry(episode.number).or_insert_with(|| honest.map(start).collect());
        }
    }

    pub fn read(&mut self, pids: &Pids) {
        for (server, meter) in self.running.values_mut().flatten() {
            meter.read(pids.get(server).copied().as_slice());
        }
    }

    /// It has no figures until the fault has been undone.
    pub fn worst(&self, fault: usize) -> ServerCost {
        self.worst.get(&fault).copied().unwrap_or_default()
    }
}
