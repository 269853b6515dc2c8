//! The certificates of regions that share a chain, and which regions do.

use baton_protocol::{
    Amendment, Certificate, Clause, Commit, CrewPath, EditionId, Hash, Hashed, Header, Height,
    MerkleTree, ProofError, RegionId, Round, SIBLINGS_MAX, Seat, ServerId, Vote, VoteKind, decode,
    encode, testing::Fixture,
};

use crate::samples::{Change, REGION, fixture, verifier};

/// A commit of each header, by one vote of the first one's group.
fn certify_together(fixture: &Fixture, headers: impl Iterator<Item = Header>) -> Vec<Commit> {
    let headers = Vec::from_iter(headers.map(Hashed::new));
    let tree = MerkleTree::new(headers.iter().map(Hashed::hash));
    let vote = Vote { value: Some(tree.root()), ..headers[0].vote(Round(2), VoteKind::Precommit) };
    let seals = Vec::from_iter((0..3).map(Seat).map(|it| (it, fixture.sign(it, vote).seal)));
    let commit = |(leaf, header)| {
        let crew =
            Some(CrewPath { anchor: vote.region, height: vote.height, path: tree.path(leaf) });
        Commit {
            header,
            certificate: Certificate { round: vote.round, seals: seals.clone(), crew },
        }
    };
    headers.into_iter().enumerate().map(commit).collect()
}

/// The commits of the first region's siblings, whose heights all differ.
pub fn block(fixture: &Fixture, height: u32) -> Vec<Commit> {
    let header = |it: &RegionId| Fixture::header(EditionId::FIRST, *it, height + u32::from(it.0));
    certify_together(fixture, fixture.world.edition().siblings(RegionId(0)).iter().map(header))
}

fn path(commit: &mut Commit) -> &mut CrewPath {
    commit.certificate.crew.as_mut().unwrap()
}

#[test]
fn each_part_of_a_block_of_any_size_is_proven_and_survives_its_encoding() {
    for regions in 2..=SIBLINGS_MAX {
        let fixture = Fixture::grid(regions as u16, 1, 1);
        let (commits, mut verifier) = (block(&fixture, 7), verifier(&fixture));
        assert_eq!(commits.len(), regions);
        for commit in commits {
            assert_eq!(verifier.commit(&commit), Ok(()));
            assert_eq!(decode::<Commit>(&encode(&commit)).unwrap(), commit);
        }
    }
}

#[test]
fn a_certificate_that_is_false_in_one_way_proves_no_part() {
    use ProofError::{BadSignature, WrongContent};
    let changes: [(Change<Commit>, ProofError); 8] = [
        (|it| path(it).anchor = RegionId(1), WrongContent),
        (|it| path(it).anchor = RegionId(u16::MAX), WrongContent),
        (|it| path(it).height = Height(8), BadSignature),
        (|it| path(it).path[0].0[5] ^= 1, BadSignature),
        (|it| _ = path(it).path.pop(), BadSignature),
        (|it| path(it).path.push(Hash::ZERO), BadSignature),
        (|it| it.certificate.crew = None, BadSignature),
        (|it| it.header = Hashed::new(Header { leader: Seat(3), ..*it.header }), BadSignature),
    ];
    let fixture = Fixture::grid(5, 1, 1);
    for (case, (change, refusal)) in changes.into_iter().enumerate() {
        for mut commit in block(&fixture, 7) {
            change(&mut commit);
            assert_eq!(verifier(&fixture).commit(&commit), Err(refusal), "case {case}");
        }
    }
}

#[test]
fn colluders_cannot_certify_another_groups_header_by_putting_it_in_their_tree() {
    let (fixture, header) = (fixture(1), |region| Fixture::header(EditionId::FIRST, region, 7));
    let commits =
        certify_together(&fixture, [RegionId(0), REGION, RegionId(9)].map(header).into_iter());
    let verdicts = Vec::from_iter(commits.iter().map(|it| verifier(&fixture).commit(it)));
    assert_eq!(verdicts, [Ok(()), Err(ProofError::WrongContent), Err(ProofError::WrongContent)]);
}

#[test]
fn a_certificate_has_one_encoding_and_a_path_of_bounded_length() {
    let mut commit = block(&fixture(1), 7).remove(0);
    let (seals, mark) = (commit.certificate.seals.clone(), Round(u32::MAX));
    let alone = |round| Certificate::new(round, seals.clone());
    assert_eq!(encode(&alone(Round(2))), encode(&(Round(2), &seals)), "as in format 8");
    assert_eq!(decode::<Certificate>(&encode(&alone(mark))).unwrap(), alone(mark));
    assert!(decode::<Certificate>(&encode(&(mark, None::<CrewPath>, Round(2), &seals))).is_err());
    for (nodes, is_taken) in [(CrewPath::NODES_MAX, true), (CrewPath::NODES_MAX + 1, false)] {
        path(&mut commit).path = vec![Hash::ZERO; nodes];
        assert_eq!(decode::<Commit>(&encode(&commit)).is_ok(), is_taken);
    }
}

#[test]
fn a_patch_that_is_too_large_for_one_chain_has_several_of_like_size() {
    let world = Fixture::grid(SIBLINGS_MAX as u16 + 1, 1, 1).world;
    let sizes = [0, 16, 17, 32].map(|it| world.edition().siblings(RegionId(it)).len());
    assert_eq!(sizes, [17, 17, 16, 16]);
}

#[test]
fn regions_that_have_parted_stay_apart_though_they_get_the_same_seats_again() {
    let (fixture, pair) = (fixture(1), [RegionId(0), RegionId(2)]);
    let (old, mut verifier) = (block(&fixture, 7), verifier(&fixture));
    for region in pair {
        let clause = Clause::Reseat { region, seat: Seat(0), server: ServerId(4) };
        let amendment = Amendment::to(fixture.world.edition(), vec![clause, Clause::Crews]);
        verifier.learn(fixture.enact(fixture.bill(amendment, &[0, 1, 2, 3, 4]))).unwrap();
        assert_eq!(pair.map(|it| fixture.world.edition().siblings(it).len()), [1, 1]);
    }
    let [first, second] = pair.map(|it| fixture.world.edition().group(it));
    assert_eq!(first, second);
    assert!(old.iter().all(|commit| verifier.certificate(commit).is_ok()));
}
