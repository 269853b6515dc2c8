//! Compares ways to check an Ed25519 signature. `journal/signatures.md` has the results.
//!
//! ```sh
//! cargo run --release --package baton-protocol --example signatures
//! ```
//!
//! A server wakes with cold caches, checks the few signatures that one poll of its sockets brought,
//! and sleeps again. So this evicts the caches before each poll, and draws its signers from a few
//! dozen keys. It prints the median time for one signature, for each size of poll.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{hint::black_box, time::Instant};

use baton_protocol::{PublicKey, SecretKey, Signature};
use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::{CompressedEdwardsY, EdwardsBasepointTable, VartimeEdwardsPrecomputation},
    scalar::HalfWidthScalar,
    traits::{BasepointTable, VartimePrecomputedMultiscalarMul},
};
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

const KEYS: usize = 48;
const POLL_SIZES: [usize; 6] = [1, 2, 4, 8, 16, 32];
const ROUNDS: usize = 101;
/// Larger than any core's own caches. A very large shared cache may still keep some tables.
const EVICTED_BYTES: usize = 64 << 20;

/// One key, with what each method works out for it beforehand.
struct Signer {
    secret: SecretKey,
    public: PublicKey,
    plain: VerificationKey,
    precomputed: VartimeEdwardsPrecomputation,
    table: Box<EdwardsBasepointTable>,
    /// The negated key, and that times 2^128.
    halves: [EdwardsPoint; 2],
}

impl Signer {
    fn new(seed: [u8; 32]) -> Self {
        let secret = SecretKey::from_seed(seed);
        let public = secret.public();
        let negated = -CompressedEdwardsY(public.0).decompress().expect("a real key");
        Self {
            secret,
            public,
            plain: public.0.try_into().expect("a real key"),
            precomputed: VartimeEdwardsPrecomputation::new([ED25519_BASEPOINT_POINT, negated]),
            table: Box::new(EdwardsBasepointTable::create(&negated)),
            halves: [negated, negated * Scalar::from(u128::MAX) + negated],
        }
    }
}

struct Signed<'a> {
    signer: &'a Signer,
    message: [u8; 32],
    signature: Signature,
}

impl Signed<'_> {
    /// The equation of ZIP-215, where `multiply(s, k)` gives sB - kA.
    fn holds(&self, multiply: impl Fn(Scalar, Scalar) -> EdwardsPoint) -> bool {
        let [r, s] = self.signature.0.as_chunks().0 else { unreachable!("64 bytes are twice 32") };
        let s = Scalar::from_canonical_bytes(*s).into_option();
        let Some((s, r_point)) = s.zip(CompressedEdwardsY(*r).decompress()) else { return false };
        let challenge = Sha512::new().chain_update(r).chain_update(self.signer.public.0);
        let k = Scalar::from_hash(challenge.chain_update(self.message));
        (multiply(s, k) - r_point).is_small_order()
    }
}

/// Says whether all the signatures of one poll are good.
type Method = fn(&[Signed], &mut ChaCha8Rng) -> bool;

const METHODS: [(&str, Method); 5] = [
    ("zebra, one at a time", |poll, _| {
        poll.iter()
            .all(|one| one.signer.plain.verify(&one.signature.0.into(), &one.message).is_ok())
    }),
    ("zebra, in a batch", |poll, rng| {
        let mut batch = batch::Verifier::new();
        for one in poll {
            let key = VerificationKeyBytes::from(one.signer.public.0);
            batch.queue((key, one.signature.0.into(), &one.message));
        }
        batch.verify(rng).is_ok()
    }),
    ("VartimeEdwardsPrecomputation", |poll, _| {
        poll.iter()
            .all(|one| one.holds(|s, k| one.signer.precomputed.vartime_multiscalar_mul([s, k])))
    }),
    ("two halves of the key", |poll, _| {
        poll.iter().all(|one| {
            one.holds(|s, k| {
                let half = |it: usize| HalfWidthScalar::from_bytes(k.as_bytes().as_chunks().0[it]);
                let [low, high] = &one.signer.halves;
                EdwardsPoint::vartime_triple_scalar_mul_basepoint(&half(0), low, &half(1), high, &s)
            })
        })
    }),
    ("EdwardsBasepointTable", |poll, _| {
        poll.iter()
            .all(|one| one.holds(|s, k| EdwardsPoint::mul_base(&s) + &*one.signer.table * &k))
    }),
];

fn poll<'a>(signers: &'a [Signer], size: usize, rng: &mut ChaCha8Rng) -> Vec<Signed<'a>> {
    let sign = |_| {
        let signer = &signers[rng.random_range(0..signers.len())];
        let message: [u8; 32] = rng.random();
        Signed { signer, message, signature: signer.secret.sign(&message) }
    };
    (0..size).map(sign).collect()
}

/// The median microseconds for one signature, by each method. The methods take turns, so that a
/// busy moment of the machine hurts them alike.
fn measure(signers: &[Signer], size: usize, evicted: &mut [u8], rng: &mut ChaCha8Rng) -> Vec<f64> {
    let mut samples = METHODS.map(|_| Vec::with_capacity(ROUNDS));
    for _ in 0..ROUNDS {
        for ((name, method), samples) in METHODS.iter().zip(&mut samples) {
            let mut poll = poll(signers, size, rng);
            evicted.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
            black_box(&mut *evicted);
            let start = Instant::now();
            assert!(method(black_box(&poll), rng), "{name} refused a good signature");
            samples.push(start.elapsed().as_secs_f64() * 1e6 / size as f64);
            poll[0].message[0] ^= 1;
            assert!(!method(&poll, rng), "{name} accepted a forgery");
        }
    }
    let median =
        |mut samples: Vec<f64>| *samples.select_nth_unstable_by(ROUNDS / 2, f64::total_cmp).1;
    samples.map(median).into()
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let signers: Vec<_> = (0..KEYS).map(|_| Signer::new(rng.random())).collect();
    let mut evicted = vec![0; EVICTED_BYTES];
    let cold = POLL_SIZES.map(|size| measure(&signers, size, &mut evicted, &mut rng));
    let warm = measure(&signers[..1], 1, &mut [], &mut rng);

    print!("{:<30}", "µs each, in a cold poll of");
    POLL_SIZES.iter().for_each(|size| print!("{size:>7}"));
    println!("{:>7}", "warm");
    for (row, (name, _)) in METHODS.iter().enumerate() {
        print!("{name:<30}");
        cold.iter().chain([&warm]).for_each(|column| print!("{:>7.1}", column[row]));
        println!();
    }
}
