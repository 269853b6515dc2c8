//! How fast a server passes on commands that a leader has left out.
//!
//! A replica blames the leader if it leaves such commands out again, so the leader must never drop
//! them for being too many. An honest server therefore sends at half the rate at which others take
//! them. However many commands an agency hands us, it cannot make us go over.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

/// What a server spends on the commands that one other member of its groups passes on.
pub const RELAYS_TAKEN: Share = Share { per_thousand: 30, burst: Work::micros(4_000) };
const SENT: Share = Share { per_thousand: 15, burst: Work::micros(2_000) };
/// Half of that again, so that one agency cannot keep us from standing up for the others.
const SENT_FOR_ONE_AGENCY: Share = Share { per_thousand: 7, burst: Work::micros(1_000) };
const _: () = assert!(RELAYS_TAKEN.per_thousand >= 2 * SENT.per_thousand);
const _: () = assert!(SENT.per_thousand >= 2 * SENT_FOR_ONE_AGENCY.per_thousand);

/// A client signs once for all regions, and a receiver checks each signature once.
const SIGNATURES_REMEMBERED: usize = 8;

/// Shared by all of a server's replicas.
pub struct RelayLimit {
    all: TokenBucket,
    agencies: BTreeMap<AgencyId, (TokenBucket, VecDeque<Signature>)>,
}

impl Default for RelayLimit {
    fn default() -> Self {
        Self { all: TokenBucket::new(SENT), agencies: BTreeMap::new() }
    }
}

impl RelayLimit {
    /// Whether these may be passed on now. If so, they are counted at the most that they can cost.
    pub(super) fn admits(&mut self, now: Moment, signed: &SignedCommands) -> bool {
        let fresh = || (TokenBucket::new(SENT_FOR_ONE_AGENCY), VecDeque::new());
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
