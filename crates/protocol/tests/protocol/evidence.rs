//! Evidence convicts whom it should, and an honest server cannot be framed.

use std::sync::Arc;

use baton_protocol::{ProofError::*, VoteKind::*, testing::Fixture, *};

use crate::samples::*;

fn weigh(fixture: &Fixture, evidence: Evidence) -> Result<Vec<u16>, ProofError> {
    let convicted = evidence.verify(&mut verifier(fixture))?;
    assert_eq!(evidence.region(), REGION);
    Ok(convicted.into_iter().map(|server| server.0).collect())
}

fn equivocation(fixture: &Fixture, a: &SignedVote, b: &SignedVote) -> Result<Vec<u16>, ProofError> {
    let [one_way, other_way] = [[a, b], [b, a]]
        .map(|pair| weigh(fixture, Evidence::Equivocation(pair.map(Clone::clone).into())));
    assert_eq!(one_way, other_way);
    one_way
}

#[test]
fn two_statements_equivocate_only_in_one_step_that_allows_one() {
    let fixture = fixture(1);
    let kinds = [Proposal { polka: None }, Prevote, Precommit, Accusation];
    for (first, second) in kinds.into_iter().flat_map(|a| kinds.map(|b| (a, b))) {
        let a = signed(&fixture, 2, vote_on(&header(), 1, first));
        let b = signed(&fixture, 2, Vote { value: None, ..vote_on(&header(), 1, second) });
        // An honest replica accuses each false block that an equivocating leader shows it.
        let guilty = first == second && first != Accusation;
        let due = if guilty { Ok(vec![3]) } else { Err(WrongContent) };
        assert_eq!(equivocation(&fixture, &a, &b), due, "{first:?} and {second:?}");
    }
    let proposal = |polka| signed(&fixture, 2, vote_on(&header(), 1, Proposal { polka }));
    assert_eq!(equivocation(&fixture, &proposal(None), &proposal(Some(Round(0)))), Ok(vec![3]));
}

#[test]
fn honest_votes_are_no_equivocation() {
    let fixture = fixture(1);
    let vote = vote_on(&header(), 1, Prevote);
    let (first, nil) = (signed(&fixture, 2, vote), Vote { value: None, ..vote });
    // After a restart a replica says the same again, under a new signature.
    let again = seal(&fixture, &fixture.server_keys[3], 6, vote.hash());
    for other in [
        signed(&fixture, 1, nil),
        signed(&fixture, 2, Vote { region: RegionId(0), ..nil }),
        signed(&fixture, 2, Vote { height: Height(8), ..nil }),
        signed(&fixture, 2, Vote { round: Round(2), ..nil }),
        SignedVote { seal: again, ..first.clone() },
        first.clone(),
    ] {
        assert_eq!(verifier(&fixture).vote(&other), Ok(()));
        assert_eq!(equivocation(&fixture, &first, &other), Err(WrongContent), "{other:?}");
    }
}

/// A server whose disk may be old says so in its prevotes and precommits, which then count for less.
#[test]
fn a_doubtful_seal_proves_no_lie_unless_it_is_on_a_proposal() {
    let fixture = fixture(1);
    for kind in [Proposal { polka: None }, Prevote, Precommit] {
        let vote = vote_on(&header(), 1, kind);
        let doubtful = fixture.sign_marked(Seat(2), Vote { value: None, ..vote }, true);
        let due = if matches!(kind, Proposal { .. }) { Ok(vec![3]) } else { Err(WrongContent) };
        assert_eq!(equivocation(&fixture, &signed(&fixture, 2, vote), &doubtful), due, "{kind:?}");
    }
}

#[test]
fn both_halves_of_an_equivocation_must_be_signed_by_the_accused() {
    let fixture = fixture(1);
    let vote = vote_on(&header(), 1, Precommit);
    let forged = SignedVote { seat: Seat(2), ..signed(&fixture, 1, Vote { value: None, ..vote }) };
    assert_eq!(equivocation(&fixture, &signed(&fixture, 2, vote), &forged), Err(BadSignature));
}

fn false_block(proposal: &SignedVote, accusers: Vec<(Seat, Seal)>) -> Evidence {
    Evidence::FalseBlock { proposal: proposal.clone().into(), accusers }
}

#[test]
fn a_false_block_needs_more_accusers_than_there_can_be_liars() {
    for (f, needed) in [(1, 2), (2, 3), (3, 4)] {
        let fixture = fixture(f);
        let proposal = signed(&fixture, 0, vote_on(&header(), 1, Proposal { polka: None }));
        let accused_by = |seats: &[u8]| {
            let accusers = seals(&fixture, vote_on(&header(), 1, Accusation), seats);
            weigh(&fixture, false_block(&proposal, accusers))
        };
        let mut seats = Vec::from_iter(1..=f + 1);
        assert_eq!(accused_by(&seats), Ok(vec![1]));
        assert_eq!(accused_by(&seats[1..]), Err(TooFewSigners { got: needed - 1, needed }));
        seats[0] = seats[1];
        assert_eq!(accused_by(&seats), Err(RepeatedSigner));
    }
}

#[test]
fn a_false_block_needs_accusations_of_that_very_proposal() {
    let fixture = fixture(1);
    let proposal = signed(&fixture, 0, vote_on(&header(), 1, Proposal { polka: None }));
    let changes: [Change<Vote>; 6] = [
        |vote| vote.kind = Prevote,
        |vote| vote.kind = Proposal { polka: None },
        |vote| vote.height.0 += 1,
        |vote| vote.round = Round(0),
        |vote| vote.value = Some(Hash::ZERO),
        |vote| vote.value = None,
    ];
    for change in changes {
        let accusers =
            seals(&fixture, changed(&vote_on(&header(), 1, Accusation), change), &[1, 2]);
        assert_eq!(weigh(&fixture, false_block(&proposal, accusers)), Err(BadSignature));
    }
}

#[test]
fn a_false_block_convicts_only_the_seat_that_proposed_it() {
    let fixture = fixture(1);
    let accusers = || seals(&fixture, vote_on(&header(), 1, Accusation), &[1, 2]);
    for kind in [Prevote, Precommit, Accusation] {
        let vote = signed(&fixture, 0, vote_on(&header(), 1, kind));
        assert_eq!(weigh(&fixture, false_block(&vote, accusers())), Err(WrongContent));
    }
    let proposal = signed(&fixture, 0, vote_on(&header(), 1, Proposal { polka: None }));
    let framed = SignedVote { seat: Seat(3), ..proposal };
    assert_eq!(weigh(&fixture, false_block(&framed, accusers())), Err(BadSignature));
}

/// Weighs this commit against the sample header's, which seats 0, 1 and 3 certified in round 2.
fn fork(fixture: &Fixture, other: Commit) -> Result<Vec<u16>, ProofError> {
    let (ours, other) = (commit(fixture, header()), Arc::new(other));
    let one_way = weigh(fixture, Evidence::Fork([ours.clone(), other.clone()]));
    assert_eq!(weigh(fixture, Evidence::Fork([other, ours])), one_way);
    one_way
}

#[test]
fn two_headers_are_a_fork_only_if_they_share_a_height_or_a_tick() {
    let fixture = fixture(1);
    // The sample header is at height 7, with ticks 20 to 22.
    for (height, first, last, due) in [
        (7, 23, 24, Ok(vec![2, 4])),
        (8, 22, 24, Ok(vec![])),
        (8, 21, 21, Ok(vec![])),
        (6, 18, 20, Ok(vec![])),
        (8, 23, 24, Err(WrongContent)),
        (6, 18, 19, Err(WrongContent)),
        (7, 20, 22, Err(WrongContent)),
    ] {
        let (height, first_tick, last_tick) = (Height(height), Tick(first), Tick(last));
        let other = Header { height, first_tick, last_tick, ..header() };
        assert_eq!(
            fork(&fixture, commit_by(&fixture, other.clone(), 2, &[1, 2, 3])),
            due,
            "{other:?}"
        );
    }
    let elsewhere = Header { region: RegionId(0), ..header() };
    assert_eq!(fork(&fixture, commit_by(&fixture, elsewhere, 2, &[1, 2, 3])), Err(WrongContent));
    let again = commit_by(&fixture, header(), 3, &[1, 2, 3]);
    assert_eq!(fork(&fixture, again), Err(WrongContent));
}

#[test]
fn a_fork_convicts_those_who_signed_both_sides_in_one_round() {
    let fixture = fixture(1);
    for rival in near_misses(&header()).into_iter().filter(|rival| rival.region == REGION) {
        assert!(rival.rivals(&header()), "{rival:?}");
    }
    let rival =
        |round| commit_by(&fixture, Header { leader: Seat(0), ..header() }, round, &[0, 2, 3]);
    assert_eq!(fork(&fixture, rival(2)), Ok(vec![1, 4]));
    assert_eq!(fork(&fixture, rival(3)), Ok(vec![]));
}

#[test]
fn a_fork_convicts_no_seat_whose_seal_on_either_side_is_doubtful() {
    let fixture = fixture(1);
    let mut rival = commit_by(&fixture, Header { leader: Seat(0), ..header() }, 2, &[0, 1, 2, 3]);
    rival.certificate.seals[1].1 = fixture.sign_marked(Seat(1), rival.vote(), true).seal;
    assert_eq!(fork(&fixture, rival), Ok(vec![1, 4]));
}

/// A fork severs a region's borders for good, so one liar must not be able to make one up.
#[test]
fn both_sides_of_a_fork_must_be_certified() {
    let fixture = fixture(1);
    let rival = |seats| commit_by(&fixture, Header { leader: Seat(0), ..header() }, 2, seats);
    assert_eq!(fork(&fixture, rival(&[0, 1])), Err(TooFewSigners { got: 2, needed: 3 }));
    let forged = changed(&rival(&[0, 1, 2]), |it| it.certificate.seals[2].0 = Seat(3));
    assert_eq!(fork(&fixture, forged), Err(BadSignature));
}

#[test]
fn each_offence_has_its_name() {
    let fixture = fixture(1);
    let (vote, commit) =
        (signed(&fixture, 0, vote_on(&header(), 1, Prevote)), commit(&fixture, header()));
    let all = [
        fixture.equivocation(Seat(0)),
        false_block(&vote, Vec::new()),
        Evidence::Fork([commit.clone(), commit]),
    ];
    assert_eq!(all.map(|evidence| evidence.name()), ["equivocation", "false block", "fork"]);
}
