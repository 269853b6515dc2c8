//! Packed inputs are decoded only if they are the very inputs that a header commits to.

use baton_protocol::{ProofError::WrongContent, *};

use crate::samples::*;

fn list(client: u64) -> Hashed<Commands> {
    let (region, agency, tick) = (REGION, AgencyId(0), Tick(1));
    Hashed::new(Commands { region, agency, client: ClientId(client), tick, list: Vec::new() })
}

fn inputs() -> Inputs {
    let tick = |n: u32| TickInputs {
        forks: vec![RegionId(n as u16)],
        batches: vec![
            (RegionId(0), Hashed::new(batch(n))),
            (RegionId(2), Hashed::new(batch(n + 5))),
        ],
        commands: vec![list(n.into()), list(9)],
    };
    let rejoins = vec![Rejoin { seat: Seat(1), nonce: Hash::ZERO }];
    Inputs { ticks: vec![tick(1), TickInputs::default(), tick(2)], rejoins, amending: None }
}

fn after_a_journey(packed: &PackedInputs) -> Result<Inputs, ProofError> {
    let arrived: PackedInputs = decode(&encode(packed)).unwrap();
    assert_eq!((&arrived, encode(&arrived)), (packed, encode(packed)));
    arrived.unpack(&Header { inputs: inputs().hash(), ..header() })
}

#[test]
fn inputs_come_back_as_they_were_packed() {
    let unpacked = after_a_journey(&(&inputs()).into()).unwrap();
    assert_eq!((&unpacked, encode(&unpacked)), (&inputs(), encode(&inputs())));
    assert_eq!(unpacked.ticks[0].batches[0].1.size(), encoded_len(&batch(1)));
}

#[test]
fn no_part_of_them_can_be_changed_dropped_or_added() {
    let changes: [Change<PackedInputs>; 8] = [
        |packed| packed.outline.rejoins.clear(),
        |packed| packed.outline.ticks.swap(0, 1),
        |packed| packed.batches[1] = Hashed::new(batch(99)).into(),
        |packed| packed.batches.truncate(3),
        |packed| packed.batches.push(Hashed::new(batch(1)).into()),
        |packed| packed.commands[2] = list(99).into(),
        |packed| packed.commands.truncate(3),
        |packed| packed.commands.push(list(9).into()),
    ];
    for change in changes {
        let packed = changed(&PackedInputs::from(&inputs()), change);
        assert_eq!(after_a_journey(&packed), Err(WrongContent));
    }
}

#[test]
fn no_byte_of_them_can_be_changed() {
    let genuine = PackedInputs::from(&inputs());
    assert!(genuine.outline.forks().eq([1, 2].map(RegionId)));
    for forged in near_misses(&genuine) {
        assert_eq!(after_a_journey(&forged), Err(WrongContent));
    }
}

#[test]
fn bytes_that_are_no_value_have_a_hash_and_do_not_unpack() {
    let junk: Packed<Batch> = decode(&encode(&vec![0xff_u8; 3])).unwrap();
    assert_eq!((junk.size(), junk.hash()), (3, Hash::of_bytes(Domain::Batch, &[0xff; 3])));
    assert_eq!(junk.unpack(), Err(WrongContent));
    let padded: Packed<Batch> = decode(&encode(&encode(&(batch(1), 0_u8)))).unwrap();
    assert_eq!(padded.unpack(), Err(WrongContent));
    assert_ne!(padded, junk);
}
