//! All that a replica must remember across a crash: what it signed at its newest height, and its lock.
//!
//! One claim may leave before its own pledge is on disk: a leader's proposal in round 0, if a vote
//! at the height before is. That vote pledges the slot, for after a crash the replica takes it as
//! used, and lets the next seat propose.

use std::sync::Arc;

use baton_protocol::*;

use super::is_proposal;
use crate::effect::Record;

#[derive(Clone, Debug, Default)]
pub struct Pledges {
    pub(crate) height: Height,
    pub(crate) claims: Vec<Claim>,
    pub(crate) lock: Option<(Arc<Block>, Certificate)>,
    pub(crate) heard: Vec<SignedClaim>,
    /// The height after that of our newest vote which is known to be on disk.
    reserved: Option<Height>,
    /// The height at which an earlier life may have proposed, and left no trace.
    in_doubt: Option<Height>,
}

impl Pledges {
    /// Takes in one record. Given a log in order, it ends up with the newest height's.
    pub fn note(&mut self, record: &Record) {
        let Some(height) = record.pledged_height().filter(|height| *height >= self.height) else {
            return;
        };
        if height > self.height {
            (self.height, self.lock) = (height, None);
            self.claims.clear();
            self.heard.clear();
        }
        match record {
            Record::Pledge(claim) => self.add_claim(*claim),
            Record::Lock { block, polka } => self.lock = Some((block.clone(), polka.clone())),
            Record::Heard(votes) => self.heard.clone_from(votes),
            Record::Commit { .. } | Record::Fence(_) => {}
        }
    }

    /// A restart resumes in the newest round, so claims from before the last two rounds cannot be
    /// contradicted. They are dropped, or a halted group would gather them for ever. Those of the
    /// lock's round stay, because a mate may need them for a certificate.
    fn add_claim(&mut self, claim: Claim) {
        let locked = self.lock.as_ref().map(|(_, polka)| polka.round);
        let matters = |round| round >= claim.round.minus(1) || Some(round) == locked;
        self.claims.retain(|ours| *ours != claim && matters(ours.round));
        self.claims.push(claim);
    }

    /// The newest height at which anything was pledged.
    pub fn height(&self) -> Height {
        self.height
    }

    /// Records that say all this again, whichever of the earlier ones come before them in a log.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let lock = self.lock.clone().map(|(block, polka)| Record::Lock { block, polka });
        let heard = (!self.heard.is_empty()).then(|| Record::Heard(self.heard.clone()));
        lock.into_iter().chain(heard).chain(self.claims.iter().copied().map(Record::Pledge))
    }

    /// For the start of a life, once the whole log has been noted.
    pub(crate) fn recovered(self) -> Self {
        Self { in_doubt: (self.height > Height(0)).then(|| self.height.next()), ..self }
    }

    pub(crate) fn on_sealed(&mut self, claim: &Claim) {
        if matches!(claim.kind, ClaimKind::Prevote | ClaimKind::Precommit) {
            self.reserved = Some(claim.height.next());
        }
    }

    /// Whether the claim may be signed without waiting for the disk.
    pub(crate) fn has_reserved(&self, claim: &Claim) -> bool {
        is_proposal(claim) && (Some(claim.height), claim.round) == (self.reserved, Round(0))
    }

    pub(crate) fn may_have_proposed(&self, height: Height, round: Round) -> bool {
        (Some(height), round) == (self.in_doubt, Round(0))
    }

    /// Whether we have signed anything in this claim's slot.
    pub(crate) fn cover(&self, claim: &Claim) -> bool {
        self.claims.iter().any(|ours| ours.shares_slot_with(claim))
    }
}

impl Record {
    /// The height until whose commit the record must be kept, if it is about voting.
    pub fn pledged_height(&self) -> Option<Height> {
        match self {
            Self::Pledge(claim) => Some(claim.height),
            Self::Lock { block, .. } => Some(block.header.height),
            Self::Heard(votes) => votes.first().map(|vote| vote.claim.height),
            Self::Commit { .. } | Self::Fence(_) => None,
        }
    }
}
