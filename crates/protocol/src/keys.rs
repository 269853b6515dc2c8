//! Ed25519 under the ZIP-215 rules, by which every verifier agrees on every signature.
//! `ed25519-zebra` makes them, and `checking` checks them.

mod checking;

use std::{fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::hex_text;
#[cfg(feature = "testing")]
use crate::testing::stand_in;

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
    // The stand-in spares a simulation its thousands of Ed25519 signatures. What that saves a seed
    // was not measured. It is off because anyone can forge it. Turn it on, by
    // `testing::use_stand_in_signatures`, only where liars sign with their own keys alone. See
    // journal/simulator.md.
    #[cfg(feature = "testing")]
    stand_in: bool,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            seed,
            key: seed.into(),
            #[cfg(feature = "testing")]
            stand_in: false,
        }
    }

    #[cfg(feature = "testing")]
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
        #[cfg(feature = "testing")]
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
    Ed25519(Arc<checking::Key>),
    #[cfg(feature = "testing")]
    StandIn(PublicKey),
}

impl CheckingKey {
    pub(crate) fn new(key: PublicKey) -> Option<Self> {
        Some(Self::Ed25519(Arc::new(checking::Key::new(key)?)))
    }

    pub(crate) fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        match self {
            Self::Ed25519(key) => key.accepts(message, signature),
            #[cfg(feature = "testing")]
            Self::StandIn(key) => stand_in(key, message) == *signature,
        }
    }
}

/// A signature, with the message and the key that it is said to be of.
pub(crate) type Claim<'a, M> = (&'a CheckingKey, M, Signature);

/// Whether each key accepts its signature. Under ZIP-215 a batch gives the same answer as single checks.
pub(crate) fn accept_all(claims: &[Claim<impl AsRef<[u8]>>]) -> bool {
    let mut batch = checking::Batch::with_capacity(claims.len());
    claims.iter().all(|(key, message, signature)| match key {
        CheckingKey::Ed25519(key) => batch.add(key, message.as_ref(), signature).is_some(),
        #[cfg(feature = "testing")]
        CheckingKey::StandIn(_) => key.accepts(message.as_ref(), signature),
    }) && batch.holds()
}

#[cfg(test)]
mod tests;
