//! All that a replica must remember across a crash: what it signed at its newest height, and its lock.

use std::sync::Arc;

use baton_protocol::*;

use crate::Record;

#[derive(Clone, Debug, Default)]
pub struct Pledges {
    pub(crate) height: Height,
    pub(crate) claims: Vec<Claim>,
    pub(crate) lock: Option<(Arc<Block>, Certificate)>,
    pub(crate) heard: Vec<SignedClaim>,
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
            Record::Pledge(claim) => self.claims.push(*claim),
            Record::Lock { block, polka } => self.lock = Some((block.clone(), polka.clone())),
            Record::Heard(votes) => self.heard.clone_from(votes),
            Record::Commit { .. } | Record::Fence(_) => {}
        }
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
