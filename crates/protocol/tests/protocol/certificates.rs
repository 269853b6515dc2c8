//! Votes, certificates, certified blocks and signed commands.

use std::sync::Arc;

use baton_protocol::{ProofError::*, testing::Fixture, *};

use crate::samples::{self, *};

/// The answer, once a verifier that has seen the genuine commit and one that has not agree on it.
fn judge(fixture: &Fixture, genuine: &Commit, forged: &Commit) -> Result<(), ProofError> {
    let mut primed = verifier(fixture);
    assert_eq!(primed.commit(genuine), Ok(()));
    let answer = verifier(fixture).commit(forged);
    assert_eq!([primed.commit(forged), primed.commit(forged)], [answer; 2]);
    answer
}

/// For f = 1, 2 and 3: a commit with exactly 2f+1 seals, and one with the whole group's.
fn commits() -> impl Iterator<Item = (Fixture, Commit)> {
    [(1, 3), (1, 4), (2, 5), (2, 7), (3, 7), (3, 10)].into_iter().map(|(f, signers)| {
        let fixture = fixture(f);
        let commit = commit_by(&fixture, header(), 2, &Vec::from_iter(0..signers));
        (fixture, commit)
    })
}

#[test]
fn a_commit_needs_two_thirds_of_the_seats_and_one_more() {
    for (f, needed) in [(1, 3), (2, 5), (3, 7)] {
        let fixture = fixture(f);
        for got in 0..=3 * f + 1 {
            let commit = commit_by(&fixture, header(), 0, &Vec::from_iter(0..got));
            let got = usize::from(got);
            let due = if got < needed { Err(TooFewSigners { got, needed }) } else { Ok(()) };
            assert_eq!(verifier(&fixture).commit(&commit), due);
        }
    }
}

#[test]
fn a_seat_counts_once_however_many_good_seals_it_makes() {
    let fixture = fixture(1);
    let genuine = commit_by(&fixture, header(), 2, &[0, 1, 2]);
    let leaf = vote_on(&header(), 2, VoteKind::Precommit).hash();
    let by = |(seat, sequence): (u8, u64)| {
        (Seat(seat), seal(&fixture, &fixture.server_keys[usize::from(seat) + 1], sequence, leaf))
    };
    for (signers, due) in [
        ([(0, 1), (1, 2), (2, 3)], Ok(())),
        ([(0, 1), (0, 2), (0, 3)], Err(RepeatedSigner)),
        ([(0, 3), (0, 2), (1, 1)], Err(RepeatedSigner)),
        ([(0, 1), (1, 2), (1, 3)], Err(RepeatedSigner)),
        ([(0, 1), (1, 2), (0, 3)], Err(RepeatedSigner)),
        ([(0, 1), (1, 1), (1, 1)], Err(RepeatedSigner)),
        ([(2, 1), (1, 1), (0, 1)], Err(RepeatedSigner)),
    ] {
        let forged = changed(&genuine, |it| it.certificate.seals = signers.map(by).into());
        assert_eq!(judge(&fixture, &genuine, &forged), due, "{signers:?}");
    }
}

/// Certificates are kept and passed on whole, so a bad seal beyond the quorum matters too.
#[test]
fn every_seal_of_a_certificate_is_checked() {
    let changes: [Change<Seal>; 4] = [
        |seal| seal.signature.0[40] ^= 1,
        |seal| seal.sequence += 1,
        |seal| seal.path[0].0[31] ^= 1,
        |seal| seal.path.clear(),
    ];
    for (fixture, genuine) in commits() {
        for place in 0..genuine.certificate.seals.len() {
            for change in changes {
                let forged = changed(&genuine, |it| change(&mut it.certificate.seals[place].1));
                assert_eq!(judge(&fixture, &genuine, &forged), Err(BadSignature), "{place}");
            }
        }
    }
}

/// An earlier edition's seals are checked one by one, and the present one's together.
#[test]
fn every_seal_of_an_earlier_editions_certificate_is_checked() {
    let mut fixture = fixture(1);
    let genuine = commit_by(&fixture, header(), 2, &[0, 1, 2, 3]);
    let amendment = fixture.replacement(ServerId(1), 60);
    verifier(&fixture).learn(fixture.enact(fixture.bill(amendment, &[0, 1, 2, 3]))).unwrap();
    assert_eq!(verifier(&fixture).certificate(&genuine), Ok(()));
    for place in 0..4 {
        let forged = changed(&genuine, |it| it.certificate.seals[place].1.sequence += 1);
        assert_eq!(verifier(&fixture).certificate(&forged), Err(BadSignature), "{place}");
    }
}

#[test]
fn a_seal_counts_only_for_the_seat_that_made_it() {
    let fixture = fixture(1);
    let genuine = commit_by(&fixture, header(), 2, &[0, 1, 2]);
    let leaf = vote_on(&header(), 2, VoteKind::Precommit).hash();
    // A mate, a server with no seat here, the server whose id is the seat's number, and the
    // agency that owns the seat.
    let Fixture { server_keys, agency_keys, .. } = &fixture;
    for key in [&server_keys[1], &server_keys[0], &server_keys[2], &agency_keys[3]] {
        let forged =
            changed(&genuine, |it| it.certificate.seals[2].1 = seal(&fixture, key, 5, leaf));
        assert_eq!(judge(&fixture, &genuine, &forged), Err(BadSignature));
    }
}

#[test]
fn a_seat_or_region_that_the_world_lacks_is_a_stranger() {
    let fixture = fixture(1);
    let genuine = commit_by(&fixture, header(), 2, &[0, 1, 2]);
    // Seat 4 would be seat 0 again if seats wrapped round.
    let again = (Seat(4), genuine.certificate.seals[0].1.clone());
    let forged = changed(&genuine, |it| it.certificate.seals[2] = again);
    assert_eq!(judge(&fixture, &genuine, &forged), Err(Stranger));
    let header = Hashed::new(Header { region: RegionId(3), ..header() });
    assert_eq!(judge(&fixture, &genuine, &Commit { header, ..genuine.clone() }), Err(Stranger));
}

#[test]
fn only_precommits_for_this_header_in_this_round_make_a_commit() {
    let fixture = fixture(1);
    let genuine = commit_by(&fixture, header(), 2, &[0, 1, 2]);
    let changes: [Change<Vote>; 7] = [
        |vote| vote.kind = VoteKind::Prevote,
        |vote| vote.kind = VoteKind::Accusation,
        |vote| vote.kind = VoteKind::Proposal { polka: None },
        |vote| vote.round = Round(0),
        |vote| vote.height = Height(8),
        |vote| vote.value = None,
        |vote| vote.value = Some(Hash::ZERO),
    ];
    for change in changes {
        let vote = changed(&vote_on(&header(), 2, VoteKind::Precommit), change);
        let seals = seals(&fixture, vote, &[0, 1, 2]);
        let forged = changed(&genuine, |it| it.certificate.seals = seals);
        assert_eq!(judge(&fixture, &genuine, &forged), Err(BadSignature), "{vote:?}");
    }
}

#[test]
fn no_part_of_a_commit_can_be_changed() {
    let fixture = fixture(1);
    let genuine = Commit::clone(&commit(&fixture, header()));
    let mut verifier = verifier(&fixture);
    assert_eq!(verifier.commit(&genuine), Ok(()));
    for forged in near_misses(&genuine) {
        assert!(verifier.commit(&forged).is_err(), "{forged:?}");
    }
    assert_eq!(genuine.signers(&fixture.world), [1, 2, 4].map(ServerId));
}

#[test]
fn a_vote_is_bound_to_its_seat_and_to_all_that_it_says() {
    let fixture = fixture(1);
    let kind = VoteKind::Proposal { polka: Some(Round(1)) };
    // Regions 0 and 2 have the same servers, so only the signature tells their votes apart.
    let genuine =
        signed(&fixture, 2, vote_on(&Header { region: RegionId(0), ..header() }, 2, kind));
    let mut verifier = verifier(&fixture);
    assert_eq!(verifier.vote(&genuine), Ok(()));
    let changes: [(Change<SignedVote>, _); 6] = [
        (|vote| vote.seat = Seat(1), BadSignature),
        (|signed| signed.vote.region = RegionId(2), BadSignature),
        (|signed| signed.vote.kind = VoteKind::Proposal { polka: None }, BadSignature),
        (|signed| signed.vote.value = None, BadSignature),
        (|vote| vote.seat = Seat(4), Stranger),
        (|signed| signed.vote.region = RegionId(3), Stranger),
    ];
    for (change, due) in changes {
        assert_eq!(verifier.vote(&changed(&genuine, change)), Err(due));
    }
    for forged in near_misses(&genuine) {
        assert!(verifier.vote(&forged).is_err(), "{forged:?}");
    }
}

fn certified(fixture: &Fixture, changes: Vec<u8>) -> CertifiedBlock {
    let header = Header { changes: hash_changes(&changes), ..header() };
    CertifiedBlock { commit: commit(fixture, header), changes: changes.into() }
}

#[test]
fn a_block_needs_both_its_certificate_and_the_changes_that_its_header_names() {
    let fixture = fixture(1);
    let genuine = certified(&fixture, b"changes".into());
    let mut verifier = verifier(&fixture);
    assert_eq!(verifier.block(genuine.clone()).map(Verified::into_inner), Ok(genuine.clone()));
    let changes: [(Change<CertifiedBlock>, _); 4] = [
        (|block| block.changes = b"chances"[..].into(), WrongContent),
        (|block| block.changes.clear(), WrongContent),
        (|block| Arc::make_mut(&mut block.commit).certificate.round.0 += 1, BadSignature),
        (
            |block| Arc::make_mut(&mut block.commit).certificate.seals.truncate(2),
            TooFewSigners { got: 2, needed: 3 },
        ),
    ];
    for (change, due) in changes {
        assert_eq!(verifier.block(changed(&genuine, change)), Err(due));
    }
}

#[test]
fn a_block_that_is_decoded_before_it_is_hashed_gets_the_same_verdict() {
    let fixture = fixture(1);
    let released = |n| Event::Settled {
        to: RegionId(1),
        number: n,
        id: EntityId(n),
        verdict: Verdict::Refuse(Refusal::Closed),
    };
    let ticks = |count, each| encode(&vec![Vec::from_iter((0..each).map(released)); count]);
    for changes in [ticks(3, 2), ticks(3, 20_000), ticks(2, 2), b"changes".into()] {
        let genuine = certified(&fixture, changes);
        let changes: [Change<CertifiedBlock>; 4] = [
            |_| {},
            |block| block.changes = encode(&vec![vec![Event::Retired(EntityId(1))]; 3]).into(),
            |block| block.changes.clear(),
            |block| Arc::make_mut(&mut block.commit).certificate.round.0 += 1,
        ];
        for block in changes.map(|change| changed(&genuine, change)) {
            let due = verifier(&fixture).block(block.clone()).map(|it| (it.ticks().ok(), it));
            let got = verifier(&fixture).block_with_ticks(block);
            assert_eq!(got.map(|(block, ticks)| (ticks.ok(), block)), due);
        }
    }
}

#[test]
fn a_blocks_changes_have_one_list_for_each_of_its_ticks() {
    let fixture = fixture(1);
    let list = |n| vec![Event::Retired(EntityId(n))];
    let ticks = |count| certified(&fixture, encode(&Vec::from_iter((0..count).map(list)))).ticks();
    assert_eq!(ticks(3).unwrap(), [(Tick(20), list(0)), (Tick(21), list(1)), (Tick(22), list(2))]);
    for count in [0, 2, 4] {
        assert!(ticks(count).unwrap_err().to_string().contains("do not match the header's ticks"));
    }
}

#[test]
fn commands_must_be_sealed_by_the_agency_that_they_name() {
    let fixture = fixture(1);
    let sign = |commands: Commands, key| SignedCommands {
        seal: seal(&fixture, key, 0, commands.hash()),
        commands: Hashed::new(commands),
    };
    let genuine = sign(samples::commands(), &fixture.agency_keys[2]);
    let mut verifier = verifier(&fixture);
    assert_eq!(*verifier.commands(EditionId::FIRST, genuine.clone()).unwrap(), genuine);
    // Another agency, and the agency's own server, whose id is the same number.
    for key in [&fixture.agency_keys[1], &fixture.server_keys[2]] {
        assert_eq!(
            verifier.commands(EditionId::FIRST, sign(samples::commands(), key)),
            Err(BadSignature)
        );
    }
    let unknown = Commands { agency: AgencyId(5), ..samples::commands() };
    assert_eq!(
        verifier.commands(EditionId::FIRST, sign(unknown, &fixture.agency_keys[0])),
        Err(Stranger)
    );
    for forged in near_misses(&genuine) {
        assert!(verifier.commands(EditionId::FIRST, forged.clone()).is_err(), "{forged:?}");
    }
}

#[test]
fn a_vote_or_a_commit_of_an_unknown_edition_is_refused_though_members_signed_it() {
    let fixture = fixture(1);
    let genuine = commit_by(&fixture, header(), 2, &[0, 1, 2]);
    let edition = EditionId(1);
    let later = commit_by(&fixture, Header { edition, ..header() }, 2, &[0, 1, 2]);
    assert_eq!(judge(&fixture, &genuine, &later), Err(UnknownEdition(edition)));
    assert_eq!(later.signers(&fixture.world), []);
    let amending = Amending::Early { terms: edition, next_terms: edition, adopts: None };
    let early = commit_by(&fixture, Header { amending, ..header() }, 2, &[0, 1, 2]);
    assert_eq!(judge(&fixture, &genuine, &early), Err(UnknownEdition(edition)));

    let vote = vote_on(&header(), 2, VoteKind::Prevote);
    assert_eq!(verifier(&fixture).vote(&signed(&fixture, 2, vote)), Ok(()));
    let signed_vote = signed(&fixture, 2, Vote { edition, ..vote });
    assert_eq!(verifier(&fixture).vote(&signed_vote), Err(UnknownEdition(edition)));
    let relabelled = SignedVote { vote, ..signed_vote };
    assert_eq!(verifier(&fixture).vote(&relabelled), Err(BadSignature));
}

#[test]
fn a_doubtful_seal_counts_only_among_2f_plus_2_and_keeps_its_mark() {
    for f in [1, 2] {
        let fixture = Fixture::grid(1, 1, f);
        let mut verifier = Verifier::new(fixture.world.clone());
        let mut commit = fixture.certify(Header { height: Height(1), ..Header::default() });
        let (vote, got) = (commit.vote(), fixture.world.quorum());
        let doubtful = |seat| (Seat(seat), fixture.sign_marked(Seat(seat), vote, true).seal);
        commit.certificate.seals[0] = doubtful(0);
        let needed = got + 1;
        assert_eq!(verifier.commit(&commit), Err(ProofError::TooFewSigners { got, needed }));

        let mut stripped = commit.clone();
        stripped.certificate.seals[0].1.path.remove(0);
        assert_eq!(verifier.commit(&stripped), Err(ProofError::BadSignature));
        commit.certificate.seals.push(doubtful(got as u8));
        assert_eq!(verifier.commit(&commit), Ok(()));
    }
}

#[test]
fn a_bound_needs_2f_plus_1_sure_seats_or_2f_plus_2_of_any_kind() {
    let bound = |said: &[(u32, bool)]| Quorum::bound(1, said.iter().copied());
    assert_eq!(bound(&[(5, false), (9, false), (7, false), (8, false)]), Some(8));
    assert_eq!(bound(&[(5, true), (7, false), (7, false)]), None);
    assert_eq!(bound(&[(5, true), (9, false), (7, false), (7, false)]), Some(9));
    assert_eq!(bound(&[(9, true), (5, false), (7, false), (7, false)]), Some(7));
}
