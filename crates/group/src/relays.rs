//! How fast a server passes on commands that a leader has left out.
//!
//! A replica blames the leader if it leaves such commands out again, so the leader must never drop
//! them for being too many. An honest server therefore sends at half the rate at which others take
//! them. However many commands an agency hands us, it cannot make us go over.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use crate::tuning::{RELAYS_SENT, RELAYS_SENT_FOR_ONE_AGENCY, SIGNATURES_REMEMBERED};

/// Shared by all of a server's replicas.
pub struct RelayLimit {
    all: TokenBucket,
    agencies: BTreeMap<AgencyId, (TokenBucket, VecDeque<Signature>)>,
}

impl Default for RelayLimit {
    fn default() -> Self {
        Self { all: TokenBucket::new(RELAYS_SENT), agencies: BTreeMap::new() }
    }
}

impl RelayLimit {
    /// Whether these may be passed on now. If so, they are counted at the most that they can cost.
    pub(crate) fn admits(&mut self, now: Moment, signed: &SignedCommands) -> bool {
        let fresh = || (TokenBucket::new(RELAYS_SENT_FOR_ONE_AGENCY), VecDeque::new());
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
