//! Keeps a checkpoint that a mate or a client is fetching, and the blocks after it, for longer than usual.
//!
//! A large checkpoint may take longer on the mate's link than it is kept for clients, and the mate
//! would then begin again for ever. So to ask for a chunk claims the checkpoint, for as long as a slow
//! link needs to catch up from it. The claim outlasts the mate's silence, since a liar may be serving it
//! meanwhile, and may stop.
//!
//! A liar can claim too. But only a checkpoint that is kept anyway can be claimed, so no claim is
//! renewed for ever, and each mate has few. Claims are not logged, so after a restart the mate may
//! have to begin again. All of an agency's clients claim as one mate.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_protocol::*;

/// How many times as long as its download a claim lasts. The mate then needs the blocks that were made
/// meanwhile, and gets those more slowly, beside the new ones.
const DOWNLOADS_PER_CLAIM: u32 = 3;

struct Claim {
    height: Height,
    /// The uptime at which it lapses.
    until: Duration,
}

/// One region's claims. Each mate's are in the order in which it last asked for them.
#[derive(Default)]
pub(crate) struct Claims(BTreeMap<Party, VecDeque<Claim>>);

impl Claims {
    /// Without an `until`, this only marks a claim as still in use.
    pub fn note(&mut self, by: Party, height: Height, until: Option<Duration>, most: usize) {
        let claims = self.0.entry(by).or_default();
        let known = claims.iter().position(|claim| claim.height == height);
        let known = known.and_then(|index| claims.remove(index));
        claims.extend(until.map(|until| Claim { height, until }).or(known));
        claims.drain(..claims.len().saturating_sub(most));
    }

    pub fn drop_lapsed(&mut self, uptime: Duration) {
        self.0.retain(|_, claims| {
            claims.retain(|claim| uptime < claim.until);
            !claims.is_empty()
        });
    }

    pub fn covers(&self, height: Height) -> bool {
        self.0.values().flatten().any(|claim| claim.height == height)
    }
}

/// For how long a claim on this checkpoint lasts.
pub(super) fn term(checkpoint: CheckpointId) -> Duration {
    DOWNLOADS_PER_CLAIM * Duration::from_millis(checkpoint.size * 1_000 / CATCH_UP_BYTES_PER_S)
}
