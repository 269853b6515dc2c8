//! This server's part in the council.

use std::sync::Arc;

use baton_group::{Chamber, CouncilEffect, Councillor, Envelope, LogRecord, Message};
use baton_protocol::{COUNCIL, CertifiedEntry, Evidence, Moment};

use crate::{clock::Clock, node::services::Services};

pub(super) struct Seat {
    pub councillor: Councillor,
    /// When the councillor next needs a turn.
    pub alarm: Moment,
    /// See [`Chamber::charges`].
    charges: Vec<Evidence>,
}

impl Seat {
    pub fn new(councillor: Councillor) -> Self {
        Self { councillor, alarm: Moment(0), charges: Vec::new() }
    }

    pub fn bring(&mut self, charges: Vec<Evidence>) {
        (self.charges, self.alarm) = (charges, Moment(0));
    }

    /// Calls the councillor, and returns its effects too.
    pub fn call<T>(
        &mut self,
        (now, unix_us): (Moment, i64),
        services: &mut Services,
        clock: &Clock,
        call: impl FnOnce(&mut Councillor, &mut Chamber) -> T,
    ) -> (T, Vec<CouncilEffect>) {
        let mut effects = Vec::new();
        let mut chamber = Chamber {
            world: &services.world,
            now,
            unix_us,
            entry: clock.entry(),
            frontier: clock.frontier(),
            unrecorded: clock.unrecorded(),
            overruns: &clock.overruns.proven.1,
            sightings: &clock.movement.proven.1,
            charges: &self.charges,
            verifier: &mut services.verifier,
            effects: &mut effects,
        };
        (call(&mut self.councillor, &mut chamber), effects)
    }
}

/// Returns the entry that the council has committed, if that is the effect.
pub(super) fn carry_out(
    services: &mut Services,
    effect: CouncilEffect,
) -> Option<Arc<CertifiedEntry>> {
    let Services { me, store, sender, signer, .. } = services;
    match effect {
        CouncilEffect::Send(to, message) => {
            let others = to.into_iter().filter(|server| server != me);
            sender.add(others, Envelope::for_server(Message::Council(message)));
        }
        CouncilEffect::LogFence(fence) => store.append(COUNCIL, &LogRecord::Fence(fence)),
        CouncilEffect::LogVotes(votes) => store.votes.keep_council_votes(&mut store.log, votes),
        CouncilEffect::Sign(vote) => signer.sign_when_durable(vote),
        CouncilEffect::Commit(certified) => return Some(certified),
    }
    None
}
