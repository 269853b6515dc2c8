//! The precommits that one chain's servers have sent us. Each server has room for its last few, so all that
//! a liar can spoil is its own. They are checked only once they make a quorum that a preview waits for.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use super::subject;
use crate::{servers::Servers, tuning::PRECOMMITS_KEPT};

/// By sender, the newest first.
#[derive(Default)]
pub(super) struct Precommits(BTreeMap<ServerId, VecDeque<SignedVote>>);

impl Precommits {
    pub fn add(&mut self, sender: ServerId, signed: SignedVote, world: &World) {
        let Vote { edition, region, kind, .. } = signed.vote;
        let signer = world.edition_named(edition).and_then(|it| it.server_at(region, signed.seat));
        if signer == Some(sender)
            && kind == VoteKind::Precommit
            && signed.seal.path.len() <= Seal::PATH_MAX
        {
            let kept = self.0.entry(sender).or_default();
            kept.truncate(PRECOMMITS_KEPT - 1);
            kept.push_front(signed);
        }
    }

    /// Whether they claim to certify some block at this height.
    pub fn has_quorum_at(&self, height: Height, world: &World) -> bool {
        self.quorum(world, |vote| vote.height == height).is_some()
    }

    /// A verified certificate for the block, if they make one. The sender of a false seal is refused.
    pub fn certificate(
        &mut self,
        now: Now,
        wanted: Vote,
        servers: &mut Servers,
    ) -> Option<(Vote, Vec<(Seat, Seal)>)> {
        loop {
            let quorum = self.quorum(servers.world(), |vote| subject(*vote) == wanted)?;
            let precommit = quorum[0].1.vote;
            let seals = Vec::from_iter(quorum.iter().map(|(_, it)| (it.seat, it.seal.clone())));
            if servers.verifier().quorum(&precommit, &seals).is_ok() {
                return Some((precommit, seals));
            }
            let (liar, why) = (quorum.into_iter())
                .find_map(|(sender, it)| Some((sender, servers.verifier().vote(it).err()?)))?;
            servers.refuse(now, liar, why);
            self.0.remove(&liar);
        }
    }

    /// The fewest that make a quorum for one vote, in order of seat.
    fn quorum(
        &self,
        world: &World,
        is_wanted: impl Fn(&Vote) -> bool,
    ) -> Option<Vec<(ServerId, &SignedVote)>> {
        let all = self.0.values().flatten().map(|it| it.vote);
        all.filter(is_wanted).find_map(|vote| {
            let of_each = self.0.iter().filter_map(|(sender, kept)| {
                Some((*sender, kept.iter().rfind(|it| it.vote == vote)?))
            });
            let mut alike = Vec::from_iter(of_each);
            alike.sort_by_key(|(_, it)| it.seal.is_doubtful());
            let doubts = |count| alike[..count].iter().map(|(_, it)| it.seal.is_doubtful());
            let count =
                (1..=alike.len()).find(|it| Quorum::count(world.f(), doubts(*it)).is_met())?;
            alike.truncate(count);
            alike.sort_by_key(|(_, it)| it.seat);
            Some(alike)
        })
    }
}
