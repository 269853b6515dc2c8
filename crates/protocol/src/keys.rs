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
    stand_in: bool,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, key: seed.into(), stand_in: false }
    }

    pub(crate) fn use_stand_in(&mut self) {
        self.stand_in = true;
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(ed25519_zebra::VerificationKey::from(&self.key).into())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        if self.stand_in {
            return stand_in(&self.public(), message);
        }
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
pub(crate) enum CheckingKey {
    Ed25519(Box<ed25519_zebra::VerificationKey>),
    StandIn(PublicKey),
}

impl CheckingKey {
    pub(crate) fn new(key: PublicKey) -> Option<Self> {
        key.0.try_into().ok().map(Box::new).map(Self::Ed25519)
    }

    pub(crate) fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        match self {
            Self::Ed25519(key) => {
                key.verify(&ed25519_zebra::Signature::from_bytes(&signature.0), message).is_ok()
            }
            Self::StandIn(key) => stand_in(key, message) == *signature,
        }
    }
}

/// See [`use_stand_in_signatures`](crate::testing::use_stand_in_signatures).
fn stand_in(key: &PublicKey, message: &[u8]) -> Signature {
    let mut bytes = [0; 64];
    bytes[..32].copy_from_slice(blake3::keyed_hash(&key.0, message).as_bytes());
    Signature(bytes)
}
