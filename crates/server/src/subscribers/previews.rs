//! Between distant sites a block goes to a subscriber in two parts, which saves a hop. Its preview goes
//! as we vote for it. Every seat sends its precommit straight to the client, which puts the certificate
//! together. Ours follows the commit all the same, since a liar may have withheld its precommit.
//!
//! A precommit is passed on only as it leaves for our mates. So a client gets nothing sooner than a lying
//! mate could have given it, and no certificate before its tick is due.

use std::{collections::BTreeMap, mem, sync::Arc};

use baton_group::{Crew, CrewHeader};
use baton_protocol::*;
use baton_region::Staged;
use bytes::Bytes;

/// The blocks that one subscriber has previews of: the next that it is owed, and that one's child.
#[derive(Clone, Copy, Default)]
pub(super) struct Previewed([Option<Hash>; 2]);

impl Previewed {
    /// What it has once it is sent this preview. `None` if it has that, or lacks what comes before.
    pub fn with(self, header: &Hashed<Header>, next: Tick) -> Option<Self> {
        let (Self([first, _]), hash) = (self, Some(header.hash()));
        match header {
            _ if self.0.contains(&hash) => None,
            _ if (header.first_tick..=header.last_tick).contains(&next) => Some(Self([hash, None])),
            _ => (first == Some(header.parent)).then_some(Self([first, hash])),
        }
    }

    pub fn begins_with(self, header: &Hashed<Header>) -> bool {
        self.0[0] == Some(header.hash())
    }

    /// What is left once this committed block has been sent, in whichever way.
    pub fn after(self, header: &Hashed<Header>) -> Self {
        Self([self.0[1].filter(|_| self.begins_with(header)), None])
    }
}

/// A block that we have voted for.
pub(super) struct Backed {
    pub anchor: RegionId,
    header: CrewHeader,
    pub parts: Vec<Staged>,
}

impl Backed {
    /// One part, with a certificate that lacks only its seals.
    pub fn preview(&self, part: usize) -> CertifiedBlock {
        let Staged { header, changes } = self.parts[part].clone();
        let certificate = self.header.certificate_of(part, &Certificate::new(Round(0), Vec::new()));
        CertifiedBlock { commit: Arc::new(Commit { header, certificate }), changes }
    }
}

#[derive(Default)]
pub(super) struct Previews {
    /// By anchor, how many more precommits each client has asked for.
    followers: BTreeMap<RegionId, BTreeMap<Link, u32>>,
    /// By anchor, the height and round of the last precommit that was passed on. Mates may be sent it again.
    passed_on: BTreeMap<RegionId, (Height, Round)>,
    /// What this step's votes leave to be sent, once those have gone to our mates.
    precommits: Vec<SignedVote>,
    backed: Vec<Backed>,
    /// The events of each region's last two previews, so that the commit need not pack them again.
    packed: BTreeMap<RegionId, [Option<(Hash, Bytes)>; 2]>,
}

impl Previews {
    pub fn follow(&mut self, link: Link, anchor: RegionId) {
        self.followers.entry(anchor).or_default().insert(link, PRECOMMITS_ASKED);
    }

    pub fn is_followed(&self, anchor: RegionId, link: Link) -> bool {
        self.followers.get(&anchor).is_some_and(|links| links.contains_key(&link))
    }

    pub fn forget(&mut self, link: Link) {
        self.followers.values_mut().for_each(|links| _ = links.remove(&link));
    }

    pub fn dismiss(&mut self, region: RegionId) {
        self.followers.remove(&region);
        self.passed_on.remove(&region);
        self.packed.remove(&region);
    }

    /// Takes one of our own votes, as it leaves for our mates.
    pub fn on_vote(&mut self, signed: &SignedVote, crew: &Crew) {
        let Vote { region: anchor, height, round, kind, value, .. } = signed.vote;
        let is_followed = self.followers.get(&anchor).is_some_and(|links| !links.is_empty());
        let Some(value) = value.filter(|_| is_followed && crew.sends_previews()) else { return };
        let is_new = self.passed_on.get(&anchor).is_none_or(|last| *last < (height, round));
        match kind {
            VoteKind::Prevote => {}
            VoteKind::Precommit if is_new => {
                self.passed_on.insert(anchor, (height, round));
                self.precommits.push(signed.clone());
            }
            _ => return,
        }
        let backed = crew
            .executed(value)
            .filter(|(header, _)| header.has_ticks())
            .map(|(header, parts)| Backed { anchor, header, parts });
        self.backed.extend(backed);
    }

    /// Whether the clients have had our own precommit for this, and so probably a quorum's.
    pub fn has_passed_on(&self, precommit: Vote) -> bool {
        self.passed_on.get(&precommit.region) == Some(&(precommit.height, precommit.round))
    }

    /// Offers each follower this step's precommits, as frames.
    pub fn pass_on_precommits(&mut self, mut offer: impl FnMut(Link, &Bytes)) {
        for signed in self.precommits.drain(..) {
            let Some(links) = self.followers.get_mut(&signed.vote.region) else { continue };
            let frame = encode(&Response::Precommit(signed)).into();
            links.retain(|link, left| {
                offer(*link, &frame);
                *left -= 1;
                *left > 0
            });
        }
    }

    pub fn take_backed(&mut self) -> Vec<Backed> {
        mem::take(&mut self.backed)
    }

    pub fn pack(&mut self, world: &World, Staged { header, changes }: &Staged) -> Bytes {
        self.packed_events(header).unwrap_or_else(|| {
            let events =
                Bytes::from(pack_changes(world, header.region, header.first_tick, changes));
            let [newer, older] = self.packed.entry(header.region).or_default();
            *older = newer.replace((header.hash(), events.clone()));
            events
        })
    }

    pub fn packed_events(&self, header: &Hashed<Header>) -> Option<Bytes> {
        let mut kept = self.packed.get(&header.region)?.iter().flatten();
        kept.find(|(hash, _)| *hash == header.hash()).map(|(_, events)| events.clone())
    }
}
