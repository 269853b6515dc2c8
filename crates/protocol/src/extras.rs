//! What only some entities have. An entity with none of it takes no memory or bytes for it.
//!
//! To add a part, give [`ExtraParts`] an optional field and the next bit of its encoding. The
//! compiler then names every place that must know of it.

use std::{io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{EntityKey, Fix, Label, LabelChange, Loan, Tick};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExtraParts {
    /// What its agency calls it. That never changes.
    pub key: Option<EntityKey>,
    /// What is kept of its newest position report.
    pub fix: Option<Fix>,
    pub label: Label,
    pub loan: Option<Loan>,
    /// The tick of a newer report than `fix`, which was left out.
    pub renewed: Option<Tick>,
}

impl ExtraParts {
    /// The tick of its newest report, even if that was left out.
    pub fn last_reported(&self) -> Option<Tick> {
        self.renewed.or(self.fix.map(|fix| fix.tick))
    }
}

static NO_PARTS: ExtraParts =
    ExtraParts { key: None, fix: None, label: Label::BLANK, loan: None, renewed: None };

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

    #[must_use]
    pub fn relabelled(&self, change: &LabelChange) -> Self {
        Self::from(ExtraParts { label: change.applied_to(&self.label), ..(**self).clone() })
    }

    pub fn is_in_range(&self) -> bool {
        let ExtraParts { key: _, fix, label: _, loan: _, renewed: _ } = &**self;
        fix.is_none_or(|fix| fix.is_in_range())
    }

    /// What they count for in `held_bytes_max`.
    pub fn held_bytes(&self) -> u64 {
        self.0.as_deref().map_or(0, |ExtraParts { key, fix: _, label, loan: _, renewed: _ }| {
            Self::BASE_BYTES + key.as_ref().map_or(0, |key| key.len() as u64) + label.held_bytes()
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
        let ExtraParts { key, fix, label, loan, renewed } = &**self;
        let are_there =
            [key.is_some(), fix.is_some(), !label.is_blank(), loan.is_some(), renewed.is_some()];
        are_there.iter().rfold(0, |bits, it| bits << 1 | u8::from(*it)).serialize(writer)?;
        key.iter().try_for_each(|part| part.serialize(writer))?;
        fix.iter().try_for_each(|part| part.serialize(writer))?;
        label.write(writer)?;
        loan.iter().try_for_each(|part| part.serialize(writer))?;
        renewed.iter().try_for_each(|part| part.serialize(writer))
    }
}

impl BorshDeserialize for Extras {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bits = &mut u8::deserialize_reader(reader)?;
        let parts = ExtraParts {
            key: next_part(bits, reader)?,
            fix: next_part(bits, reader)?,
            label: Label::read(next_bit(bits), reader)?,
            loan: next_part(bits, reader)?,
            renewed: next_part(bits, reader)?,
        };
        if *bits != 0 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an entity has unknown parts"));
        }
        Ok(parts.into())
    }
}

/// Takes the lowest of `bits`.
fn next_bit(bits: &mut u8) -> bool {
    std::mem::replace(bits, *bits >> 1) & 1 == 1
}

/// Reads a part if the next bit is set.
fn next_part<T: BorshDeserialize>(
    bits: &mut u8,
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    next_bit(bits).then(|| T::deserialize_reader(reader)).transpose()
}
