//! The `[[amend]]` table: a change of the members while the world runs.

use std::collections::BTreeSet;

use baton_protocol::{AgencyId, ServerId};
use serde::Deserialize;

use super::{Cell, Scenario};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amend {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub change: Change,
    pub who: Option<Subject>,
    /// For [`Change::Admit`].
    pub servers: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Replace,
    Expel,
    Rekey,
    Move,
    Admit,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Agency(u16),
    Servers(Vec<u16>),
    Region(Cell),
}

/// A server that takes another's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Newcomer {
    /// Its amendment's position in the scenario.
    pub amendment: usize,
    pub id: ServerId,
    pub agency: AgencyId,
    pub leaver: ServerId,
}

impl Scenario {
    /// Each with its position, in order of time.
    pub fn amendments_in_turn(&self) -> Vec<(usize, &Amend)> {
        let mut all = Vec::from_iter(self.amendments.iter().enumerate());
        all.sort_by(|(_, a), (_, b)| a.at_s.total_cmp(&b.at_s));
        all
    }

    /// In order of their ids, which follow those of the first servers.
    pub fn newcomers(&self) -> Vec<Newcomer> {
        let first = |n| (ServerId(n), AgencyId(n % self.world.agencies));
        let mut serving = Vec::from_iter((0..self.world.servers).map(first));
        let mut newcomers = Vec::new();
        for (amendment, amend) in self.amendments_in_turn() {
            for (server, agency) in &mut serving {
                let leaves = match (amend.change, &amend.who) {
                    (Change::Replace, Some(Subject::Agency(named))) => *named == agency.0,
                    (Change::Replace, Some(Subject::Servers(named))) => named.contains(&server.0),
                    _ => false,
                };
                if leaves {
                    let id = ServerId(self.world.servers.saturating_add(newcomers.len() as u16));
                    let leaver = std::mem::replace(server, id);
                    newcomers.push(Newcomer { amendment, id, agency: *agency, leaver });
                }
            }
        }
        newcomers
    }

    /// Of every server that the run will have, by server.
    pub fn agencies_of_servers(&self) -> Vec<AgencyId> {
        let first = (0..self.world.servers).map(|n| AgencyId(n % self.world.agencies));
        first.chain(self.newcomers().iter().map(|newcomer| newcomer.agency)).collect()
    }

    /// Adds to these servers those that have been named to replace them by then.
    pub fn add_successors(&self, servers: &mut BTreeSet<ServerId>, by_s: f64) {
        for Newcomer { amendment, id, leaver, .. } in self.newcomers() {
            if servers.contains(&leaver) && self.amendments[amendment].at_s < by_s {
                servers.insert(id);
            }
        }
    }
}
