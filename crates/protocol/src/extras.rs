//! What only some entities have. An entity with none of it takes no memory or bytes for it.
//!
//! To add a part, give [`ExtraParts`] an optional field and the next bit of its encoding. The
//! compiler then names every place that must know of it.

use std::{io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{EntityKey, Fix};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExtraParts {
    /// What its agency calls it. That never changes.
    pub key: Option<EntityKey>,
    /// What is kept of its newest position report.
    pub fix: Option<Fix>,
}

static NO_PARTS: ExtraParts = ExtraParts { key: None, fix: None };

/// An entity's [`ExtraParts`], behind one pointer. Copies share them until one is edited.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extras(Option<Arc<ExtraParts>>);

impl Extras {
    /// What having any extras counts for in `held_bytes_max`, apart from their text.
    pub const BASE_BYTES: u64 = 48;

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn edit(&mut self, change: impl FnOnce(&mut ExtraParts)) {
        change(Arc::make_mut(self.0.get_or_insert_default()));
        self.0.take_if(|parts| **parts == NO_PARTS);
    }

    pub fn is_in_range(&self) -> bool {
        let ExtraParts { key: _, fix } = &**self;
        fix.is_none_or(|fix| fix.is_in_range())
    }

    /// What they count for in `held_bytes_max`.
    pub fn held_bytes(&self) -> u64 {
        self.0.as_deref().map_or(0, |ExtraParts { key, fix: _ }| {
            Self::BASE_BYTES + key.as_ref().map_or(0, |key| key.len() as u64)
        })
    }
}

impl From<ExtraParts> for Extras {
    fn from(parts: ExtraParts) -> Self {
        Self((parts != NO_PARTS).then(|| Arc::new(parts)))
    }
}

impl Deref for Extras {
    type Target = ExtraParts;
    fn deref(&self) -> &ExtraParts {
        self.0.as_deref().unwrap_or(&NO_PARTS)
    }
}

/// A byte has one bit for each part that is there, and those parts follow. So a new part changes
/// no bytes that are stored already.
impl BorshSerialize for Extras {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let ExtraParts { key, fix } = &**self;
        (u8::from(key.is_some()) | u8::from(fix.is_some()) << 1).serialize(writer)?;
        key.iter().try_for_each(|part| part.serialize(writer))?;
        fix.iter().try_for_each(|part| part.serialize(writer))
    }
}

impl BorshDeserialize for Extras {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bits = &mut u8::deserialize_reader(reader)?;
        let parts = ExtraParts { key: next_part(bits, reader)?, fix: next_part(bits, reader)? };
        if *bits != 0 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an entity has unknown parts"));
        }
        Ok(parts.into())
    }
}

/// Takes the lowest of `bits`, and reads a part if that is set.
fn next_part<T: BorshDeserialize>(
    bits: &mut u8,
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    let is_there = *bits & 1 == 1;
    *bits >>= 1;
    is_there.then(|| T::deserialize_reader(reader)).transpose()
}
