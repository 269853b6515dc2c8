//! What the gateway said over HTTP, held against the replay.

pub mod answers;
mod reads;
mod shown;
pub mod timing;
mod watch;

use baton_protocol::{RegionId, ServerId, Tick, World};
use rustc_hash::FxHashSet;
use serde::Deserialize;

pub use self::{reads::Reads, watch::WatchReplay};
use super::{
    chains::Chains,
    proof::{Domain, hash},
};

#[derive(Debug, Deserialize)]
pub struct Named {
    pub server: ServerId,
}

#[derive(Debug, Deserialize)]
struct Certificate {
    region: RegionId,
    tick: Tick,
    height: u32,
    header: String,
    signers: Vec<Named>,
}

impl Certificate {
    /// Whether it names the final history's block for its tick, and a quorum of that group.
    fn is_true(&self, world: &World, chains: &Chains) -> bool {
        let Some(header) = chains.at_tick(self.region, self.tick) else { return false };
        let group = world.edition().group(self.region);
        let signers: FxHashSet<_> = self.signers.iter().map(|signer| signer.server).collect();
        self.header == hex::encode(hash(Domain::Header, header))
            && self.height == header.height.0
            && signers.len() > 2 * world.f()
            && signers.iter().all(|signer| group.contains(signer))
    }
}
