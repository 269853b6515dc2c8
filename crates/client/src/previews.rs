//! Puts blocks together from their previews and the seats' own precommits. That is a hop quicker than
//! waiting until a replica has committed them.
//!
//! Nothing here is believed or shown. What comes out is treated as a block that the preview's sender has
//! just sent, and is verified and booked like any other. A preview that never comes out is charged to its
//! sender, and all that a lie can cost is the hop.

mod precommits;

use std::collections::BTreeMap;

use baton_protocol::*;
use precommits::Precommits;

use crate::{
    connection::Connection,
    servers::Servers,
    tuning::{MESSAGE_BYTES_MIN, PREVIEW_MISSES_MAX, PREVIEWS_HELD_BYTES_MAX},
};

/// Blocks that are complete, each with its sender.
pub(crate) type Completed = Vec<(ServerId, Delivery)>;

/// A precommit but for its round: a preview stands for its block in any.
fn subject(precommit: Vote) -> Vote {
    Vote { round: Round(0), ..precommit }
}

struct Held {
    sender: ServerId,
    subject: Vote,
    preview: Delivery,
    bytes: usize,
}

#[derive(Default)]
struct Chain {
    /// Who has been asked for precommits since `asked_at`, and on which connection.
    asked: BTreeMap<ServerId, Option<Connection>>,
    asked_at: Height,
    precommits: Precommits,
    /// At most two for each sender and region, in the order in which they came.
    held: Vec<Held>,
}

#[derive(Default)]
pub(crate) struct Previews {
    /// By anchor, the chains whose new blocks have been read.
    chains: BTreeMap<RegionId, Chain>,
    held_bytes: BTreeMap<ServerId, usize>,
    /// Rises with each block that a source sent only after we had its certificate, and falls with each preview.
    misses: BTreeMap<(ServerId, RegionId), u32>,
}

impl Previews {
    /// Takes a verified block that is new, and sees to it that its chain's next precommits are asked for.
    pub fn follow(&mut self, commit: &Commit, servers: &mut Servers) {
        let (anchor, height) = commit.certificate.place(&commit.header);
        let (chain, world) = (self.chains.entry(anchor).or_default(), servers.world().clone());
        if height.since(chain.asked_at) >= PRECOMMITS_ASKED / 2 {
            (chain.asked, chain.asked_at) = (BTreeMap::new(), height);
        }
        for server in world.edition().group(anchor) {
            let asked = chain.asked.entry(*server).or_default();
            servers.ask_once(*server, asked, || Request::Precommits { anchor });
        }
    }

    pub fn on_preview(
        &mut self,
        now: Now,
        sender: ServerId,
        preview: Delivery,
        servers: &mut Servers,
    ) -> Completed {
        let (subject, bytes) = (subject(preview.commit().vote()), encoded_len(&preview));
        let (anchor, bytes) = (subject.region, bytes.max(MESSAGE_BYTES_MIN));
        let Header { region, height, .. } = **preview.header();
        if !self.chains.contains_key(&anchor) || !is_of_chain(sender, region, &subject, servers) {
            servers.charge(now, sender, bytes);
            return Vec::new();
        }
        let is_replaced = |it: &Header| it.region == region && it.height.next() != height;
        self.discard(now, (anchor, sender), servers, is_replaced);
        if self.held_bytes.get(&sender).unwrap_or(&0) + bytes > PREVIEWS_HELD_BYTES_MAX {
            for anchor in Vec::from_iter(self.chains.keys().copied()) {
                self.discard(now, (anchor, sender), servers, |_| true);
            }
        }
        if bytes > PREVIEWS_HELD_BYTES_MAX {
            servers.charge(now, sender, bytes);
            return Vec::new();
        }
        *self.held_bytes.entry(sender).or_default() += bytes;
        self.chains.entry(anchor).or_default().held.push(Held { sender, subject, preview, bytes });
        self.complete(now, subject, servers)
    }

    pub fn on_precommit(
        &mut self,
        now: Now,
        sender: ServerId,
        signed: SignedVote,
        servers: &mut Servers,
    ) -> Completed {
        let subject = subject(signed.vote);
        let Some(chain) = self.chains.get_mut(&subject.region) else { return Vec::new() };
        chain.precommits.add(sender, signed, servers.world());
        self.complete(now, subject, servers)
    }

    /// Completes only the sender's own previews, so that it is blamed if the seals are false.
    pub fn on_certificate(
        &mut self,
        sender: ServerId,
        precommit: Vote,
        seals: &[(Seat, Seal)],
        servers: &Servers,
    ) -> Completed {
        // Each preview gets a copy of them.
        let is_short = seals.len() <= servers.world().group_size()
            && seals.iter().all(|(_, seal)| seal.path.len() <= Seal::PATH_MAX);
        let is_own = |_: &[Held], it: &Held| it.sender == sender;
        if is_short && !seals.is_empty() { self.seal(precommit, seals, is_own) } else { Vec::new() }
    }

    /// Takes note of a block that has come whole, with its certificate. Its sender's previews up to that
    /// height have lost. A replica that keeps making us wait for its blocks is left for another.
    pub fn on_block(&mut self, now: Now, sender: ServerId, commit: &Commit, servers: &mut Servers) {
        let Header { region, height, .. } = *commit.header;
        let place @ (anchor, _) = commit.certificate.place(&commit.header);
        let Some(chain) = self.chains.get(&anchor) else { return };
        if chain.precommits.has_quorum_at(place.1, servers.world())
            && servers.world().edition().seat_of(region, sender).is_some()
            && !servers.is_suspect(now, sender)
        {
            let misses = self.misses.entry((sender, region)).or_default();
            *misses += 2;
            if *misses >= 2 * PREVIEW_MISSES_MAX {
                *misses = 0;
                servers.suspect(now, sender);
            }
        }
        self.discard(now, (anchor, sender), servers, |it| {
            it.region == region && it.height <= height
        });
    }

    /// Completes the previews of a block, if a quorum's precommits for it have come.
    fn complete(&mut self, now: Now, subject: Vote, servers: &mut Servers) -> Completed {
        let chain = self.chains.get_mut(&subject.region);
        let chain = chain.filter(|chain| chain.held.iter().any(|it| it.subject == subject));
        let certified = chain.and_then(|it| it.precommits.certificate(now, subject, servers));
        let Some((precommit, seals)) = certified else { return Vec::new() };
        self.seal(precommit, &seals, |earlier, Held { sender, preview, .. }| {
            let Header { region, edition, parent, .. } = **preview.header();
            let is_parent =
                |it: &Held| it.sender == *sender && it.preview.header().hash() == parent;
            // A stream stays in order. And where retired keys could have sealed a block, it counts as its sender's
            // word that the block is committed, which a preview is not.
            !earlier.iter().any(is_parent)
                && servers.world().edition().roster_age(region, edition) == RosterAge::Present
        })
    }

    /// Takes out the previews that this precommit is for, if they `may_go` ahead of those that stay.
    fn seal(
        &mut self,
        precommit: Vote,
        seals: &[(Seat, Seal)],
        may_go: impl Fn(&[Held], &Held) -> bool,
    ) -> Completed {
        let mut completed = Vec::new();
        let Some(chain) = self.chains.get_mut(&precommit.region) else { return completed };
        for held in std::mem::take(&mut chain.held) {
            if held.subject != subject(precommit) || !may_go(&chain.held, &held) {
                chain.held.push(held);
                continue;
            }
            let Held { sender, preview, bytes, .. } = held;
            self.held_bytes.entry(sender).and_modify(|it| *it -= bytes);
            let misses = self.misses.entry((sender, preview.header().region));
            misses.and_modify(|it| *it = it.saturating_sub(1));
            completed.push((sender, preview.sealed(precommit.round, seals.to_vec())));
        }
        completed
    }

    fn discard(
        &mut self,
        now: Now,
        (anchor, sender): (RegionId, ServerId),
        servers: &mut Servers,
        is_useless: impl Fn(&Header) -> bool,
    ) {
        let Some(chain) = self.chains.get_mut(&anchor) else { return };
        let goes = |it: &mut Held| it.sender == sender && is_useless(it.preview.header());
        for Held { bytes, .. } in chain.held.extract_if(.., goes) {
            self.held_bytes.entry(sender).and_modify(|it| *it -= bytes);
            servers.charge(now, sender, bytes);
        }
    }
}

/// Whether the region is on the chain that the vote names, and the server is one of its replicas.
fn is_of_chain(server: ServerId, region: RegionId, vote: &Vote, servers: &Servers) -> bool {
    servers.world().edition_named(vote.edition).is_some_and(|edition| {
        edition.siblings(region).first() == Some(&vote.region)
            && edition.seat_of(region, server).is_some()
    })
}
