//! Servers' accounts of themselves, and what a group's add up to.

use baton_protocol::testing::replica_status;

use super::*;

fn account(replicas: Vec<ReplicaStatus>, evidence: Vec<Evidence>) -> Response {
    Response::Status(Box::new(ServerStatus {
        server: ServerId(0),
        council: None,
        caught_up_ticks: 0,
        has_second_store: true,
        evidence_left_out: None,
        closings: Vec::new(),
        replicas,
        evidence,
        full_links: Vec::new(),
    }))
}

/// The reports of servers 0 and 1, when these answers come.
fn survey(answers: &[(u16, Response)]) -> Vec<Option<Report>> {
    let mut bench = puppets();
    let ticket = bench.ask(|s, now| s.status(now, &[0, 1].map(ServerId), TIMEOUT)).unwrap();
    answers.iter().for_each(|(server, answer)| bench.say(*server, answer));
    let News::Status(_, reports) = bench.wait_for(ticket) else { panic!("no status") };
    reports.iter().map(|(_, report)| report.clone()).collect()
}

#[test]
fn a_report_is_of_the_server_that_sent_it_and_only_its_first_counts() {
    let at = |tick| account(vec![replica_status(tick, 0)], Vec::new());
    let reports = survey(&[(2, at(5)), (1, at(6)), (1, at(7))]);
    let [None, Some(report)] = &reports[..] else { panic!("{reports:?}") };
    assert_eq!(report.replicas, [replica_status(6, 0)]);
}

#[test]
fn a_server_reports_only_on_regions_in_which_it_has_a_seat() {
    let of = |region| ReplicaStatus { region, ..replica_status(5, 0) };
    let reports = survey(&[(0, account([MIDDLE, WEST, EAST].map(of).into(), Vec::new()))]);
    assert_eq!(reports[0].as_ref().unwrap().replicas, [of(WEST)]);
}

#[test]
fn evidence_convicts_only_if_it_holds_and_only_so_much_is_checked() {
    let good = puppets().fixture.equivocation(Seat(2));
    let Evidence::Equivocation(mut pair) = good.clone() else { panic!("an equivocation") };
    pair[1].seal.signature.0[3] ^= 1;
    let evidence = [vec![Evidence::Equivocation(pair); 3], vec![good; 2_000]].concat();
    let report = survey(&[(0, account(Vec::new(), evidence))]).remove(0).unwrap();
    assert_eq!((report.false_evidence, report.convictions.len()), (3, 1_021));
    assert!(report.convictions.iter().all(|it| it.servers == [ServerId(2)]));
}

/// What the west's servers add up to, each having said these things in turn.
fn progress(said: &[&[ReplicaStatus]]) -> (usize, Option<Progress>) {
    let world = Fixture::grid(2, 1, 1).world;
    let report = |replicas: &&[ReplicaStatus]| {
        Some(Report {
            replicas: replicas.to_vec(),
            council: None,
            caught_up_ticks: 0,
            has_second_store: true,
            convictions: Vec::new(),
            false_evidence: 0,
            lapsed: Vec::new(),
            full_links: Vec::new(),
        })
    };
    let reports = Vec::from_iter(world.edition().server_ids().zip(said.iter().map(report)));
    let group = GroupReport::all(&world, &reports).remove(0);
    (group.voting(), group.progress(&world))
}

#[test]
fn each_figure_of_a_region_needs_f_plus_one_servers_behind_it() {
    let claims: [fn(&mut ReplicaStatus); 6] = [
        |it| it.tick = Tick(99),
        |it| it.entities = 99,
        |it| it.leader_changes = 99,
        |it| it.borders[0].held = 1,
        |it| it.borders[0].overdue = true,
        |it| it.borders[0].severed = true,
    ];
    let calm = [replica_status(40, 0)];
    let truth = progress(&[&calm, &calm]).1.unwrap();
    assert_eq!((truth.tick, truth.entities, &truth.held_borders[..]), (Tick(40), 5, &[][..]));
    for claim in claims {
        let mut other = calm[0].clone();
        claim(&mut other);
        let twice = [other.clone(), other];
        assert_eq!(progress(&[&twice, &calm, &calm]).1.unwrap(), truth);
        assert_ne!(progress(&[&twice, &twice, &calm, &calm]).1.unwrap(), truth);
    }
    assert_eq!(progress(&[&[calm[0].clone(), calm[0].clone()]]), (1, None));
}

#[test]
fn a_border_is_shown_with_its_own_vouched_figures() {
    let mut busy = [replica_status(40, 3)];
    let border = BorderStatus { open: 2, ..busy[0].borders[0] };
    busy[0].borders =
        vec![BorderStatus { neighbour: EAST, held: 9, severed: true, ..border }, border];
    assert_eq!(progress(&[&busy, &busy]).1.unwrap().held_borders, [border]);
}

#[test]
fn a_leader_is_a_seat_that_f_plus_one_name() {
    let leader = |seats: &[u8]| {
        let names = |seat: &u8| [ReplicaStatus { leader: Seat(*seat), ..replica_status(40, 0) }];
        let said = Vec::from_iter(seats.iter().map(names));
        progress(&Vec::from_iter(said.iter().map(|it| &it[..]))).1.unwrap().leader
    };
    assert_eq!(leader(&[1, 2, 2, 3]), Some(ServerId(2)));
    assert_eq!([leader(&[1, 2, 3]), leader(&[9, 9])], [None; 2]);
}

#[test]
fn only_replicas_that_say_so_are_counted_as_voting() {
    let is = |standing| [ReplicaStatus { standing, ..replica_status(40, 0) }];
    let said = [Standing::Voting, Standing::Rejoining, Standing::CatchingUp].map(is);
    assert_eq!(progress(&[&said[0], &said[1], &said[2]]).0, 1);
    assert_eq!(progress(&[&said[0], &said[0], &said[2]]).0, 2);
}

#[test]
fn a_group_is_stalled_if_more_than_f_say_so_and_at_most_f_deny_it() {
    let world = Fixture::grid(2, 1, 2).world;
    let stall =
        Stall { seconds: 3, reason: StallReason::NoQuorum, round: Round(0), servers: vec![] };
    let (stalled, well) = (Some(stall), None);
    let verdict = |saying_so: usize, denying: usize| {
        let said = [vec![stalled.clone(); saying_so], vec![well.clone(); denying]].concat();
        let report = |stall| {
            let replicas = vec![ReplicaStatus { stall, ..replica_status(40, 0) }];
            Some(Report {
                replicas,
                council: None,
                caught_up_ticks: 0,
                has_second_store: true,
                convictions: Vec::new(),
                false_evidence: 0,
                lapsed: Vec::new(),
                full_links: Vec::new(),
            })
        };
        let reports =
            Vec::from_iter(world.edition().server_ids().zip(said.into_iter().map(report)));
        GroupReport::all(&world, &reports)[0].stall(&world)
    };
    let agreed = Some(GroupStall { seconds: 3, reason: Some(StallReason::NoQuorum) });
    assert_eq!([verdict(3, 0), verdict(3, 2), verdict(5, 2), verdict(7, 0)], [agreed; 4]);
    assert_eq!([verdict(2, 0), verdict(3, 3), verdict(4, 3), verdict(3, 4)], [None; 4]);
}

#[test]
fn evidence_that_a_server_has_sent_once_is_not_asked_for_again_and_stays_in_its_reports() {
    let (mut bench, server) = (puppets(), ServerId(0));
    let proofs = [1, 2].map(|seat| bench.fixture.equivocation(Seat(seat)));
    let answer = |count: usize, is_left_out: bool| {
        let Response::Status(mut status) = account(Vec::new(), proofs[..count].to_vec()) else {
            unreachable!()
        };
        let evidence = status.evidence_digest();
        if is_left_out {
            (status.evidence, status.evidence_left_out) = (Vec::new(), Some(evidence));
        }
        (Request::StatusAgain { evidence }, Response::Status(status))
    };
    let mut survey = |exchanges: &[(Request, Response)]| {
        let ticket = bench.ask(|s, now| s.status(now, &[server], TIMEOUT)).unwrap();
        for (question, answer) in exchanges {
            bench.run_ms(10);
            assert_eq!(bench.requests.pop(), Some((server, question.clone())));
            bench.say(0, answer);
        }
        let News::Status(_, reports) = bench.wait_for(ticket) else { panic!("no status") };
        reports[0].1.as_ref().unwrap().convictions.len()
    };
    assert_eq!(survey(&[(Request::Status, answer(1, false).1)]), 1);
    assert_eq!(survey(&[answer(1, true)]), 1);
    assert_eq!(survey(&[(answer(1, true).0, answer(2, false).1)]), 2);
    let stale = (answer(2, true).0, answer(1, true).1);
    assert_eq!(survey(&[stale, (Request::Status, answer(1, false).1)]), 1);
    assert_eq!(survey(&[(answer(1, true).0, answer(0, false).1)]), 0, "after a pardon");
}
