//! Ed25519 under the ZIP-215 rules, by which every verifier agrees on every signature.

use std::{
    fmt,
    str::FromStr,
    sync::{
        OnceLock,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};

#[cfg(feature = "testing")]
use crate::testing::stand_in;
use crate::{hash::hex_text, multiples::TabledKey};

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

/// A key is given a table once it has made this many good signatures, which pays for the table,
const TABLED_AFTER: u32 = 32;
/// unless this many keys have one. That is twice what a server hears from, and takes 17 MB.
const TABLED_KEYS_MAX: usize = 128;

/// A public key, decompressed once.
#[derive(Debug)]
pub(crate) enum CheckingKey {
    Ed25519 {
        plain: Box<ed25519_zebra::VerificationKey>,
        accepted: AtomicU32,
        tabled: OnceLock<Option<TabledKey>>,
    },
    #[cfg(feature = "testing")]
    StandIn(PublicKey),
}

impl CheckingKey {
    pub(crate) fn new(key: PublicKey) -> Option<Self> {
        let plain = Box::new(key.0.try_into().ok()?);
        Some(Self::Ed25519 { plain, accepted: AtomicU32::new(0), tabled: OnceLock::new() })
    }

    /// `tables` counts the world's keys that have asked for a table. The answer is the same
    /// with one and without.
    pub(crate) fn accepts(
        &self,
        message: &[u8],
        signature: &Signature,
        tables: &AtomicUsize,
    ) -> bool {
        let (plain, accepted, tabled) = match self {
            Self::Ed25519 { plain, accepted, tabled } => (plain, accepted, tabled),
            #[cfg(feature = "testing")]
            Self::StandIn(key) => return stand_in(key, message) == *signature,
        };
        if let Some(Some(tabled)) = tabled.get() {
            return tabled.accepts(message, signature);
        }
        let good =
            plain.verify(&ed25519_zebra::Signature::from_bytes(&signature.0), message).is_ok();
        if good && accepted.fetch_add(1, Relaxed) == TABLED_AFTER {
            tabled.get_or_init(|| {
                let room = tables.fetch_add(1, Relaxed) < TABLED_KEYS_MAX;
                room.then(|| TabledKey::new(PublicKey((**plain).into())))?
            });
        }
        good
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgeries_and_a_few_good_signatures_earn_no_table() {
        let (key, tables) = (SecretKey::from_seed([7; 32]), AtomicUsize::new(0));
        let (checking, signature) = (CheckingKey::new(key.public()).unwrap(), key.sign(b"block"));
        for _ in 0..TABLED_AFTER {
            assert!(checking.accepts(b"block", &signature, &tables));
            assert!(!checking.accepts(b"other", &signature, &tables));
        }
        assert_eq!(tables.into_inner(), 0);
    }

    #[test]
    fn a_busy_key_gets_a_table_while_there_is_room_and_answers_the_same() {
        let (key, tables) = (SecretKey::from_seed([7; 32]), AtomicUsize::new(TABLED_KEYS_MAX - 1));
        for has_room in [true, false] {
            let checking = CheckingKey::new(key.public()).unwrap();
            for n in 0..2 * TABLED_AFTER {
                let signature = key.sign(&n.to_le_bytes());
                assert!(checking.accepts(&n.to_le_bytes(), &signature, &tables));
                assert!(!checking.accepts(&(n + 1).to_le_bytes(), &signature, &tables));
            }
            let CheckingKey::Ed25519 { tabled, .. } = checking else { unreachable!() };
            assert_eq!(tabled.get().unwrap().is_some(), has_room);
        }
    }
}
