//! Checks the certificates and hashes of many entries at once. Nothing here depends on what came before,
//! so it can be done on every core, and ahead of the replay.

use std::sync::Arc;

use baton_protocol::{
    CertifiedBlock, CheckpointId, Commit, ProofError, RegionId, Verifier, World, hash_changes,
};
use bytes::Bytes;

use crate::{Entry, each};

/// So many entries in a row share a verifier. A crew's blocks of one tick are under the same signatures,
/// and if they stand together, each of those is checked once.
const ENTRIES_AT_ONCE: usize = 256;
/// Or fewer, if they have this many bytes.
const BYTES_AT_ONCE: usize = 4 << 20;

/// An entry that needs a proof.
pub enum Input {
    Genesis(RegionId, Bytes),
    Block(CertifiedBlock),
    Checkpoint(Arc<Commit>, Bytes),
}

impl Input {
    /// Gives any other entry back.
    #[expect(clippy::result_large_err, reason = "it is the argument")]
    pub fn of(entry: Entry) -> Result<Self, Entry> {
        match entry {
            Entry::Genesis { region, bytes } => Ok(Self::Genesis(region, bytes)),
            Entry::Block(block) => Ok(Self::Block(block)),
            Entry::Checkpoint { proof, bytes } => Ok(Self::Checkpoint(proof, bytes)),
            other => Err(other),
        }
    }

    pub fn region(&self) -> RegionId {
        match self {
            Self::Genesis(region, _) => *region,
            Self::Block(CertifiedBlock { commit, .. }) | Self::Checkpoint(commit, _) => {
                commit.header.region
            }
        }
    }

    pub fn bytes(&self) -> &Bytes {
        let (Self::Genesis(_, bytes)
        | Self::Block(CertifiedBlock { changes: bytes, .. })
        | Self::Checkpoint(_, bytes)) = self;
        bytes
    }

    fn verify(&self, verifier: &mut Verifier) -> Result<(), ProofError> {
        let named = |id: CheckpointId, bytes: &Bytes| {
            id.names(bytes).then_some(()).ok_or(ProofError::WrongContent)
        };
        match self {
            _ if !verifier.world().has_region(self.region()) => Err(ProofError::Stranger),
            Self::Genesis(region, bytes) => named(verifier.world().region(*region).genesis, bytes),
            Self::Block(block) if hash_changes(&block.changes) != block.header().changes => {
                Err(ProofError::WrongContent)
            }
            Self::Block(block) => verifier.certificate(&block.commit),
            Self::Checkpoint(proof, bytes) => {
                verifier.certificate(proof).and_then(|()| named(proof.header.checkpoint, bytes))
            }
        }
    }
}

/// An input whose certificate and hash have been checked.
pub struct Checked {
    pub input: Input,
    outcome: Result<(), ProofError>,
}

impl Checked {
    /// They keep their order.
    pub fn all(world: &Arc<World>, inputs: Vec<Input>, parallel: bool) -> Vec<Self> {
        let unchecked = |input| Self { input, outcome: Err(ProofError::BadSignature) };
        let mut all = Vec::from_iter(inputs.into_iter().map(unchecked));
        let bytes: usize = all.iter().map(|it| it.input.bytes().len()).sum();
        let at_once = (all.len() / (1 + bytes / BYTES_AT_ONCE)).clamp(1, ENTRIES_AT_ONCE);
        each(&mut Vec::from_iter(all.chunks_mut(at_once)), parallel, |some| {
            let mut verifier = Verifier::new(world.clone());
            some.iter_mut().for_each(|it| it.outcome = it.input.verify(&mut verifier));
        });
        all
    }

    /// Whether its proof holds. That also depends on whether its roster was closed by then, so give
    /// each of a region's inputs in turn to the same verifier.
    pub fn proof(&self, verifier: &mut Verifier) -> Result<(), ProofError> {
        self.outcome?;
        match &self.input {
            Input::Genesis(..) => Ok(()),
            Input::Block(CertifiedBlock { commit, .. }) | Input::Checkpoint(commit, _) => {
                verifier.note_commit(commit)
            }
        }
    }
}
