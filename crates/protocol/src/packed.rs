//! Large values that stay as bytes until someone has vouched for them.
//!
//! Decoding can take fifty times the time and memory of the bytes that are decoded, while hashing
//! them is cheap. So a receiver first checks the hash against a certificate, and decodes afterwards.

use std::{io, sync::OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::*;

/// A value as it travels: its length, then its encoding.
#[derive(Clone, Debug)]
pub struct Packed<T>(Form<T>);

#[derive(Clone, Debug)]
enum Form<T> {
    /// It was made on this server, and has not been encoded.
    Whole(Hashed<T>),
    /// It came from outside. The hash is worked out only if it is asked for.
    Bytes(Bytes, OnceLock<Hash>),
}

impl<T> From<Hashed<T>> for Packed<T> {
    fn from(value: Hashed<T>) -> Self {
        Self(Form::Whole(value))
    }
}

impl<T: Hashable> Packed<T> {
    pub fn hash(&self) -> Hash {
        match &self.0 {
            Form::Whole(value) => value.hash(),
            Form::Bytes(bytes, hash) => *hash.get_or_init(|| Hash::of_bytes(T::DOMAIN, bytes)),
        }
    }

    pub fn size(&self) -> usize {
        match &self.0 {
            Form::Whole(value) => value.size(),
            Form::Bytes(bytes, _) => bytes.len(),
        }
    }

    /// The value, if it is at hand without decoding.
    pub fn whole(&self) -> Option<&Hashed<T>> {
        match &self.0 {
            Form::Whole(value) => Some(value),
            Form::Bytes(..) => None,
        }
    }

    /// Decodes it. Call this only if it is short, or a quorum has vouched for its hash.
    pub fn unpack(&self) -> Result<Hashed<T>, ProofError>
    where
        T: BorshDeserialize,
    {
        match &self.0 {
            Form::Whole(value) => Ok(value.clone()),
            Form::Bytes(bytes, _) => {
                let value = decode(bytes).map_err(|_| ProofError::WrongContent)?;
                // Borsh gives a value exactly one encoding, so this is the value's own hash.
                Ok(Hashed::already(value, self.hash(), bytes.len()))
            }
        }
    }
}

impl<T: Hashable> PartialEq for Packed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.hash() == other.hash()
    }
}

impl<T: Hashable> Eq for Packed<T> {}

impl<T: BorshSerialize> BorshSerialize for Packed<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.0 {
            Form::Whole(value) => (value.size() as u32, value).serialize(writer),
            Form::Bytes(bytes, _) => bytes.serialize(writer),
        }
    }
}

impl<T> BorshDeserialize for Packed<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(Form::Bytes(Bytes::deserialize_reader(reader)?, OnceLock::new())))
    }
}

/// [`SignedCommands`] as they are sent to a replica that has asked for them. They are packed so
/// that the replica can skip decoding any that it no longer needs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedCommands {
    pub commands: Packed<Commands>,
    pub seal: Seal,
}

impl From<SignedCommands> for PackedCommands {
    fn from(SignedCommands { commands, seal }: SignedCommands) -> Self {
        Self { commands: commands.into(), seal }
    }
}
