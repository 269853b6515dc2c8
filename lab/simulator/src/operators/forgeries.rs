//! What is forged with the keys of a roster that has been changed. The forger has *all* its keys,
//! as it might after further changes, so only the roster's closing protects anyone.

use std::sync::Arc;

use baton_group::{Envelope, Message};
use baton_protocol::*;
use baton_server::PeerFrame;

use super::Operators;
use crate::{clients::OBSERVER, judge::Judge, network::Network, server::Server, tally::Seen};

impl Operators {
    pub(super) fn forge(
        &mut self,
        now: Moment,
        servers: &[Server],
        network: &mut Network,
        judge: &mut Judge,
    ) {
        let world = self.stage.world.clone();
        let region = RegionId(self.dice.roll(0..world.regions().len() as u16));
        let before = |edition: &Edition| {
            world.edition_named(EditionId(edition.roster_since(region).0.checked_sub(1)?))
        };
        let former = before(world.edition()).filter(|_| !self.changing.contains_key(&region));
        let (Some(former), Some(head)) = (former, judge.chronicle.head(region).cloned()) else {
            return;
        };
        let (changes, tick) = (encode(&Changes::from([Vec::new()])), head.header.last_tick.next());
        let next = Header {
            height: head.header.height.next(),
            parent: head.header.hash(),
            first_tick: tick,
            last_tick: tick,
            changes: hash_changes(&changes),
            ..Header::clone(&head.header)
        };
        // The observer has seen the new roster commit. Those who have left offer it the next block.
        let commit = self.certify(former, next.clone());
        let block = encode(&Response::Block(CertifiedBlock {
            commit: commit.clone(),
            changes: changes.into(),
        }));
        for leaver in former.group(region).iter().filter(|it| world.edition().is_retired(**it)) {
            let observer = self.stage.hosts.len() + OBSERVER;
            let is_sent = network.send_forged(now, leaver.index(), observer, block.clone().into());
            judge.tally.saw(Seen::BlocksForgedByRetiredKeys, is_sent);
        }
        // A server may have restarted, and know only what the amendments say. A fork would freeze
        // its border, and a head that is far ahead would stop it voting.
        let rival = self.certify(former, Header { inputs: Hash::ZERO, ..next.clone() });
        let far = before(former).map(|older| {
            let commit = Some(self.certify(older, Header { height: Height(1 << 20), ..next }));
            Message::Head { commit, ask: false }
        });
        let near = world.neighbours(region).iter().copied().chain([region]);
        let to_region = self.dice.pick(near).expect("there is the region itself");
        let messages = far.filter(|_| to_region == region).into_iter();
        let messages = messages.chain([Message::Evidence(Evidence::Fork([commit, rival]))]);
        let envelopes = messages.map(|message| Envelope { region: to_region, message }).collect();
        let frame = encode(&PeerFrame { heartbeat: None, envelopes });
        let group = self.dice.shuffled(world.edition().group(to_region));
        let (from, to) = (group[0].index(), group[1].index());
        if servers[to].world.edition().id() == world.edition().id() {
            let is_sent = network.send_forged(now, from, to, frame.into());
            judge.tally.saw(Seen::ForksForgedByRetiredKeys, is_sent);
        }
    }

    fn certify(&self, edition: &Edition, header: Header) -> Arc<Commit> {
        let header = Hashed::new(Header { edition: edition.id(), ..header });
        let (round, world) = (Round(0), self.stage.world.id());
        let leaf = header.vote(round, VoteKind::Precommit).hash();
        let seal = |(server, seat): (&ServerId, u8)| {
            let key = &self.stage.server_keys[server.index()];
            (Seat(seat), Seal::all(key, world, 0, &[leaf]).remove(0))
        };
        let seals = edition.group(header.region).iter().zip(0..).map(seal).collect();
        Arc::new(Commit { header, certificate: Certificate::new(round, seals) })
    }
}
