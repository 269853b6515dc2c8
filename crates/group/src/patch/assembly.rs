//! Putting all the parts of a proposed block together.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{
    Block, Hash, Hashed, Header, PackedInputs, ProofError, RegionId, SignedCommands,
};

use super::Patch;
use crate::{
    crew_block::CrewBlock,
    mempool::{Assembly, Mempool},
    message::{CrewOutline, Lacking},
};

pub(crate) struct CrewAssembly {
    pub proposed: Arc<CrewOutline>,
    pub assemblies: Vec<Assembly>,
    /// The parts that are whole.
    pub parts: Vec<Option<Arc<Block>>>,
}

impl CrewAssembly {
    pub fn new(proposed: Arc<CrewOutline>) -> Self {
        let assemblies = proposed.parts.iter().cloned().map(Assembly::new).collect();
        Self { parts: vec![None; proposed.parts.len()], proposed, assemblies }
    }

    /// For a block on top of one that is not committed yet. It is `None` unless that one is staged.
    pub fn after(patch: &Patch, parent: &CrewBlock, proposed: Arc<CrewOutline>) -> Option<Self> {
        patch.weight_if_staged(parent).filter(|_| patch.is_matched_by(&proposed))?;
        let parents = patch.uncommitted(parent).into_iter().zip(&proposed.parts);
        let assemblies = parents.map(|(parent, it)| Assembly::after(parent, it.clone())).collect();
        Some(Self { parts: vec![None; proposed.parts.len()], proposed, assemblies })
    }

    /// The parent has been committed, and its batches have left the inboxes.
    pub fn after_commit(self) -> Self {
        Self {
            assemblies: self.assemblies.into_iter().map(Assembly::after_commit).collect(),
            ..self
        }
    }

    pub fn value(&self) -> Hash {
        self.proposed.header.hash()
    }

    /// Returns the block once we hold every input that it names, each with its proof checked.
    pub fn complete(&mut self, patch: &Patch) -> Option<CrewBlock> {
        if !patch.is_matched_by(&self.proposed) {
            return None;
        }
        let all = self.parts.iter_mut().zip(&mut self.assemblies).zip(patch.running());
        for ((part, assembly), running) in all.filter(|((part, _), _)| part.is_none()) {
            *part = assembly.complete(&running.mempool).map(Arc::new);
        }
        let parts = self.parts.iter().cloned().collect::<Option<_>>()?;
        Some(CrewBlock { header: self.proposed.header.clone(), parts, bets: Vec::new() })
    }

    /// Takes a part whole, if it is one that we lack. A quorum must have voted for the block.
    pub fn take(
        &mut self,
        header: &Hashed<Header>,
        inputs: &PackedInputs,
    ) -> Result<(), ProofError> {
        let mut all = self.proposed.parts.iter().zip(&mut self.parts);
        if let Some((_, part @ None)) = all.find(|(it, _)| it.header == *header) {
            *part =
                Some(Arc::new(Block { inputs: inputs.unpack(header)?, header: header.clone() }));
        }
        Ok(())
    }

    /// The parts that are not whole, each with its region's mempool.
    pub fn unfinished<'a>(
        &'a self,
        patch: &'a Patch,
    ) -> impl Iterator<Item = (&'a Assembly, &'a Mempool)> + Clone {
        let all = self.assemblies.iter().zip(patch.running().map(|it| &it.mempool));
        all.zip(&self.parts).filter(|(_, part)| part.is_none()).map(|(it, _)| it)
    }

    /// Lists the inputs to ask for in each region whose part is not whole.
    pub fn lacking(&mut self, patch: &Patch) -> Vec<(RegionId, Lacking)> {
        let all = self.assemblies.iter_mut().zip(patch.running()).zip(&self.parts);
        let unfinished = all.filter(|(_, part)| part.is_none()).map(|(it, _)| it);
        unfinished.map(|(it, of)| (of.chain.region().id(), it.lacking(&of.mempool))).collect()
    }

    /// The commands that we had to ask for, with their proofs.
    pub fn into_given(self) -> BTreeMap<Hash, SignedCommands> {
        self.assemblies.into_iter().flat_map(Assembly::into_given).collect()
    }
}

impl Patch {
    /// Whether the outline has one part for each region, and no other.
    pub fn is_matched_by(&self, proposed: &CrewOutline) -> bool {
        proposed.parts.iter().map(|part| &part.header.region).eq(&self.siblings)
    }
}
