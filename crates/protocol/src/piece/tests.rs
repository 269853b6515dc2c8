use super::*;
use crate::testing::Fixture;

const SIZE: usize = 3 * CHUNK_BYTES_MAX + 7;

fn block(fixture: &Fixture, seed: u8) -> CertifiedBlock {
    let changes = Bytes::from_iter((0..SIZE).map(|at| (at % 251) as u8 ^ seed));
    let header = Header { changes: hash_changes(&changes), ..Header::default() };
    CertifiedBlock { commit: fixture.certify(header).into(), changes }
}

fn pieces(block: &CertifiedBlock) -> Vec<Piece> {
    let long = LongBlock::from(block.clone());
    (0..).step_by(CHUNK_BYTES_MAX).map_while(|offset| long.piece(offset)).collect()
}

#[test]
fn pieces_make_their_block_whatever_is_repeated_or_was_begun_before() {
    let fixture = Fixture::grid(1, 1, 1);
    let (mut verifier, mut partial) =
        (Verifier::new(fixture.world.clone()), PartialBlock::default());
    let (abandoned, block) = (pieces(&block(&fixture, 1)), block(&fixture, 2));
    let pieces = pieces(&block);
    let sent = abandoned[..2].iter().chain([0, 2, 1, 0, 1, 2, 3].map(|at| &pieces[at]));
    let whole = sent.filter_map(|piece| partial.add(piece, &mut verifier).unwrap());
    assert!(whole.eq([block]));
}

#[test]
fn nothing_is_held_that_is_not_part_of_a_certified_block() {
    let fixture = Fixture::grid(1, 1, 1);
    let first = pieces(&block(&fixture, 1)).remove(0);
    let forgeries: [fn(&mut Piece); 4] = [
        |it| it.bytes = vec![0; CHUNK_BYTES_MAX].into(),
        |it| it.notices = Hash::ZERO,
        |it| it.size = CHUNK_BYTES_MAX as u64,
        |it| _ = Arc::make_mut(&mut it.commit).certificate.seals.pop(),
    ];
    for forge in forgeries {
        let (mut piece, mut partial) = (first.clone(), PartialBlock::default());
        forge(&mut piece);
        assert!(partial.add(&piece, &mut Verifier::new(fixture.world.clone())).is_err());
        assert!(partial.changes.is_empty());
    }
}
