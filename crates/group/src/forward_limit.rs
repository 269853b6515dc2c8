//! How fast a server passes on commands: those that a leader has left out, and those that it proposes.
//!
//! A replica blames the leader if it leaves such commands out again, so the leader must never drop
//! them for being too many. An honest server therefore sends at half the rate at which others take
//! them. However many commands an agency hands us, it cannot make us go over.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_protocol::*;

use crate::tuning::{
    COMMANDS_PROPOSED, FORWARDS_SENT, FORWARDS_SENT_FOR_ONE_AGENCY, SIGNATURES_REMEMBERED,
};

/// Shared by all of a server's replicas.
pub struct ForwardLimit {
    all: TokenBucket,
    agencies: BTreeMap<AgencyId, (TokenBucket, VecDeque<Signature>)>,
    proposed: BTreeMap<Party, TokenBucket>,
}

impl Default for ForwardLimit {
    fn default() -> Self {
        Self {
            all: TokenBucket::new(FORWARDS_SENT),
            agencies: BTreeMap::new(),
            proposed: BTreeMap::new(),
        }
    }
}

impl ForwardLimit {
    /// Whether these may go in our proposal now. Their agency pays if it can. If not, a mate that has
    /// passed them on does, since it will blame us for leaving them out.
    pub(crate) fn admits_proposal(
        &mut self,
        now: Moment,
        commands: &Hashed<Commands>,
        forwarded_by: &BTreeSet<ServerId>,
    ) -> bool {
        let mates = forwarded_by.iter().copied().map(Party::Server);
        [Party::Agency(commands.agency)].into_iter().chain(mates).any(|payer| {
            let bucket = self.proposed.entry(payer).or_insert(TokenBucket::new(COMMANDS_PROPOSED));
            let pays = bucket.allows(now);
            if pays {
                bucket.charge(now, Work::bytes(commands.size()));
            }
            pays
        })
    }

    /// Whether these may be passed on now. If so, they are counted at the most that they can cost.
    pub(crate) fn admits(&mut self, now: Moment, signed: &SignedCommands) -> bool {
        let fresh = || (TokenBucket::new(FORWARDS_SENT_FOR_ONE_AGENCY), VecDeque::new());
        let (own, signatures) = self.agencies.entry(signed.commands.agency).or_insert_with(fresh);
        if !own.allows(now) || !self.all.allows(now) {
            return false;
        }
        let bytes = encoded_len(signed);
        // No command has more than one field for every three bytes.
        let mut work = Work::micros(1) + Work::decoding(bytes / 3, bytes);
        if !signatures.contains(&signed.seal.signature) {
            signatures.truncate(SIGNATURES_REMEMBERED - 1);
            signatures.push_front(signed.seal.signature);
            work = work + Work::signatures(1);
        }
        own.charge(now, work);
        self.all.charge(now, work);
        true
    }
}
