//! The equations of ZIP-215, for one signature and for a batch, on the arithmetic of `curve25519-dalek`.
//!
//! `ed25519-zebra` has the same equations, and the tests hold every answer against its own. But a
//! world's few keys are used all the time, and it keeps nothing of a key that would save work.

use std::sync::OnceLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    scalar::HalfWidthScalar,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use sha2::{Digest, Sha512};

use super::{PublicKey, Signature};

#[derive(Debug)]
pub(crate) struct Key {
    pub(super) bytes: PublicKey,
    point: EdwardsPoint,
    /// The point times 2^128, which halves the doublings of a single check.
    shifted: OnceLock<EdwardsPoint>,
}

impl Key {
    pub fn new(bytes: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(bytes.0).decompress()?;
        Some(Self { bytes, point, shifted: OnceLock::new() })
    }

    pub fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        let Some(Term { r, k, a, s }) = self.term(message, signature) else { return false };
        let shifted = self.shifted.get_or_init(|| a * Scalar::from(u128::MAX) + a);
        let [low, high] =
            [0, 1].map(|half| HalfWidthScalar::from_bytes(k.as_bytes().as_chunks().0[half]));
        let sum = EdwardsPoint::vartime_triple_scalar_mul_basepoint(&low, a, &high, shifted, &-s);
        (sum + r).mul_by_cofactor().is_identity()
    }

    /// Returns `None` if the signature is malformed.
    fn term(&self, message: &[u8], signature: &Signature) -> Option<Term<'_>> {
        let (r, s) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
        let k = Sha512::new().chain_update(r).chain_update(self.bytes.0).chain_update(message);
        Some(Term {
            r: CompressedEdwardsY(r).decompress()?,
            k: Scalar::from_hash(k),
            a: &self.point,
            s: Scalar::from_canonical_bytes(s).into_option()?,
        })
    }
}

/// One signature's claim that `8(R + kA - sB)` is the identity, where `B` is the base point.
struct Term<'a> {
    r: EdwardsPoint,
    k: Scalar,
    a: &'a EdwardsPoint,
    s: Scalar,
}

pub(super) struct Batch<'a>(Vec<Term<'a>>);

impl<'a> Batch<'a> {
    pub fn with_capacity(signatures: usize) -> Self {
        Self(Vec::with_capacity(signatures))
    }

    /// Returns `None` if the signature is malformed.
    pub fn add(&mut self, key: &'a Key, message: &[u8], signature: &Signature) -> Option<()> {
        self.0.push(key.term(message, signature)?);
        Some(())
    }

    /// Whether every signature is good.
    pub fn holds(&self) -> bool {
        if self.0.is_empty() {
            return true;
        }
        let count = 2 * self.0.len() + 1;
        let (mut scalars, mut points) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut of_base = Scalar::ZERO;
        for (Term { r, k, a, s }, weight) in self.0.iter().zip(self.weights()) {
            scalars.extend([weight, weight * k]);
            points.extend([r, *a]);
            of_base -= weight * s;
        }
        scalars.push(of_base);
        points.push(&ED25519_BASEPOINT_POINT);
        EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor().is_identity()
    }

    /// A forger who could foresee the weights could make two errors cancel. So they come from a hash
    /// of every `k` and `s`, and `k` is a hash of all the rest. That needs no randomness.
    fn weights(&self) -> impl Iterator<Item = Scalar> {
        let mut seed = blake3::Hasher::new_derive_key("baton batch of signatures, version 2");
        self.0.iter().for_each(|it| _ = seed.update(it.k.as_bytes()).update(it.s.as_bytes()));
        let mut stream = seed.finalize_xof();
        std::iter::repeat_with(move || {
            let mut bytes = [0; 16];
            stream.fill(&mut bytes);
            Scalar::from(u128::from_le_bytes(bytes))
        })
    }
}
