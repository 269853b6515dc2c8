//! The opaque bytes that an entity carries.

use std::{fmt, io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};

/// Opaque bytes that an entity carries. Up to 16 need no allocation.
#[derive(Clone)]
pub struct Attributes(Stored);

/// It takes 17 bytes with no padding, which is all the room that an entity's two cache lines have.
#[derive(Clone)]
enum Stored {
    Short { len: u8, bytes: [u8; 15] },
    Sixteen([u8; 16]),
    Long(Unaligned),
}

#[repr(Rust, packed)]
struct Unaligned(Box<[u8]>);

impl Clone for Unaligned {
    fn clone(&self) -> Self {
        Self(Box::from(&*self.0))
    }
}

impl Attributes {
    /// Attributes over `ATTRIBUTE_BYTES_MAX` must still decode, so that only their command is
    /// rejected and not the whole list.
    pub(crate) const DECODED_MAX: usize = 1 << 20;
}

impl Default for Attributes {
    fn default() -> Self {
        Self(Stored::Short { len: 0, bytes: [0; 15] })
    }
}

impl From<&[u8]> for Attributes {
    fn from(given: &[u8]) -> Self {
        let mut bytes = [0; 15];
        if let Some(used) = bytes.get_mut(..given.len()) {
            used.copy_from_slice(given);
            return Self(Stored::Short { len: given.len() as u8, bytes });
        }
        let long = |_| Stored::Long(Unaligned(given.into()));
        Self(given.try_into().map_or_else(long, Stored::Sixteen))
    }
}

impl Deref for Attributes {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Stored::Short { len, bytes } => &bytes[..usize::from(*len)],
            Stored::Sixteen(bytes) => bytes,
            #[expect(clippy::explicit_auto_deref, reason = "the box itself cannot be borrowed")]
            Stored::Long(long) => &*long.0,
        }
    }
}

impl PartialEq for Attributes {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Attributes {}

impl fmt::Debug for Attributes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Attributes").field(&&**self).finish()
    }
}

impl BorshSerialize for Attributes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&**self, writer)
    }
}

impl BorshDeserialize for Attributes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let len = u32::deserialize_reader(reader)? as usize;
        if let Some(bytes) = [0; 16].get_mut(..len) {
            reader.read_exact(bytes)?;
            return Ok(Self::from(&*bytes));
        }
        if len > Self::DECODED_MAX {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "attributes are over 1 MiB"));
        }
        let mut bytes = vec![0; len];
        reader.read_exact(&mut bytes)?;
        Ok(Self(Stored::Long(Unaligned(bytes.into()))))
    }
}
