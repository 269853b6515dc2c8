//! The batch equation of ZIP-215. It is that of `ed25519-zebra`, whose own batch takes only a key's
//! bytes, and spends a fifth of its time decompressing those again.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use ed25519_zebra::VerificationKey;
use sha2::{Digest, Sha512};

use super::{PublicKey, Signature};

#[derive(Debug)]
pub(crate) struct Key {
    pub single: VerificationKey,
    point: EdwardsPoint,
}

impl Key {
    pub fn new(PublicKey(bytes): PublicKey) -> Option<Self> {
        Some(Self {
            single: bytes.try_into().ok()?,
            point: CompressedEdwardsY(bytes).decompress()?,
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
        let (r, s) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
        let k = Sha512::new().chain_update(r).chain_update(key.single).chain_update(message);
        self.0.push(Term {
            r: CompressedEdwardsY(r).decompress()?,
            k: Scalar::from_hash(k),
            a: &key.point,
            s: Scalar::from_canonical_bytes(s).into_option()?,
        });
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
