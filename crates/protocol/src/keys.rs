//! Ed25519 under the ZIP-215 rules, by which every verifier agrees on every signature.
//! `ed25519-zebra` makes and checks them all.

use std::{fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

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
    Ed25519(Arc<ed25519_zebra::VerificationKey>),
    #[cfg(feature = "testing")]
    StandIn(PublicKey),
}

impl CheckingKey {
    pub(crate) fn new(key: PublicKey) -> Option<Self> {
        Some(Self::Ed25519(Arc::new(key.0.try_into().ok()?)))
    }

    pub(crate) fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        match self {
            Self::Ed25519(key) => key.verify(&signature.0.into(), message).is_ok(),
            #[cfg(feature = "testing")]
            Self::StandIn(key) => stand_in(key, message) == *signature,
        }
    }
}

/// A signature, with the message and the key that it is said to be of.
pub(crate) type Claim<'a, M> = (&'a CheckingKey, M, Signature);

/// Whether each key accepts its signature. Under ZIP-215 a batch gives the same answer as single checks.
pub(crate) fn accept_all(claims: &[Claim<impl AsRef<[u8]>>]) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    // The batch weighs each signature by a number that its maker must not foresee. Those numbers
    // come from a hash of all the claims, so that no randomness is needed.
    let mut seed = blake3::Hasher::new_derive_key("baton batch of signatures, version 1");
    for (key, message, signature) in claims {
        let message = message.as_ref();
        match key {
            CheckingKey::Ed25519(key) => {
                let key = ed25519_zebra::VerificationKeyBytes::from(**key);
                seed.update(key.as_ref()).update(&signature.0);
                seed.update(&(message.len() as u64).to_le_bytes()).update(message);
                batch.queue((key, signature.0.into(), message));
            }
            #[cfg(feature = "testing")]
            CheckingKey::StandIn(_) if key.accepts(message, signature) => {}
            #[cfg(feature = "testing")]
            CheckingKey::StandIn(_) => return false,
        }
    }
    batch.verify(ChaCha20Rng::from_seed(seed.finalize().into())).is_ok()
}

#[cfg(test)]
mod tests;
