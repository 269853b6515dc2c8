use baton_client::Conviction;
use baton_protocol::testing::{Fixture, replica_status};

use super::*;

fn report(standing: Standing, tick: u32, held: u64) -> Report {
    let replica = ReplicaStatus { standing, ..replica_status(tick, held) };
    Report { replicas: vec![replica], convictions: Vec::new(), false_evidence: 0 }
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
    let reports = Vec::from_iter(fixture.world.server_ids().zip(reports));
    let survey = Survey::new(&fixture.world, Tick(100), &reports);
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

/// The row of region 0, when its four servers say this.
fn row(reports: [Option<Report>; 4]) -> String {
    let world = Fixture::grid(2, 1, 1).world;
    let reports = Vec::from_iter(world.server_ids().zip(reports));
    Survey::new(&world, Tick(100), &reports).regions[0].to_string()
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
            said.borders[0].frozen = true;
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
