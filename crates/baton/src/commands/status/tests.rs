use baton_client::Conviction;
use baton_protocol::testing::{Fixture, replica_status};

use super::*;

fn report(standing: Standing, tick: u32, held: u64) -> Report {
    let replica = ReplicaStatus { standing, ..replica_status(tick, held) };
    Report {
        replicas: vec![replica],
        council: Some(Standing::Voting),
        caught_up_ticks: 0,
        has_second_store: true,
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
    let survey = Survey::new(&fixture.world, fixture.world.first_entry(), Tick(100), &reports);
    assert!(!survey.ok);
    assert_eq!(survey.regions.rows[0].progress.as_ref().unwrap().lag_ticks, 40);
    let text = survey.to_string();
    for expected in [
        "NO QUORUM; 3 held at the border with 1; server 1 (agency-1) is rejoining",
        "no replica answers",
        "unreachable: server 3 (agency-3)",
        "PROVEN: equivocation in region 0, by server 2 (agency-2); signed twice: a lie or an old disk",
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
fn a_world_is_degraded_while_a_proven_liar_has_a_seat_even_if_it_feigns_a_lost_disk() {
    assert_eq!(exit_code_with(Fixture::equivocation), DEGRADED.into());
    assert_eq!(exit_code_with(Fixture::forgetting), DEGRADED.into());
}

fn enact(fixture: &Fixture, amendment: Amendment) {
    let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2]));
    Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
}

/// An entry that has logged a conviction of this seat.
fn convicting(fixture: &Fixture, seat: Seat) -> ClockEntry {
    let agenda = Agenda { charges: vec![fixture.equivocation(seat)], ..Agenda::default() };
    fixture.world.first_entry().next(&fixture.world, &agenda)
}

fn survey_of(fixture: &Fixture, entry: &ClockEntry, said: &Report) -> Survey {
    let all = fixture.world.edition().server_ids().map(|server| (server, Some(said.clone())));
    Survey::new(&fixture.world, entry, Tick(100), &Vec::from_iter(all))
}

#[test]
fn a_conviction_that_only_the_council_has_degrades_the_world_until_it_is_pardoned() {
    let (fixture, said) = (Fixture::grid(1, 1, 1), report(Standing::Voting, 100, 0));
    let entry = convicting(&fixture, Seat(1));
    let survey = survey_of(&fixture, &entry, &said);
    assert_eq!(survey.exit_code(), DEGRADED.into());
    assert!(survey.to_string().contains("PROVEN: equivocation in region 0, by server 1"));

    let pardon = vec![Clause::Pardon(ServerId(1))];
    enact(&fixture, Amendment::to(fixture.world.edition(), pardon));
    assert_eq!(survey_of(&fixture, &entry, &said).exit_code(), ExitCode::SUCCESS);
    assert_eq!(Conviction::by(fixture.equivocation(Seat(1)), &fixture.world), None);
}

/// Server 0 has been replaced, and every server holds a proof against server 1 that needs its word.
#[test]
fn a_proof_that_cannot_be_verified_names_nobody_unless_the_council_logged_it_in_time() {
    let mut fixture = Fixture::grid(1, 1, 1);
    let logged = convicting(&fixture, Seat(1));
    let replacement = fixture.replacement(ServerId(0), 50);
    enact(&fixture, replacement);
    let lapsed = vec![(RegionId(0), Some(ServerId(1)))];
    let said = Report { lapsed, ..report(Standing::Voting, 100, 0) };
    let shown = |entry| survey_of(&fixture, entry, &said).convictions.to_string();
    let (late, in_time) = (shown(fixture.world.first_entry()), shown(&logged));
    assert!(late.contains("region 0 cannot be verified") && !late.contains("server 1"), "{late}");
    assert!(in_time.contains("LIAR: server 1") && !in_time.contains("verified"), "{in_time}");
}

#[test]
fn a_rollback_of_the_council_takes_two_true_entries_of_the_same_seats() {
    let mut fixture = Fixture::grid(1, 1, 1);
    let first = ClockEntry::clone(fixture.world.first_entry());
    let state = |fixture: &Fixture, edition, height, motions| {
        let (edition, height) = (EditionId(edition), Height(height));
        let entry = ClockEntry { edition, next_edition: edition, height, motions, ..first.clone() };
        ClockState { certified: Some(fixture.certify_entry(entry)), interrupted_at: None }
    };
    let find = |fixture: &Fixture, newest, held: &ClockState| {
        let found = Rollback::find(&fixture.world, &newest, &[(ServerId(3), held.clone())]);
        found.map(|it| it.to_string())
    };
    let held = state(&fixture, 0, 5, 2);
    let text = find(&fixture, state(&fixture, 0, 9, 1), &held).unwrap();
    assert!(
        text.starts_with("CONTROL PLANE ROLLED BACK") && text.contains("made 2 more"),
        "{text}"
    );
    assert_eq!(find(&fixture, state(&fixture, 0, 9, 2), &held), None);

    let mut forged = held.clone();
    let proof = &mut std::sync::Arc::make_mut(forged.certified.as_mut().unwrap()).proof;
    let EntryProof::Council(certificate) = proof else { unreachable!() };
    certificate.seals.pop();
    assert_eq!(find(&fixture, state(&fixture, 0, 9, 1), &forged), None);

    let replacement = fixture.replacement(ServerId(0), 50);
    enact(&fixture, replacement);
    assert_eq!(find(&fixture, state(&fixture, 1, 9, 1), &held), None, "its keys may have leaked");
}

#[test]
fn a_late_change_is_shown_on_the_word_of_more_seats_than_may_lie() {
    let world = Fixture::grid(1, 1, 1).world;
    let shown = |leaps: [u32; 4]| {
        let said = leaps.map(|it| Some(Report { caught_up_ticks: it, ..committing().unwrap() }));
        let reports = Vec::from_iter(world.edition().server_ids().zip(said));
        let council = CouncilRow::new(&world, world.edition().council(), &reports);
        ClockView::new(&world, world.first_entry(), None, 0).with_council(&council).to_string()
    };
    assert!(shown([9_999, 900, 899, 0]).contains("decided late: 900 ticks were caught up"));
    assert!(!shown([9_999, 0, 0, 0]).contains("late"));
}

/// The row of region 0, when its four servers say this.
fn row(reports: [Option<Report>; 4]) -> String {
    let world = Fixture::grid(2, 1, 1).world;
    let reports = Vec::from_iter(world.edition().server_ids().zip(reports));
    Survey::new(&world, world.first_entry(), Tick(100), &reports).regions.rows[0].to_string()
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
        world.first_entry(),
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
    assert!(!survey.ok && survey.regions.rows[0].to_string().ends_with("\tSTALLED"), "{survey}");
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
        Survey::new(&world, world.first_entry(), Tick(100), &reports).to_string()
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
    let entry =
        ClockEntry { next_edition: EditionId(1), ..ClockEntry::clone(fixture.world.first_entry()) };
    Survey::new(&fixture.world, &entry, Tick(100), &Vec::from_iter(reports))
}

#[test]
fn a_leaver_votes_and_leads_until_its_region_has_adopted_the_amendment() {
    let survey = while_replacing([Some(0), None, Some(0), Some(0), None]);
    let row = "server 0 (agency-0)\t0\t3/4\tserver 0 (agency-0) has yet to hand over";
    assert!(survey.regions.rows[0].to_string().ends_with(row), "{survey}");
    assert_eq!((survey.ok, survey.is_whole), (true, false));

    let survey = while_replacing([None, None, Some(0), Some(0), Some(0)]);
    assert!(survey.regions.rows[0].to_string().contains("2/4\tNO QUORUM; server 0 "), "{survey}");
    let boasting_newcomer = while_replacing([None, Some(0), Some(0), Some(0), Some(1)]);
    assert!(!boasting_newcomer.is_whole);
}

#[test]
fn a_leavers_key_and_a_liar_do_not_bring_back_a_roster_that_is_over() {
    let survey = while_replacing([Some(0), None, Some(0), Some(1), None]);
    assert!(survey.regions.rows[0].to_string().ends_with("2/4\tNO QUORUM"), "{survey}");
    // Nor does a mate that lags help them, if more than f have made the change.
    let survey = while_replacing([Some(0), Some(1), Some(0), Some(0), Some(1)]);
    assert!(
        survey.regions.rows[0].to_string().ends_with("server 4 (agency-0)\t0\t4/4\t"),
        "{survey}"
    );
    assert!(while_replacing([None, Some(1), Some(1), Some(1), Some(1)]).is_whole);
}

#[test]
fn a_large_world_shows_only_what_is_wrong_in_ranges() {
    let world = Fixture::grid(10, 10, 1).world;
    let survey = |spoil: &dyn Fn(ServerId, &mut ReplicaStatus)| {
        let says = |server| {
            let replica = |region| {
                let mut said = ReplicaStatus { region, ..replica_status(100, 0) };
                spoil(server, &mut said);
                said
            };
            let replicas = world.region_ids().map(replica).collect();
            (server, Some(Report { replicas, ..committing().unwrap() }))
        };
        let reports = Vec::from_iter(world.edition().server_ids().map(says));
        Survey::new(&world, world.first_entry(), Tick(100), &reports)
    };
    let mut calm = survey(&|_, _| {});
    let text = calm.regions.to_string();
    assert!(text.starts_with("100 of 100 regions answer, with 500 entities"), "{text}");
    assert_eq!(text.lines().count(), 2, "{text}");
    calm.regions.is_summed_up = false;
    assert_eq!(calm.regions.to_string().lines().count(), 101);

    let unwell = survey(&|server, said| match said.region.0 {
        0..20 if server == ServerId(3) => said.standing = Standing::Rejoining,
        30..40 => {
            said.stall = stalled(12, StallReason::NoProposal).unwrap().replicas.remove(0).stall
        }
        77 => said.tick = Tick(50),
        _ => {}
    });
    let text = unwell.to_string();
    for expected in [
        "69 have nothing to report",
        "\n0\t3/4\t0 to 19: server 3 (agency-3) is rejoining\n",
        "\t30 to 39: STALLED (no proposal)\n",
        "\n50\t4/4\t77: LATE\n",
        "STALLED: regions 30 to 39 have committed nothing for 12 s",
    ] {
        assert_eq!(text.matches(expected).count(), 1, "{expected} in {text}");
    }
    assert_eq!(serde_json::to_value(&unwell).unwrap()["regions"].as_array().unwrap().len(), 100);
}
