//! A proposed block as it is sent: with its inputs named, and not carried.

use std::{io, sync::Arc};

use baton_protocol::{
    AmendingStep, BILL_BYTES_MAX, BLOCK_INPUTS_MAX, BLOCK_TICKS_MAX, Bill, Block, Hashable, Hashed,
    Header, Inputs, Outline, ProofError, SIBLINGS_MAX, World, encoded_len, format8::CLERK,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{crew_block::CrewHeader, tuning::CREW_INPUTS_MAX};

/// One region's part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockOutline {
    pub header: Hashed<Header>,
    pub outline: Outline,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CrewOutline {
    pub(crate) header: CrewHeader,
    pub(crate) parts: Vec<Arc<BlockOutline>>,
    /// The size of the largest part's inputs, by the builder's word. A mate that lacks some allows
    /// time for them.
    pub bytes: u32,
}

/// The size of the inputs that travel on links, which a sibling's batches never do.
pub(crate) fn size_of_inputs(world: &World, header: &Header, inputs: &Inputs) -> usize {
    let edition = world.edition_named(header.edition);
    let siblings = edition.map(|it| it.siblings(header.region)).unwrap_or_default();
    let batches = inputs.ticks.iter().flat_map(|tick| &tick.batches);
    let batches = batches.filter(|(from, _)| !siblings.contains(from)).map(|(_, it)| it.size());
    batches.chain(inputs.ticks.iter().flat_map(|tick| &tick.commands).map(Hashed::size)).sum()
}

impl BlockOutline {
    pub fn of(block: &Block) -> Self {
        Self { header: block.header.clone(), outline: block.inputs.outline() }
    }

    /// Only the clerk of format 8 has ever proposed one.
    pub(crate) fn bill(&self) -> Option<&Bill> {
        if let Some(AmendingStep::Enact(bill)) = &self.outline.amending { Some(bill) } else { None }
    }

    fn count_inputs(&self) -> usize {
        let outline = &self.outline;
        outline.forks().count() + outline.batches().count() + outline.commands().count()
    }

    fn is_sound(&self, world: &World) -> bool {
        let Self { header, outline } = self;
        outline.ticks.len() <= BLOCK_TICKS_MAX as usize
            && outline.rejoins.len() <= world.group_size()
            && (self.bill().is_none()
                || (header.region == CLERK && world.is_older_than_its_council()))
            && encoded_len(&outline.amending) <= 2 + BILL_BYTES_MAX
            && self.count_inputs() <= BLOCK_INPUTS_MAX
            && outline.hash() == header.inputs
    }
}

impl CrewOutline {
    pub fn new(parts: impl IntoIterator<Item = BlockOutline>, bytes: u32) -> Self {
        let parts = Vec::from_iter(parts.into_iter().map(Arc::new));
        Self { header: CrewHeader::of(parts.iter().map(|part| &part.header)), parts, bytes }
    }

    pub fn of<'a>(world: &World, parts: impl Iterator<Item = &'a Block> + Clone) -> Self {
        let bytes = parts.clone().map(|it| size_of_inputs(world, &it.header, &it.inputs)).max();
        Self::new(parts.map(BlockOutline::of), bytes.unwrap_or(0) as u32)
    }

    pub fn header(&self) -> &CrewHeader {
        &self.header
    }

    pub fn parts(&self) -> &[Arc<BlockOutline>] {
        &self.parts
    }

    /// Checks that each outline is its header's, and no longer than any block's can be. The hash does
    /// not show the parts' order, so that is checked too. Whoever passes them on could change it.
    pub(crate) fn check(&self, world: &World) -> Result<(), ProofError> {
        let sound = (1..=SIBLINGS_MAX).contains(&self.parts.len())
            && self.parts.is_sorted_by(|a, b| a.header.region < b.header.region)
            && self.parts.iter().map(|part| part.count_inputs()).sum::<usize>() <= CREW_INPUTS_MAX
            && self.parts.iter().all(|part| part.is_sound(world));
        sound.then_some(()).ok_or(ProofError::WrongContent)
    }
}

impl BorshSerialize for CrewOutline {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.parts, self.bytes).serialize(writer)
    }
}

impl BorshDeserialize for CrewOutline {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (parts, bytes) = <(Vec<BlockOutline>, u32)>::deserialize_reader(reader)?;
        Ok(Self::new(parts, bytes))
    }
}
