//! A hash covers every part of what it names, and names nothing of another kind.

use std::{collections::BTreeSet, fmt::Debug};

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::samples::*;

/// Returns the value's domain, as a number.
#[track_caller]
fn assert_covered<T>(value: T) -> u8
where
    T: Hashable + BorshSerialize + BorshDeserialize + Clone + PartialEq + Debug,
{
    let hashed = Hashed::new(value.clone());
    assert_eq!((hashed.hash(), hashed.size()), (value.hash(), encode(&value).len()));
    assert_eq!(hashed.size(), encoded_len(&value));
    assert_eq!(decode::<Hashed<T>>(&encode(&hashed)).unwrap(), hashed);
    for other in near_misses(&value) {
        assert_ne!(other.hash(), value.hash(), "{other:?}");
        assert_ne!(Hashed::new(other), hashed);
    }
    T::DOMAIN as u8
}

#[test]
fn each_kind_of_value_is_hashed_whole_and_in_a_domain_of_its_own() {
    let cursor = Cursor { count: 3, chain: Hash([1; 32]) };
    let domains = [
        assert_covered(header()),
        assert_covered(vote_on(&header(), 2, VoteKind::Proposal { polka: Some(Round(1)) })),
        assert_covered(batch(4)),
        assert_covered(commands()),
        assert_covered(StreamHeads(vec![(RegionId(2), cursor)])),
        Domain::TreeNode as u8,
    ];
    assert_eq!(BTreeSet::from(domains).len(), domains.len());
}

#[test]
fn the_same_bytes_hash_differently_in_each_domain() {
    let (a, b) = (Hash([1; 32]), Hash([2; 32]));
    let hashes = [
        Hash::of_pair(Domain::Stream, &a, &b),
        Hash::of_pair(Domain::Stream, &b, &a),
        Hash::of_pair(Domain::Stream, &a, &a),
        Hash::of_pair(Domain::Stream, &b, &b),
        Hash::of(Domain::Header, &(a, b)),
        Hash::of(Domain::Vote, &(a, b)),
        // An inner node of a seal's tree must not pass for a statement.
        Seal { sequence: 0, signature: Signature([0; 64]), path: vec![b] }.stamp(a).root,
    ];
    assert_eq!(BTreeSet::from(hashes).len(), hashes.len());
}

#[test]
fn the_hash_of_a_blocks_inputs_covers_each_of_them_and_its_place() {
    let other_commands = Commands { client: ClientId(12), ..commands() };
    let tick = TickInputs {
        forks: vec![RegionId(2)],
        batches: vec![(RegionId(2), Hashed::new(batch(1))), (RegionId(2), Hashed::new(batch(2)))],
        commands: vec![Hashed::new(commands()), Hashed::new(other_commands)],
    };
    let rejoins = vec![Rejoin { seat: Seat(1), nonce: Hash([5; 32]) }];
    let inputs =
        Inputs { ticks: vec![tick.clone(), TickInputs::default(), tick], rejoins, amending: None };
    let moves: [Change<Inputs>; 5] = [
        |inputs| inputs.ticks.swap(0, 1),
        |inputs| _ = inputs.ticks.remove(1),
        |inputs| inputs.ticks[0].batches.reverse(),
        |inputs| inputs.ticks[0].commands.reverse(),
        |inputs| inputs.ticks[1].commands = inputs.ticks[0].commands.split_off(1),
    ];
    for other in near_misses(&inputs).into_iter().chain(moves.map(|it| changed(&inputs, it))) {
        assert_ne!(other.hash(), inputs.hash(), "{other:?}");
    }
}

#[test]
fn a_checkpoints_id_names_its_bytes_and_no_others() {
    let id = CheckpointId::of(Height(3), Tick(9), b"state");
    assert_eq!((id.height, id.tick, id.size), (Height(3), Tick(9), 5));
    assert!(id.names(b"state"));
    for other in [&b"stats"[..], b"State", b"stat", b"state ", b""] {
        assert!(!id.names(other));
    }
    assert!(!CheckpointId { size: 6, ..id }.names(b"state"));
}

#[test]
fn hashes_and_keys_are_written_and_read_as_64_hex_digits() {
    let (hash, text) = (Hash([0xab; 32]), "ab".repeat(32));
    assert_eq!((hash.to_string(), text.parse()), (text.clone(), Ok(hash)));
    for bad in [&text[2..], &format!("{text}ab"), &text.replace('a', "g")] {
        assert_eq!(bad.parse::<PublicKey>(), Err("expected 64 hex digits"));
    }
}

#[test]
fn a_secret_key_keeps_its_seed_and_never_prints_it() {
    let key = SecretKey::from_seed([0xcd; 32]);
    assert_eq!(key.seed(), &[0xcd; 32]);
    assert_eq!(format!("{key:?}"), format!("SecretKey(for {:.12})", key.public()));
}
