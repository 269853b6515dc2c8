//! Single signatures, and all that a verifier remembers to save work. None of it may change an
//! answer.

use baton_protocol::{ProofError::*, testing::Fixture, *};

use crate::samples::*;

const SIGNER: Party = Party::Server(ServerId(2));

fn stamp(fixture: &Fixture, sequence: u64) -> Stamp {
    seal(fixture, &fixture.server_keys[2], sequence, Hash::ZERO).stamp(Hash::ZERO)
}

/// Pushes the stamps that the verifier knows towards being forgotten.
fn fill(verifier: &mut Verifier, like: Stamp, sequence_numbers: std::ops::Range<u64>) {
    sequence_numbers.for_each(|sequence| {
        verifier.remember(Party::Agency(AgencyId(0)), Stamp { sequence, ..like })
    });
}

#[test]
fn a_known_stamp_vouches_for_no_other_signer_sequence_number_root_or_signature() {
    let fixture = fixture(1);
    let genuine = stamp(&fixture, 7);
    // Just seen, seen a while ago, and forgotten.
    for (since, checks) in [(0, 0), (2_500, 0), (5_000, 1)] {
        let mut verifier = verifier(&fixture);
        assert_eq!(verifier.stamp(SIGNER, genuine), Ok(()));
        fill(&mut verifier, genuine, 100..100 + since);
        for other in [Party::Server(ServerId(1)), Party::Agency(AgencyId(2))] {
            assert_eq!(verifier.stamp(other, genuine), Err(BadSignature));
        }
        for forged in near_misses(&genuine) {
            // The second time shows that a refused stamp is not remembered.
            assert_eq!([(); 2].map(|()| verifier.stamp(SIGNER, forged)), [Err(BadSignature); 2]);
        }
        let before = verifier.checks();
        assert_eq!(verifier.stamp(SIGNER, genuine), Ok(()));
        assert_eq!(verifier.checks() - before, checks, "after {since} other stamps");
    }
}

#[test]
fn a_signer_that_the_world_lacks_is_a_stranger() {
    let fixture = fixture(1);
    for signer in [Party::Server(ServerId(5)), Party::Agency(AgencyId(5))] {
        assert_eq!(verifier(&fixture).stamp(signer, stamp(&fixture, 1)), Err(Stranger));
    }
}

/// A server that is shown a higher sequence number than its disk knows forgets its votes.
#[test]
fn only_a_good_stamp_with_a_higher_sequence_number_becomes_its_signers_highest() {
    let fixture = fixture(1);
    let mut verifier = verifier(&fixture);
    assert_eq!(verifier.highest(SIGNER), None);
    for (sequence, highest) in [(5, 5), (3, 5), (6, 6), (5, 6)] {
        assert_eq!(verifier.stamp(SIGNER, stamp(&fixture, sequence)), Ok(()));
        let forged = Stamp { sequence: 99, ..stamp(&fixture, sequence) };
        assert_eq!(verifier.stamp(SIGNER, forged), Err(BadSignature));
        assert_eq!(verifier.highest(SIGNER), Some(stamp(&fixture, highest)));
    }
    assert_eq!(verifier.highest(Party::Server(ServerId(1))), None);
}

/// The last path is kept as pairs of hashes in order. A forgery may replace either of a pair.
#[test]
fn a_remembered_path_vouches_for_no_other_statement() {
    let fixture = fixture(1);
    let vote = |round| vote_on(&header(), round, VoteKind::Prevote);
    let leaves = Vec::from_iter((0..8).map(|round| vote(round).hash()));
    let seals = Seal::all(&fixture.server_keys[1], fixture.world.id(), 1, &leaves);
    let mut verifier = verifier(&fixture);
    for (seal, round) in seals.into_iter().zip(0..) {
        let genuine = SignedVote { vote: vote(round), seat: Seat(0), seal };
        // Enough forgeries that some fall on the slots that the genuine path has filled.
        for other in 8..520 {
            assert_eq!(verifier.vote(&genuine), Ok(()));
            let forged = SignedVote { vote: vote(other), ..genuine.clone() };
            // The second time, what is remembered is the forgery's own path.
            assert_eq!([(); 2].map(|()| verifier.vote(&forged)), [Err(BadSignature); 2]);
        }
    }
}

#[test]
fn a_path_longer_than_the_limit_is_refused_though_its_root_is_signed() {
    let fixture = fixture(1);
    let vote = vote_on(&header(), 0, VoteKind::Prevote);
    for (length, due) in [(20, Ok(())), (21, Err(BadSignature))] {
        let (key, path) = (&fixture.server_keys[1], vec![Hash([5; 32]); length]);
        let unsigned = Seal { sequence: 1, signature: Signature([0; 64]), path };
        let root = unsigned.stamp(vote.hash()).root;
        let signature = Seal::all(key, fixture.world.id(), 1, &[root])[0].signature;
        let signed = SignedVote { vote, seat: Seat(0), seal: Seal { signature, ..unsigned } };
        assert_eq!(verifier(&fixture).vote(&signed), due);
    }
}

#[test]
fn a_signature_from_another_world_with_the_same_keys_is_refused() {
    let fixture = fixture(1);
    let other =
        World::new(changed(&fixture.world.to_charter(), |charter| charter.name.push('2'))).unwrap();
    assert_eq!(Verifier::new(other.into()).stamp(SIGNER, stamp(&fixture, 1)), Err(BadSignature));
}

#[test]
fn a_busy_signers_stamps_are_checked_as_strictly() {
    let fixture = fixture(1);
    let mut verifier = verifier(&fixture);
    (0..100)
        .for_each(|sequence| assert_eq!(verifier.stamp(SIGNER, stamp(&fixture, sequence)), Ok(())));
    for forged in near_misses(&stamp(&fixture, 100)) {
        assert_eq!(verifier.stamp(SIGNER, forged), Err(BadSignature));
    }
}
