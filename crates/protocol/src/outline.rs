//! A block's inputs, named by their hashes. A header commits to this outline, and a proposer sends
//! nothing more, because clients and neighbours send the inputs themselves to every replica.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub ticks: Vec<TickOutline>,
    pub rejoins: Vec<Rejoin>,
    pub amending: Option<AmendingStep>,
}

/// [`TickInputs`], with hashes in place of the batches and the commands.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickOutline {
    pub forks: Vec<RegionId>,
    pub batches: Vec<(RegionId, Hash)>,
    pub commands: Vec<Hash>,
}

impl Hashable for Outline {
    const DOMAIN: Domain = Domain::Inputs;
}

impl Inputs {
    pub fn outline(&self) -> Outline {
        let ticks = self.ticks.iter().map(|tick| TickOutline {
            forks: tick.forks.clone(),
            batches: tick.batches.iter().map(|(from, batch)| (*from, batch.hash())).collect(),
            commands: tick.commands.iter().map(Hashed::hash).collect(),
        });
        let (rejoins, amending) = (self.rejoins.clone(), self.amending.clone());
        Outline { ticks: ticks.collect(), rejoins, amending }
    }

    /// The hash of the outline. It uses the inputs' own hashes, so their bytes are hashed only
    /// once.
    pub fn hash(&self) -> Hash {
        Hash::of(Outline::DOMAIN, &Outlined(self))
    }
}

/// It has the bytes of the inputs' [`Outline`], which then need not be made.
struct Outlined<'a>(&'a Inputs);

impl BorshSerialize for Outlined<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Inputs { ticks, rejoins, amending } = self.0;
        (ticks.len() as u32).serialize(writer)?;
        for TickInputs { forks, batches, commands } in ticks {
            (forks, batches.len() as u32).serialize(writer)?;
            batches.iter().try_for_each(|(from, batch)| (from, batch.hash()).serialize(writer))?;
            (commands.len() as u32).serialize(writer)?;
            commands.iter().try_for_each(|list| list.hash().serialize(writer))?;
        }
        (rejoins, amending).serialize(writer)
    }
}

impl Outline {
    pub fn forks(&self) -> impl Iterator<Item = RegionId> {
        self.ticks.iter().flat_map(|tick| &tick.forks).copied()
    }

    pub fn batches(&self) -> impl Iterator<Item = (RegionId, Hash)> {
        self.ticks.iter().flat_map(|tick| &tick.batches).copied()
    }

    pub fn commands(&self) -> impl Iterator<Item = Hash> {
        self.ticks.iter().flat_map(|tick| &tick.commands).copied()
    }

    /// The inputs, given all the batches and all the commands that it names, each in order.
    pub fn filled_with(
        &self,
        batches: Vec<Hashed<Batch>>,
        commands: Vec<Hashed<Commands>>,
    ) -> Inputs {
        debug_assert!(self.batches().map(|(_, hash)| hash).eq(batches.iter().map(Hashed::hash)));
        debug_assert!(self.commands().eq(commands.iter().map(Hashed::hash)));
        let (mut batches, mut commands) = (batches.into_iter(), commands.into_iter());
        let ticks = self.ticks.iter().map(|tick| TickInputs {
            forks: tick.forks.clone(),
            batches: tick.batches.iter().map(|(from, _)| *from).zip(&mut batches).collect(),
            commands: commands.by_ref().take(tick.commands.len()).collect(),
        });
        let (rejoins, amending) = (self.rejoins.clone(), self.amending.clone());
        Inputs { ticks: ticks.collect(), rejoins, amending }
    }
}

/// A block's inputs as they travel, when the receiver cannot put them together for itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedInputs {
    pub outline: Outline,
    /// The batches, and below them the commands, in the order in which the outline names them.
    pub batches: Vec<Packed<Batch>>,
    pub commands: Vec<Packed<Commands>>,
}

impl From<&Inputs> for PackedInputs {
    fn from(inputs: &Inputs) -> Self {
        let ticks = || inputs.ticks.iter();
        Self {
            outline: inputs.outline(),
            batches: ticks().flat_map(|it| &it.batches).map(|(_, it)| it.clone().into()).collect(),
            commands: ticks().flat_map(|it| &it.commands).map(|it| it.clone().into()).collect(),
        }
    }
}

impl PackedInputs {
    /// Decodes them if they are the inputs of `header`, for which a quorum must have vouched.
    pub fn unpack(&self, header: &Header) -> Result<Inputs, ProofError> {
        let Self { outline, batches, commands } = self;
        let are_the_inputs = outline.hash() == header.inputs
            && outline.batches().map(|(_, hash)| hash).eq(batches.iter().map(Packed::hash))
            && outline.commands().eq(commands.iter().map(Packed::hash));
        if !are_the_inputs {
            return Err(ProofError::WrongContent);
        }
        let batches: Result<_, _> = batches.iter().map(Packed::unpack).collect();
        let commands: Result<_, _> = commands.iter().map(Packed::unpack).collect();
        Ok(outline.filled_with(batches?, commands?))
    }
}
