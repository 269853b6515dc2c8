//! Checks Ed25519 signatures with tables of a key's multiples, worked out beforehand.
//!
//! A server hears from the same few dozen keys in every tick. Most of a plain check is the 253
//! doublings of the key, which are the same every time. With tables only additions are left.
//! The curve's arithmetic is all `curve25519-dalek`'s, and nothing here is secret.

use std::{fmt, sync::LazyLock};

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
};
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature, prefetch};

/// A wider digit saves additions and costs memory: 130 KB for each key, and 655 KB for the base.
const KEY_DIGIT_BITS: usize = 5;
const BASE_DIGIT_BITS: usize = 8;
/// A reduced scalar is below 2^253, and signed digits can carry into one more bit.
const SCALAR_BITS: usize = 254;

/// Terms are fetched from memory this many additions before they are needed.
const TERMS_AHEAD: usize = 6;

/// A point to add, or with `true` to subtract.
type Term<'a> = (&'a EdwardsPoint, bool);

static BASE: LazyLock<Multiples<BASE_DIGIT_BITS>> =
    LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT));

/// For each place of a scalar written in signed digits, the point times each positive digit there.
struct Multiples<const BITS: usize>(Vec<EdwardsPoint>);

impl<const BITS: usize> Multiples<BITS> {
    const PLACES: usize = SCALAR_BITS.div_ceil(BITS);
    const DIGIT_MAX: usize = 1 << (BITS - 1);

    fn of(mut unit: EdwardsPoint) -> Self {
        let mut points = Vec::with_capacity(Self::PLACES * Self::DIGIT_MAX);
        for _ in 0..Self::PLACES {
            let mut multiple = EdwardsPoint::default();
            for _ in 0..Self::DIGIT_MAX {
                multiple += unit;
                points.push(multiple);
            }
            unit = multiple + multiple;
        }
        Self(points)
    }

    /// Appends terms whose sum is the point times `scalar`.
    fn times<'a>(&'a self, scalar: &Scalar, terms: &mut Vec<Term<'a>>) {
        let byte = |index| usize::from(scalar.as_bytes().get(index).copied().unwrap_or(0));
        let mut carry = false;
        for (place, row) in self.0.chunks_exact(Self::DIGIT_MAX).enumerate() {
            let (index, shift) = (place * BITS / 8, place * BITS % 8);
            let bits = ((byte(index) | byte(index + 1) << 8) >> shift) % (1 << BITS);
            let digit = bits + usize::from(carry);
            // A high digit is written as one more in the next place, less the difference.
            carry = digit > Self::DIGIT_MAX;
            let size = if carry { (1 << BITS) - digit } else { digit };
            if size > 0 {
                terms.push((&row[size - 1], carry));
            }
        }
        assert!(!carry, "a reduced scalar fits its places");
    }
}

fn sum_of(terms: &[Term]) -> EdwardsPoint {
    let mut ahead = terms.iter().map(|(point, _)| *point);
    ahead.by_ref().take(TERMS_AHEAD).for_each(prefetch);
    let mut sum = EdwardsPoint::default();
    for &(point, negative) in terms {
        ahead.next().into_iter().for_each(prefetch);
        sum = if negative { sum - point } else { sum + point };
    }
    sum
}

/// A public key with its multiples. It accepts exactly what `ed25519-zebra` does.
pub struct TabledKey {
    key: PublicKey,
    negated: Multiples<KEY_DIGIT_BITS>,
}

impl TabledKey {
    pub fn new(key: PublicKey) -> Option<Self> {
        Some(Self { key, negated: Multiples::of(-CompressedEdwardsY(key.0).decompress()?) })
    }

    /// ZIP-215: s is reduced, R is on the curve however it is encoded, and 8(sB - kA - R) = 0.
    pub fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        let [r, s] = signature.0.as_chunks().0 else { unreachable!("64 bytes are twice 32") };
        let s = Scalar::from_canonical_bytes(*s).into_option();
        let Some((s, r_point)) = s.zip(CompressedEdwardsY(*r).decompress()) else { return false };
        let challenge =
            Sha512::new().chain_update(r).chain_update(self.key.0).chain_update(message);
        let mut terms = Vec::with_capacity(SCALAR_BITS / 2);
        BASE.times(&s, &mut terms);
        self.negated.times(&Scalar::from_hash(challenge), &mut terms);
        (sum_of(&terms) - r_point).is_small_order()
    }
}

impl fmt::Debug for TabledKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "TabledKey({:?})", self.key)
    }
}

#[cfg(test)]
mod tests;
