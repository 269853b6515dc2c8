//! An experiment: checks Ed25519 signatures with `curve25519-dalek`'s own table for each key.

use std::sync::OnceLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    edwards::{CompressedEdwardsY, EdwardsBasepointTable},
    traits::BasepointTable,
};
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

#[derive(Debug)]
pub(crate) struct KeyTable {
    key: PublicKey,
    negated: EdwardsPoint,
    /// It takes 30 KB, so it is made when the key is first heard from.
    table: OnceLock<Box<EdwardsBasepointTable>>,
}

impl KeyTable {
    pub fn new(key: PublicKey) -> Option<Self> {
        Some(Self {
            key,
            negated: -CompressedEdwardsY(key.0).decompress()?,
            table: OnceLock::new(),
        })
    }

    /// ZIP-215: s is reduced, R is on the curve however it is encoded, and 8(sB - kA - R) = 0.
    pub fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        let [r, s] = signature.0.as_chunks().0 else { unreachable!("64 bytes are twice 32") };
        let s = Scalar::from_canonical_bytes(*s).into_option();
        let Some((s, r_point)) = s.zip(CompressedEdwardsY(*r).decompress()) else { return false };
        let challenge =
            Sha512::new().chain_update(r).chain_update(self.key.0).chain_update(message);
        let table =
            self.table.get_or_init(|| Box::new(EdwardsBasepointTable::create(&self.negated)));
        let sum = EdwardsPoint::mul_base(&s) + &**table * &Scalar::from_hash(challenge);
        (sum - r_point).is_small_order()
    }
}
