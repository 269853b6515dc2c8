use baton_client::Conviction;
use baton_protocol::testing::{Fixture, replica_status};

use super::*;

fn report(standing: Standing, tick: u32, held: u64) -> Report {
    let replica = ReplicaStatus { standing, ..replica_status(tick, held) };
    Report {
        replicas: vec![replica],
        council: Some(Standing::Voting),
        convictions: Vec::new(),
        false_evidence: 0,
        lapsed: Vec::new(),
        full_links: Vec::new(),
    }
}

#[test]
fn one_boaster_does_not_hide_a_lag_and_a_liar_is_named_once() {
    let fixture = Fixture::grid(2, 1, 1);
    let evidence = fixture.equivocation(Seat(2));
    let convictions = vec![Conviction { evidence, servers: vec![ServerId(2)] }];
    let reports = [
        Some(Report { convictions: convictions.clone(), ..report(Standing::Voting, 60, 3) }),
        Some(Report { convictions, ..report(Standing::Rejoining, 10, 0) }),
        Some(report(Standing::Voting, 100, 99)),
        None,
    ];
    let reports = Vec::from_iter(fixture.world.edition().server_ids().zip(reports));
    let survey =
        Survey::new(&fixture.world, fixture.world.edition().council(), Tick(100), &reports);
    assert!(!survey.ok);
    assert_eq!(survey.regions[0].progress.as_ref().unwrap().lag_ticks, 40);
    let text = survey.to_string();
    for expected in [
        "NO QUORUM; 3 held at the border with 1; server 1 (agency-1) is rejoining",
        "no replica answers",
        "unreachable: server 3 (agency-3)",
        "PROVEN: equivocation in region 0, by server 2 (agency-2)",
    ] {
        assert_eq!(text.matches(expected).count(), 1, "{expected} in {text}");
    }
}

/// All vote, and the first holds this proof against server 2.
fn exit_code_with(proof: fn(&Fixture, Seat) -> Evidence) -> ExitCode {
    let evidence = proof(&Fixture::grid(1, 1, 1), Seat(2));
    let convictions = vec![Conviction { evidence, servers: vec![ServerId(2)] }];
    let first = committing().map(|report| Report { convictions, ..report });
    survey(1, &[first, committing(), committing()], &committing(), 0).exit_code()
}

#[test]
fn a_world_is_degraded_while_a_proven_liar_has_a_seat_but_not_by_a_trusted_disks_second_vote() {
    assert_eq!(exit_code_with(Fixture::equivocation), DEGRADED.into());
    assert_eq!(exit_code_with(Fixture::forgetting), ExitCode::SUCCESS);
}

/// A fix needs reports that say whether the group had lost more than f disks. Here it had not.
#[test]
#[should_panic(expected = "known issue M831")]
fn a_world_is_degraded_by_a_liar_that_feigns_a_lost_disk() {
    assert_eq!(exit_code_with(Fixture::forgetting), DEGRADED.into(), "known issue M831");
}

/// The liars that are named once server 0 has been replaced, if these servers hold a proof against server 1
/// that needs its word. The `late` ones have not adopted the amendment.
fn attested_liars(holders: &[u16], late: &[u16]) -> String {
    let mut fixture = Fixture::grid(1, 1, 1);
    let amendment = fixture.replacement(ServerId(0), 50);
    let enacted = fixture.enact(fixture.bill(amendment, &[0, 1]));
    Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
    let said = |server: ServerId| {
        let mut said = report(Standing::Voting, 100, 0);
        said.replicas[0].edition = EditionId((!late.contains(&server.0)).into());
        if holders.contains(&server.0) {
            said.lapsed = vec![(RegionId(0), ServerId(1)); 2];
        }
        (server, Some(said))
    };
    let (world, edition) = (&fixture.world, fixture.world.edition());
    let reports = Vec::from_iter(edition.server_ids().map(said));
    let survey = Survey::new(world, edition.council(), Tick(100), &reports);
    assert!(survey.evidence.is_empty());
    listed(&survey.seated_liars)
}

#[test]
fn a_liar_stays_known_when_its_accuser_leaves_if_an_honest_server_in_the_new_seats_says_so() {
    assert_eq!(attested_liars(&[2, 3], &[0]), "server 1 (agency-1)");
    let none = attested_liars(&[], &[0]);
    assert_eq!(attested_liars(&[2], &[0]), none, "it may be the liar");
    assert_eq!(attested_liars(&[0, 2], &[4]), none, "one is the leaver");
    assert_eq!(attested_liars(&[2, 3], &[3]), none, "one may not know of the amendment");
}

/// A fix needs reports that say which amendments their servers know of. Here all know of it.
#[test]
#[should_panic(expected = "known issue M832")]
fn a_liar_stays_known_while_a_pause_keeps_its_accusers_seat_from_being_handed_over() {
    let liars = attested_liars(&[2, 3], &[0, 1, 2, 3, 4]);
    assert_eq!(liars, "server 1 (agency-1)", "known issue M832");
}

/// The row of region 0, when its four servers say this.
fn row(reports: [Option<Report>; 4]) -> String {
    let world = Fixture::grid(2, 1, 1).world;
    let reports = Vec::from_iter(world.edition().server_ids().zip(reports));
    Survey::new(&world, world.edition().council(), Tick(100), &reports).regions[0].to_string()
}

#[test]
fn one_liar_changes_no_figure_wherever_it_sits() {
    let honest = || [0; 4].map(|_| Some(report(Standing::Voting, 60, 3)));
    let truth = "0\t60\t40\t5\tserver 1 (agency-1)\t0\t4/4\t3 held at the border with 1";
    assert_eq!(row(honest()), truth);
    for seat in 0..4 {
        for (tick, figure) in [(1, 0), (60, 0), (60, 99), (100, 99)] {
            let mut lie = report(Standing::Voting, tick, figure);
            let said = &mut lie.replicas[0];
            (said.leader, said.leader_changes, said.entities) = (Seat(3), figure, figure);
            said.borders[0].severed = true;
            let mut reports = honest();
            reports[seat] = Some(lie);
            assert_eq!(row(reports), truth);
        }
    }
}

#[test]
fn what_one_server_alone_says_is_not_shown() {
    let alone = || Some(report(Standing::Voting, 100, 0));
    assert_eq!(
        row([alone(), None, None, None]),
        "0\t\t\t\t\t\t1/4\tNO QUORUM; too few replicas answer to be believed"
    );
    let mut usurper = report(Standing::Voting, 100, 0);
    usurper.replicas[0].leader = Seat(3);
    let disputed = row([alone(), None, None, Some(usurper)]);
    assert!(disputed.starts_with("0\t100\t") && !disputed.contains("agency"), "{disputed}");
}

fn stalled(seconds: u32, reason: StallReason) -> Option<Report> {
    let mut report = report(Standing::Voting, 60, 0);
    let servers = vec![ServerId(1)];
    report.replicas[0].stall = Some(Stall { seconds, reason, round: Round(7), servers });
    Some(report)
}

fn committing() -> Option<Report> {
    Some(report(Standing::Voting, 100, 0))
}

/// A world of one region, in which the last f seats say `lie`, turned round by `turn` seats.
fn survey(f: u8, honest: &[Option<Report>], lie: &Option<Report>, turn: usize) -> Survey {
    let world = Fixture::grid(1, 1, f).world;
    let mut reports = [honest, &vec![lie.clone(); f.into()]].concat();
    reports.rotate_right(turn);
    Survey::new(
        &world,
        world.edition().council(),
        Tick(100),
        &Vec::from_iter(world.edition().server_ids().zip(reports)),
    )
}

fn lies() -> [Option<Report>; 4] {
    [committing(), stalled(0, StallReason::Diverged), stalled(9_999, StallReason::Diverged), None]
}

#[test]
fn liars_cannot_hide_a_stall_or_change_its_reason_even_while_honest_servers_are_down() {
    for (f, down) in [(1, 0), (1, 1), (2, 0), (2, 2), (3, 0), (3, 3)] {
        let mut honest = vec![stalled(12, StallReason::MissingInputs); 2 * usize::from(f) + 1];
        honest[..down].fill(None);
        for (lie, turn) in lies().iter().flat_map(|lie| (0..4).map(move |turn| (lie, turn))) {
            let survey = survey(f, &honest, lie, turn);
            let text = survey.to_string();
            assert!(!survey.ok, "{text}");
            for expected in [
                "STALLED (missing inputs)",
                "STALLED: region 0 has committed nothing for 12 s",
                "says: it lacks inputs of the proposal from server 1 in round 7",
            ] {
                assert!(text.contains(expected), "{expected} in {text}");
            }
        }
    }
}

#[test]
fn liars_cannot_fake_a_stall_even_while_honest_servers_are_cut_off() {
    for (f, cut_off) in [(1, 0), (1, 1), (2, 0), (2, 2), (3, 0), (3, 3)] {
        let mut honest = vec![committing(); 2 * usize::from(f) + 1];
        honest[..cut_off].fill(stalled(12, StallReason::NoQuorum));
        for (lie, turn) in lies().iter().flat_map(|lie| (0..4).map(move |turn| (lie, turn))) {
            let survey = survey(f, &honest, lie, turn);
            let text = survey.to_string();
            assert!(survey.ok && !text.contains("STALLED"), "{text}");
            assert_eq!(text.matches("that it is stalled: no quorum").count(), cut_off, "{text}");
        }
    }
}

#[test]
fn a_reason_that_only_liars_might_give_is_not_the_regions() {
    let reasons = [StallReason::NoProposal, StallReason::TooFewVotes, StallReason::MissingInputs];
    let honest = reasons.map(|reason| stalled(5, reason));
    let survey = survey(1, &honest, &stalled(5, StallReason::Diverged), 0);
    assert!(!survey.ok && survey.regions[0].to_string().ends_with("\tSTALLED"), "{survey}");
}

#[test]
fn a_throttle_is_shown_with_its_quota_and_how_to_raise_it_unless_only_a_liar_reports_it() {
    let world = Fixture::grid(2, 1, 1).world;
    let shown = |counts: [usize; 4]| {
        let reports = counts.map(|count| {
            let mut report = report(Standing::Voting, 100, 0);
            report.replicas[0].throttled =
                vec![Throttle { agency: AgencyId(2), quota: Quota::MotionBytesPerS }; count];
            Some(report)
        });
        let reports = Vec::from_iter(world.edition().server_ids().zip(reports));
        Survey::new(&world, world.edition().council(), Tick(100), &reports).to_string()
    };
    assert!(!shown([2, 0, 0, 0]).contains("THROTTLED"));
    let text = shown([1, 0, 1, 0]);
    assert!(text.contains("THROTTLED: agency-2 has met motion_bytes_per_s in region 0"), "{text}");
    assert!(text.contains("--motion-bytes-per-s or --patch-bytes-per-s"), "{text}");
}

#[test]
fn one_replica_that_cannot_be_counted_on_is_named_and_makes_the_exit_code_3() {
    let honest = [committing(), committing(), committing()];
    assert_eq!(survey(1, &honest, &committing(), 0).exit_code(), ExitCode::SUCCESS);
    type Flaw = fn(&mut ReplicaStatus);
    let flaws: [(Flaw, _); 5] = [
        (|it| it.is_seated = false, "is not in its seat"),
        (|it| it.seconds_behind = 2, "is 2 s behind"),
        (|it| it.standing = Standing::Restoring, "is restoring"),
        (|it| it.unheard = vec![ServerId(0), ServerId(1)], "is cut off from servers 0, 1"),
        (|it| it.unheard = vec![ServerId(1)], "does not hear server 1"),
    ];
    for (flaw, words) in flaws {
        let mut report = committing().unwrap();
        flaw(&mut report.replicas[0]);
        let survey = survey(1, &honest, &Some(report), 0);
        assert_eq!(survey.exit_code(), ExitCode::from(DEGRADED), "{survey}");
        assert!(survey.to_string().contains(&format!("server 3 (agency-3) {words}")), "{survey}");
    }
}

/// A trusted disk says `rejoining` until its doubtful mate has been vouched for.
#[test]
fn a_doubtful_survivor_of_lost_disks_is_named_in_a_region_and_in_the_council() {
    use Standing::*;
    type Place = fn(&mut Report, Standing);
    let places: [Place; 2] =
        [|it, standing| it.replicas[0].standing = standing, |it, seat| it.council = Some(seat)];
    for place in places {
        let is_named = |standings: [Option<Standing>; 4]| {
            let [honest @ .., last] = standings.map(|standing| {
                let mut report = committing()?;
                place(&mut report, standing?);
                Some(report)
            });
            survey(1, &honest, &last, 0).to_string().contains("DOUBTFUL: server 0 (agency-0)\n")
        };
        assert!(is_named([Doubtful, Voting, Rejoining, Rejoining].map(Some)));
        assert!(is_named([Some(Doubtful), Some(Voting), Some(Rejoining), None]));
        assert!(!is_named([Some(Doubtful), Some(Voting), None, None]));
        assert!(!is_named([Doubtful, Voting, Voting, Voting].map(Some)));
    }
}

/// Server 4 is to replace server 0, which leads. Each server that answers has adopted this edition.
fn while_replacing(editions: [Option<u16>; 5]) -> Survey {
    let mut fixture = Fixture::grid(1, 1, 1);
    let amendment = fixture.replacement(ServerId(0), 50);
    let enacted = fixture.enact(fixture.bill(amendment, &[0, 1]));
    Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
    let says = |edition| {
        let mut report = report(Standing::Voting, 100, 0);
        (report.replicas[0].edition, report.replicas[0].leader) = (EditionId(edition), Seat(0));
        report
    };
    let reports = fixture.world.edition().server_ids().zip(editions.map(|it| it.map(says)));
    Survey::new(
        &fixture.world,
        fixture.world.edition().council(),
        Tick(100),
        &Vec::from_iter(reports),
    )
}

#[test]
fn a_leaver_votes_and_leads_until_its_region_has_adopted_the_amendment() {
    let survey = while_replacing([Some(0), None, Some(0), Some(0), None]);
    let row = "server 0 (agency-0)\t0\t3/4\tserver 0 (agency-0) has yet to hand over";
    assert!(survey.regions[0].to_string().ends_with(row), "{survey}");
    assert_eq!((survey.ok, survey.is_whole), (true, false));

    let survey = while_replacing([None, None, Some(0), Some(0), Some(0)]);
    assert!(survey.regions[0].to_string().contains("2/4\tNO QUORUM; server 0 "), "{survey}");
    let boasting_newcomer = while_replacing([None, Some(0), Some(0), Some(0), Some(1)]);
    assert!(!boasting_newcomer.is_whole);
}

#[test]
fn a_leavers_key_and_a_liar_do_not_bring_back_a_roster_that_is_over() {
    let survey = while_replacing([Some(0), None, Some(0), Some(1), None]);
    assert!(survey.regions[0].to_string().ends_with("2/4\tNO QUORUM"), "{survey}");
    // Nor does a mate that lags help them, if more than f have made the change.
    let survey = while_replacing([Some(0), Some(1), Some(0), Some(0), Some(1)]);
    assert!(survey.regions[0].to_string().ends_with("server 4 (agency-0)\t0\t4/4\t"), "{survey}");
    assert!(while_replacing([None, Some(1), Some(1), Some(1), Some(1)]).is_whole);
}
