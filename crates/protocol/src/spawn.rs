//! What a new entity is to be, in a command, a load or a key's creation.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Attributes, ExtraParts, Extras, Kind, Label, Plan, Point};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spawn {
    pub kind: Kind,
    pub at: Point,
    pub speed: u32,
    pub plan: Plan,
    pub attributes: Attributes,
    pub label: Label,
}

impl Spawn {
    pub fn unlabelled(
        kind: Kind,
        at: Point,
        speed: u32,
        plan: Plan,
        attributes: Attributes,
    ) -> Self {
        Self { kind, at, speed, plan, attributes, label: Label::BLANK }
    }

    /// Those that its entity begins with.
    pub fn extras(&self) -> Extras {
        Extras::from(ExtraParts { label: self.label.clone(), ..ExtraParts::default() })
    }
}

/// Set in the byte of the kind if a label follows the attributes. So a spawn with none has the bytes
/// that it had in format 8.
const HAS_LABEL: u8 = 0x80;

impl BorshSerialize for Spawn {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { kind, at, speed, plan, attributes, label } = self;
        let kind = *kind as u8 | if label.is_blank() { 0 } else { HAS_LABEL };
        (kind, at, speed, plan, attributes).serialize(writer)?;
        label.write(writer)
    }
}

impl BorshDeserialize for Spawn {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let marked = u8::deserialize_reader(reader)?;
        let kind = Kind::try_from_slice(&[marked & !HAS_LABEL])?;
        let (at, speed, plan, attributes) = BorshDeserialize::deserialize_reader(reader)?;
        let label = Label::read(marked & HAS_LABEL != 0, reader)?;
        Ok(Self { kind, at, speed, plan, attributes, label })
    }
}
