//! Checks certificates and hashes, in lanes. Regions on the same servers are under the same
//! signatures, so they share a lane, whose verifier then checks each signature once.

use std::sync::Arc;

use baton_protocol::*;
use bytes::Bytes;

use crate::each;

/// The most lanes. Each verifier's memory is bounded, so this bounds the total.
const LANES_MAX: usize = 64;
/// The most regions of one patch that share a lane. With more, hashing outweighs the saving on
/// signatures.
const PATCH_REGIONS_MAX: usize = 64;

/// An entry that needs a proof.
pub enum Input {
    Genesis(Bytes),
    Block(CertifiedBlock),
    Checkpoint(Arc<Commit>, Bytes),
}

impl Input {
    pub fn verify(&self, region: RegionId, verifier: &mut Verifier) -> Result<(), ProofError> {
        let named = |id: CheckpointId, bytes: &Bytes| {
            id.names(bytes).then_some(()).ok_or(ProofError::WrongContent)
        };
        match self {
            Self::Genesis(bytes) => named(verifier.world().region(region).genesis, bytes),
            Self::Block(block) => verifier.block(block.clone()).map(drop),
            Self::Checkpoint(proof, bytes) => {
                verifier.commit(proof).and_then(|()| named(proof.header.checkpoint, bytes))
            }
        }
    }
}

struct Lane {
    verifier: Verifier,
    queued: Vec<(RegionId, Input)>,
    checked: Vec<(RegionId, Input, Result<(), ProofError>)>,
}

pub struct Proofs {
    lanes: Vec<Lane>,
    lane_of: Vec<usize>,
}

impl Proofs {
    pub fn new(world: &Arc<World>) -> Self {
        let servers = |region: &RegionId| world.edition().group(*region);
        let mut regions: Vec<_> = world.region_ids().collect();
        regions.sort_by_key(servers);
        let groups = regions.chunk_by(|a, b| servers(a) == servers(b));
        let patches: Vec<_> = groups.flat_map(|group| group.chunks(PATCH_REGIONS_MAX)).collect();
        let lanes = patches.len().min(LANES_MAX);
        let mut lane_of = vec![0; regions.len()];
        for (index, patch) in patches.iter().enumerate() {
            patch.iter().for_each(|region| lane_of[region.index()] = index * lanes / patches.len());
        }
        let lane = |_| Lane {
            verifier: Verifier::new(world.clone()),
            queued: Vec::new(),
            checked: Vec::new(),
        };
        Self { lanes: (0..lanes).map(lane).collect(), lane_of }
    }

    pub fn verifier(&mut self) -> &mut Verifier {
        &mut self.lanes[0].verifier
    }

    /// The region must be one of the world's.
    pub fn queue(&mut self, region: RegionId, input: Input) {
        self.lanes[self.lane_of[region.index()]].queued.push((region, input));
    }

    /// All that was queued, each region's in its order, with whether its proof holds.
    pub fn check(
        &mut self,
        parallel: bool,
    ) -> impl Iterator<Item = (RegionId, Input, Result<(), ProofError>)> {
        each(&mut self.lanes, parallel, |Lane { verifier, queued, checked }| {
            for (region, input) in queued.drain(..) {
                let proof = input.verify(region, verifier);
                checked.push((region, input, proof));
            }
        });
        self.lanes.iter_mut().flat_map(|lane| lane.checked.drain(..))
    }
}
