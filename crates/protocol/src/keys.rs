//! Ed25519 under the ZIP-215 rules, by which every verifier agrees on every signature.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::hex_text;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);
hex_text!(PublicKey);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Signature(pub [u8; 64]);

/// A server's or an agency's private key.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    key: ed25519_zebra::SigningKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, key: seed.into() }
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(ed25519_zebra::VerificationKey::from(&self.key).into())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.key.sign(message).into())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {:?})", self.public())
    }
}

/// A public key, decompressed once.
#[derive(Clone, Debug)]
pub(crate) struct CheckingKey(ed25519_zebra::VerificationKey);

impl CheckingKey {
    pub(crate) fn new(key: PublicKey) -> Option<Self> {
        key.0.try_into().ok().map(Self)
    }

    pub(crate) fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        self.0.verify(&ed25519_zebra::Signature::from_bytes(&signature.0), message).is_ok()
    }
}
