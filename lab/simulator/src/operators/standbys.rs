//! Operators who replace no server themselves. They destroy one that its groups can spare, and list a standby of its agency.

use std::time::Duration;

use baton_protocol::*;

use super::{Operators, may_never_come};
use crate::{
    disk::Doom,
    judge::{Failure, require},
    network::Network,
    server::Server,
};

/// The seeds from this one up to the long storms' have standbys, which wait for five seconds.
pub const FIRST_STANDBY_SEED: u64 = 2_500_000_000_000;
/// In those from this one on, the operators promise the standby its seats, and destroy no server.
pub const FIRST_SUCCESSOR_SEED: u64 = 2_750_000_000_000;

impl Operators {
    /// If the amendment replaces a server within its agency, destroys that and returns the listing alone.
    pub(super) fn leave_to_standby(
        &mut self,
        now: Moment,
        (mut amendment, outcome): (Amendment, &Edition),
        servers: &mut [Server],
        network: &mut Network,
    ) -> Option<Amendment> {
        let edition = self.stage.world.edition();
        let Clause::AddServer { agency, .. } = amendment.clauses[0] else { return None };
        if self.makes_promises {
            for clause in &mut amendment.clauses {
                if let Clause::Reseat { region, seat, server } = *clause {
                    *clause = Clause::Promise { region, seat, server };
                    self.awaited_takeover = Some((server, server));
                }
            }
            return Some(amendment);
        }
        let leaver = edition.seated_servers().into_iter().find(|it| outcome.is_retired(*it))?;
        let server = &mut servers[leaver.index()];
        (edition.agency_of(leaver) == agency).then_some(())?;
        server.is_destroyed = true;
        server.stop(now, Doom::PowerLoss, Duration::ZERO, network);
        server.resumes = Moment::NEVER;
        self.awaited_takeover = Some((leaver, ServerId(edition.servers().len() as u16)));
        amendment.clauses.truncate(1);
        Some(amendment)
    }

    /// Fails unless the standby has taken over, or it or another server of its agency is dead or lies.
    pub(super) fn check_taken_over(&self, servers: &[Server]) -> Result<(), Failure> {
        let Some((leaver, standby)) = self.awaited_takeover else { return Ok(()) };
        let edition = self.stage.world.edition();
        if leaver == standby {
            let is_excused = servers.get(standby.index()).is_none_or(may_never_come);
            require!(is_excused, "server {standby} has not claimed the seats that it was promised");
            return Ok(());
        }
        let others = edition.active_servers().filter(|it| *it != leaver);
        let mut own = others.filter(|it| edition.agency_of(*it) == edition.agency_of(leaver));
        require!(
            own.any(|it| may_never_come(&servers[it.index()])),
            "standby {standby} has not taken over from server {leaver}"
        );
        Ok(())
    }
}
