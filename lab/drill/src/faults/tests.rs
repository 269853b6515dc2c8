use baton_protocol::ServerId;

use super::*;
use crate::{
    Draft, Stage,
    scenario::tests::{scenario, stage},
};

fn fault(at_s: u32, rest: &str) -> String {
    format!("[[fault]]\nat_s = {at_s}\nfor_s = 2\n{rest}\n")
}

/// The schedule at this many seconds after the warm-up, with server 2 leading everywhere.
fn played(stage: &Stage, at_s: f64) -> Schedule<'_> {
    let mut schedule = Schedule::new(stage, i64::MIN);
    let now_us = stage.unix_us(stage.scenario.elapsed(at_s));
    while !schedule.advance(now_us, |_| ServerId(2)).is_empty() {}
    schedule
}

fn deaf_to(stage: &Stage, at_s: f64) -> Vec<Vec<u16>> {
    let schedule = played(stage, at_s);
    let orders = |me| Orders::for_server(me, &stage.scenario, &stage.world, &schedule.on());
    stage
        .world
        .edition()
        .server_ids()
        .map(|me| orders(me).deaf_to.iter().map(|s| s.0).collect())
        .collect()
}

#[test]
fn a_server_is_baton_serve_unless_it_may_be_given_orders() {
    let plain = |tables: &str| {
        let stage = stage(tables, &[]);
        let plain =
            stage.world.edition().server_ids().filter(|me| Orders::unneeded_for(*me, &stage));
        Vec::from_iter(plain.map(|server| server.0))
    };
    let to_server_1 = |harm: &str| fault(1, &format!("{harm}\nwho = {{ servers = [1] }}"));
    assert_eq!(plain(&to_server_1("do = 'kill'")), [0, 1, 2, 3]);
    for harm in ["do = 'lie'\nhow = 'slow'", "do = 'power_loss'", "do = 'skew'\nskew_ms = 50"] {
        assert_eq!(plain(&to_server_1(harm)), [0, 2, 3], "{harm}");
    }
    assert!(plain(&to_server_1("do = 'split'")).is_empty());
    assert!(plain("[network]\nrtt_ms = 10\njitter_ms = 0\n").is_empty());
    assert_eq!(plain("[network]\nrtt_ms = 10\nagency_mbit_s = 9\n[disk]\nsync_ms = 2").len(), 4);
    let whoever_leads = fault(1, "do = 'lie'\nhow = 'slow'\nwho = { leader_of = [1, 0] }");
    assert!(plain(&whoever_leads).is_empty());
}

#[test]
fn splits_overlap_and_a_one_way_split_still_hears() {
    let first = fault(1, "do = 'split'\nwho = { servers = [0, 1] }");
    let second = fault(2, "do = 'split'\none_way = true\nwho = { servers = [0] }");
    let stage = stage(&(first + &second), &[]);
    assert_eq!(deaf_to(&stage, 1.5), [vec![2, 3], vec![2, 3], vec![0, 1], vec![0, 1]]);
    assert_eq!(deaf_to(&stage, 2.5), [vec![2, 3], vec![0, 2, 3], vec![0, 1], vec![0, 1]]);
    assert_eq!(deaf_to(&stage, 3.5), [vec![], vec![0], vec![0], vec![0]]);
    assert!(deaf_to(&stage, 4.0).iter().all(Vec::is_empty));
}

#[test]
fn liars_know_each_other_and_together_can_take_a_quorum() {
    let first = fault(1, "do = 'lie'\nhow = 'slow'\nwho = { leader_of = [1, 0] }");
    let stage = stage(&(first + &fault(2, "do = 'lie'\nhow = 'forge'\nwho = { agency = 3 }")), &[]);
    let quorum = |at_s| {
        quorum_side(
            &stage.world,
            stage.world.edition().group(RegionId(0)),
            played(&stage, at_s).on().into_iter(),
        )
    };
    assert_eq!(quorum(1.5), Some([0, 1, 3].map(ServerId).into()));
    assert_eq!(quorum(2.5), None);
    let orders =
        Orders::for_server(ServerId(2), &stage.scenario, &stage.world, &played(&stage, 2.5).on());
    let [lie] = &orders.lies[..] else { panic!("{orders:?}") };
    assert_eq!((lie.fault, lie.target), (0, Some(RegionId(1))));
    assert_eq!(lie.accomplices, [ServerId(2), ServerId(3)].into());
}

#[test]
fn a_share_of_regions_is_met_within_five_points_or_refused() {
    let split = |share| fault(1, &format!("do = 'split'\nwho = {{ share_of_regions = {share} }}"));
    for (regions, servers) in [("[16, 13]", 40), ("[6, 4]", 12), ("[8, 8]", 24), ("[8, 6]", 16)] {
        for share in [0.1, 0.2, 0.3, 0.4, 0.5, 0.75] {
            let sets = [format!("world.regions={regions}"), format!("world.servers={servers}")];
            let stage = stage(&split(share), &[&sets[0], &sets[1], "world.agencies=12"]);
            let who = stage.cast[0].as_ref().unwrap();
            let has_quorum =
                |group: &&[ServerId]| group.iter().filter(|s| who.contains(s)).count() >= 3;
            let regions = stage.world.regions();
            let got = stage.world.edition().groups().filter(has_quorum).count() as f64
                / regions.len() as f64;
            assert!((got - share).abs() < 0.0501, "{got} for {share} on {servers} servers");
        }
    }
    let one_group = Draft::new(scenario(&split(0.3), &[]).unwrap(), |_| false);
    assert!(one_group.is_err_and(|error| error.to_string().starts_with("fault.0.who")));
}

#[test]
fn a_later_fault_is_meant_for_a_servers_successor_too_once_that_is_a_member() {
    let kill = |at_s, who| fault(at_s, &format!("do = 'kill'\nwho = {{ {who} }}"));
    let faults = kill(1, "agency = 1") + &kill(5, "agency = 1") + &kill(5, "servers = [1]");
    let stage = stage(&(faults + "[[amend]]\nat_s = 2\ndo = 'replace'\nwho = { agency = 1 }"), &[]);
    let ids = |servers: &BTreeSet<ServerId>| Vec::from_iter(servers.iter().map(|it| it.0));
    assert_eq!([0, 1, 2].map(|n| ids(&stage.candidates(n))), [vec![1], vec![1, 4], vec![1]]);
    assert_eq!(ids(&played(&stage, 6.0).episodes()[1].who), [1], "it was never enacted");
}
