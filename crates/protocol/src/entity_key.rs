//! What an agency calls one of its entities, and the region that knows which entity that is.

use std::{fmt, io, ops::Deref, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    RegionId,
    hash::{Domain, Hash},
};

pub const KEY_BYTES_MAX: usize = 128;

/// Any text of 1 to [`KEY_BYTES_MAX`] bytes. Two keys are the same only if their bytes are.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntityKey(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a key must have 1 to {KEY_BYTES_MAX} bytes, and this one has {0}")]
pub struct KeyLengthError(usize);

impl EntityKey {
    pub fn digest(&self) -> KeyDigest {
        let Hash(bytes) = Hash::of_bytes(Domain::EntityKey, self.as_bytes());
        KeyDigest(std::array::from_fn(|n| bytes[n]))
    }
}

impl FromStr for EntityKey {
    type Err = KeyLengthError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let fits = (1..=KEY_BYTES_MAX).contains(&text.len());
        fits.then(|| Self(text.into())).ok_or(KeyLengthError(text.len()))
    }
}

impl Deref for EntityKey {
    type Target = str;
    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for EntityKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl BorshSerialize for EntityKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u8).serialize(writer)?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for EntityKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = &mut [0; u8::MAX as usize][..u8::deserialize_reader(reader)?.into()];
        reader.read_exact(bytes)?;
        str::from_utf8(bytes).map_err(io::Error::other)?.parse().map_err(io::Error::other)
    }
}

/// A key as its home knows it. Each agency has its own table, so only a key's own agency could
/// make another collide with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyDigest([u8; 16]);

impl KeyDigest {
    /// The key's *home*, in a world of this many regions: the one region that says which entity
    /// has the key, wherever that entity is.
    pub fn home(self, regions: usize) -> RegionId {
        RegionId((u128::from_le_bytes(self.0) % regions as u128) as u16)
    }
}
