//! Heartbeats, and the stamps in them, by which mates expose each other's old disks.

use std::{collections::BTreeMap, mem};

use baton_group::{Councillor, HEARTBEAT_EVERY};
use baton_protocol::*;

use super::{control::Control, services::Services};

pub(super) struct Heartbeats {
    next: Moment,
    /// The newest stamp that each mate has sent us as its own since the last heartbeat. Most votes that
    /// are not needed are never checked, and these need not be yet: each is only shown to its sender.
    claimed: BTreeMap<ServerId, Stamp>,
}

impl Heartbeats {
    pub fn new(now: Moment) -> Self {
        Self { next: now, claimed: BTreeMap::new() }
    }

    pub fn alarm(&self) -> Moment {
        self.next
    }

    /// Keeps the stamp of a vote that a mate sends as its own, to show it after its next start.
    pub fn note_stamp(
        &mut self,
        world: &World,
        from: ServerId,
        SignedVote { vote, seat, seal }: &SignedVote,
    ) {
        let signer = || world.edition_named(vote.edition)?.server_at(vote.region, *seat);
        if self.claimed.get(&from).is_none_or(|held| held.sequence < seal.sequence)
            && seal.path.len() <= Seal::PATH_MAX
            && signer() == Some(from)
        {
            self.claimed.insert(from, seal.stamp(vote.hash()));
        }
    }

    /// Logs each mate's newest stamp, so that we can expose its old disk even after our own restart.
    /// A claim is checked first, since a false one would otherwise hide the true ones for good.
    fn log_stamps(&mut self, services: &mut Services) {
        for (mate, stamp) in mem::take(&mut self.claimed) {
            services.verifier.stamp(Party::Server(mate), stamp).ok();
        }
        for mate in services.peers.mates() {
            if let Some(stamp) = services.verifier.highest(Party::Server(mate)) {
                services.store.stamps.keep(&mut services.store.log, mate, stamp);
            }
        }
    }

    pub fn send(&self, now: Now, services: &mut Services, to: ServerId) {
        let stamps = [self.claimed.get(&to).copied(), services.verifier.highest(Party::Server(to))];
        let highest = stamps.into_iter().flatten().max_by_key(|stamp| stamp.sequence);
        services.sender.heartbeat(to, services.peers.heartbeat(to, now, highest));
    }

    pub fn send_all(
        &mut self,
        now: Now,
        services: &mut Services,
        control: &Control,
        out: &mut dyn Outlet,
    ) {
        self.log_stamps(services);
        self.next = now.steady + HEARTBEAT_EVERY;
        for mate in Vec::from_iter(services.peers.mates()) {
            self.send(now, services, mate);
            services.greet(Link::Server(mate), out);
        }
        let colleagues =
            Councillor::colleagues(&services.world, control.clock().entry(), services.me);
        for other in colleagues.union(control.members.watchers()) {
            if !services.peers.is_mate(*other) {
                self.send(now, services, *other);
            }
        }
    }
}
