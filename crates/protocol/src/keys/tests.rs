//! The rules of ZIP-215. A version of the library that broke one could split a group.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use sha2::{Digest, Sha512};

use super::*;

fn noise(n: u32) -> [u8; 32] {
    *blake3::hash(&n.to_le_bytes()).as_bytes()
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].as_flattened().try_into().unwrap())
}

/// The answer must be the same in a batch, beside a good signature.
fn accepts(key: &CheckingKey, message: &[u8], signature: &Signature) -> bool {
    let (alone, other) = (key.accepts(message, signature), SecretKey::from_seed(noise(400)));
    let beside = (&CheckingKey::new(other.public()).unwrap(), message, other.sign(message));
    assert_eq!(accept_all(&[beside, (key, message, *signature)]), alone);
    alone
}

#[test]
fn two_errors_that_cancel_each_other_spoil_a_batch() {
    let key = SecretKey::from_seed(noise(1));
    let (checking, good) = (CheckingKey::new(key.public()).unwrap(), key.sign(b"block"));
    let [r, s] = good.0.as_chunks().0 else { unreachable!() };
    let off_by = |error: Scalar| {
        (&checking, b"block", signature(*r, (Scalar::from_bytes_mod_order(*s) + error).to_bytes()))
    };
    assert!(accept_all(&[Scalar::ZERO; 2].map(off_by)));
    assert!(!accept_all(&[Scalar::ONE, -Scalar::ONE].map(off_by)));
}

#[test]
fn a_good_signature_passes_and_none_with_a_bit_changed() {
    for n in 0..8 {
        let (key, message) = (SecretKey::from_seed(noise(n)), noise(100 + n));
        let (checking, good) = (CheckingKey::new(key.public()).unwrap(), key.sign(&message));
        assert!(accepts(&checking, &message, &good));
        assert!(!accepts(&checking, &noise(200), &good));
        assert!(!accepts(&checking, &message, &SecretKey::from_seed(noise(300)).sign(&message)));
        for bit in 0..512 {
            let mut bad = good;
            bad.0[bit / 8] ^= 1 << (bit % 8);
            assert!(!accepts(&checking, &message, &bad));
        }
    }
}

#[test]
fn an_unreduced_s_is_refused() {
    let key = SecretKey::from_seed(noise(1));
    let mut bad = key.sign(b"block");
    // Adds the group's order, as one more than the largest scalar.
    let mut carry = 1;
    for (byte, largest) in bad.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(largest);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    assert!(!accepts(&CheckingKey::new(key.public()).unwrap(), b"block", &bad));
}

/// The 196 cases of ZIP-215: each of the 14 encodings of a point of small order, as key and as R.
#[test]
fn points_of_small_order_pass_however_they_are_encoded() {
    // The field's prime is 2^255 - 19, so y = 0 and y = 1 can also be written with it added.
    let unreduced = [0xed, 0xee].map(|low| {
        let mut bytes = [0xff; 32];
        bytes[0] = low;
        bytes
    });
    let mut encodings = std::collections::BTreeSet::new();
    for mut bytes in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced) {
        encodings.insert(bytes);
        bytes[31] ^= 0x80;
        encodings.insert(bytes);
    }
    assert_eq!(encodings.len(), 14);
    for key in &encodings {
        let checking = CheckingKey::new(PublicKey(*key)).unwrap();
        for r in &encodings {
            assert!(accepts(&checking, b"Zcash", &signature(*r, [0; 32])));
            assert!(!accepts(&checking, b"Zcash", &signature(*r, Scalar::ONE.to_bytes())));
        }
    }
}

#[test]
fn a_small_order_part_in_the_key_or_in_r_makes_no_difference() {
    let [secret, nonce] = [1, 2].map(|n| Scalar::from_bytes_mod_order(noise(n)));
    for in_key in EIGHT_TORSION {
        let key = (EdwardsPoint::mul_base(&secret) + in_key).compress().0;
        let checking = CheckingKey::new(PublicKey(key)).unwrap();
        for in_r in EIGHT_TORSION {
            let r = (EdwardsPoint::mul_base(&nonce) + in_r).compress().0;
            let k = Scalar::from_hash(Sha512::new().chain_update([r, key].as_flattened()));
            assert!(accepts(&checking, b"", &signature(r, (nonce + k * secret).to_bytes())));
        }
    }
}
