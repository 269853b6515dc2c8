//! What a seat next door sends ahead of a certificate needs no signature, so it may be anything.

use crate::{cluster::*, crews::*};

/// So many batches of these lengths, in a block that nobody has proposed.
fn made_up((from, to): (RegionId, RegionId), count: usize, bytes: usize) -> Stretch {
    let batch: Packed<Batch> = decode(&encode(&vec![0_u8; bytes])).unwrap();
    let (start, batches) = (Cursor::default(), vec![batch; count]);
    let end = batches.iter().map(Packed::hash).fold(start, Cursor::after);
    let heads = Hashed::new(StreamHeads(vec![(to, end)]));
    let header = Hashed::new(Header { region: from, streams: heads.hash(), ..Header::default() });
    Stretch { header, path: Vec::new(), heads, to, start, batches }
}

fn notice(anchor: RegionId, stretch: Stretch) -> Message {
    let precommit = Vote { region: anchor, ..stretch.header.vote(Round(0), VoteKind::Precommit) };
    Message::CrewSlice(CrewSlice { precommit, seals: Vec::new(), stretches: vec![stretch] })
}

const WESTWARD: (RegionId, RegionId) = (ABROAD, BORDERING);
const EASTWARD: (RegionId, RegionId) = (BORDERING, ABROAD);

#[test]
fn a_stretch_that_no_block_could_have_is_refused_alone_and_in_a_notice() {
    let (most, least) = (BLOCK_TICKS_MAX as usize, encoded_len(&Batch::default()));
    let mut many_heads = made_up(WESTWARD, 1, least);
    many_heads.heads = Hashed::new(StreamHeads(many_heads.heads.0.repeat(2)));
    let streams = many_heads.heads.hash();
    many_heads.header = Hashed::new(Header { streams, ..Header::clone(&many_heads.header) });
    let stretches = [
        made_up(WESTWARD, most, least),
        made_up(WESTWARD, most + 1, least),
        made_up(WESTWARD, 0, least),
        made_up(WESTWARD, 1, least - 1),
        made_up((ABROAD, HOME), 1, least),
        made_up((RegionId(9), BORDERING), 1, least),
        many_heads,
    ];
    for (n, stretch) in stretches.into_iter().enumerate() {
        for message in [notice(ABROAD, stretch.clone()), Message::Stretch(stretch)] {
            let mut cluster = Cluster::new();
            cluster.tell(NEIGHBOUR, BORDERING, message);
            let refusals = cluster.took(ProofError::WrongContent.into());
            let is_held = cluster.me().node.early_bytes() > 0;
            assert_eq!((refusals, is_held), (u64::from(n > 0), n == 0), "stretch {n}");
        }
    }
}

#[test]
fn a_short_batch_counts_for_the_memory_that_it_takes() {
    let [one, two] = [1, 2].map(|count| made_up(WESTWARD, count, 24).size());
    assert!(two - one >= 24 + size_of::<Packed<Batch>>());
}

#[test]
fn a_seat_has_one_room_for_its_chain_and_one_stretch_for_each_border_of_a_block() {
    let (mut crews, stretch) = (Crews::new(), made_up(EASTWARD, 1, 1_000));
    for anchor in [HOME, BORDERING, HOME] {
        crews.tell(3, 4, ABROAD, notice(anchor, stretch.clone()));
        crews.run_ms(1);
        assert_eq!(crews.node(4).early_bytes(), stretch.size());
    }
}

/// In a pause nothing else gives the crew a turn.
#[test]
fn bytes_that_get_no_certificate_are_dropped_though_their_sender_says_no_more() {
    let mut crews = Crews::new();
    crews.change(ClockChange::Pause);
    crews.run_ms(1_000);
    crews.tell(3, 4, ABROAD, Message::Stretch(made_up(EASTWARD, 1, 1 << 20)));
    crews.switch_off(3);
    crews.run_ms(5_000);
    assert!(crews.node(4).early_bytes() > 1 << 20);
    crews.run_ms(6_000);
    assert_eq!(crews.node(4).early_bytes(), 0);
}

/// How many of these are read with no time passing, up to 200. An agency may spend 250 ms at once on bulk.
fn read_at_once(frame: &[u8]) -> usize {
    let mut cluster = Cluster::new();
    let is_read = |_: &usize| {
        cluster.answer_to(Link::Server(NEIGHBOUR), frame.to_vec());
        cluster.step();
        cluster.me().node.held_bytes() == 0
    };
    (0..200).take_while(is_read).count()
}

#[test]
fn a_sender_pays_for_the_hashing_of_its_bytes() {
    // It takes 1 ms to decode and 2 ms to hash.
    let frame = frame_of(BORDERING, Message::Stretch(made_up(WESTWARD, 1, 4_000_000)));
    assert_eq!(read_at_once(&frame), 84);
}

#[test]
fn a_sender_pays_for_the_frames_that_are_dropped_unread() {
    let mut junk = vec![0xff; 4_000_000];
    junk[0] = Class::BULK_MARK;
    assert_eq!(read_at_once(&junk), 125);
}
