//! Servers that lie, with real keys over real sockets. That nobody honest is deposed is tested in
//! made-up time, in `drill/src/lies`: on a busy machine an honest leader can really be late.

use std::collections::BTreeSet;

use baton_protocol::{Event, RegionId};

use crate::drill::{Drill, Report, fault};

const LEADER: &str = "{ leader_of = [0, 0] }";

fn lie(at_s: u32, for_s: u32, how: &str, who: &str) -> String {
    fault(at_s, for_s, "lie", who) + &format!("how = '{how}'\n")
}

/// Each offence that is proven, with the servers and the agencies that it names.
fn convictions(report: &Report) -> BTreeSet<[String; 3]> {
    let all = report.0["audit"]["evidence"].as_array().unwrap().iter();
    all.map(|proof| ["offence", "servers", "agencies"].map(|key| proof[key].to_string())).collect()
}

fn replaces_a_leader(how: &str, offence: Option<&str>) {
    let report = Drill::new(&lie(0, 5, how, LEADER), &["duration_s=5"]).pass(&[]);
    assert!(report.figure("faults.0.leader_changes") >= 1.0, "{how}");
    assert!(report.figure("faults.0.replaced_ms") < 5_000.0, "{how}: only while it lied counts");

    let liar = report.figure("faults.0.servers.0");
    let named = [format!("[{liar}]"), format!(r#"["agency-{liar}"]"#)];
    let convictions = convictions(&report);
    assert!(convictions.iter().all(|[_, who @ ..]| *who == named), "{how}: {convictions:?}");
    if let Some(offence) = offence {
        assert!(convictions.iter().any(|[proven, ..]| proven.contains(offence)), "{how}");
    }
}

#[test]
fn a_leader_that_withholds_is_replaced() {
    replaces_a_leader("silent", None);
    replaces_a_leader("censor", None);
    let slow = lie(0, 5, "slow", LEADER) + "delay_ms = 1500\n";
    let report = Drill::new(&slow, &["duration_s=5"]).pass(&[]);
    assert!(report.figure("faults.0.leader_changes") >= 1.0);
    assert_eq!(convictions(&report), [].into());
}

#[test]
fn a_leader_that_steals_is_replaced_and_named() {
    for how in ["duplicate", "erase", "seize"] {
        replaces_a_leader(how, Some("false block"));
    }
}

#[test]
fn a_leader_that_equivocates_is_replaced_and_named() {
    replaces_a_leader("equivocate", Some("equivocation"));
}

#[test]
fn a_leader_that_proposes_what_it_cannot_prove_is_replaced() {
    replaces_a_leader("replay", None);
    replaces_a_leader("forge", None);
}

#[test]
fn clients_and_a_joiner_are_not_misled_and_outlast_a_flood() {
    let faults = lie(0, 5, "mislead", "{ servers = [0] }")
        + &fault(1, 1, "wipe", "{ servers = [1] }")
        + &lie(5, 3, "flood", "{ servers = [0] }");
    let report = Drill::new(&faults, &["duration_s=8"]).pass(&[]);
    assert_eq!(convictions(&report), [].into());
}

/// What each costs the honest servers is bounded in `scenarios/siege.toml`, and in made-up time in
/// `drill/tests/sieges`.
#[test]
fn the_world_outlasts_an_agency_that_attacks_with_its_server_and_its_client() {
    let sieges = ["wedge", "hoard", "grind"].iter().zip(0..);
    let faults: String = sieges.map(|(how, n)| lie(2 * n, 2, how, "{ agency = 0 }")).collect();
    let report = Drill::new(&faults, &["duration_s=6"]).pass(&[]);
    assert!(report.figure("faults.2.heal_ms") >= 0.0);
    assert_eq!(convictions(&report), [].into());
}

#[test]
fn f_liars_that_back_each_other_gain_nothing() {
    let faults = lie(0, 4, "seize", LEADER) + &lie(0, 4, "equivocate", "{ servers = [6] }");
    let report = Drill::new(&faults, &["world.f=2", "world.servers=7"]).pass(&[]);
    assert!(report.figure("faults.0.leader_changes") >= 1.0);
}

#[test]
fn more_than_f_colluders_fork_a_region_and_its_borders_are_severed() {
    // Only a proposer can offer two blocks, so the colluders include the region's first leader.
    let colluders = lie(0, 6, "equivocate", "{ servers = [0, 1] }");
    // Otherwise an honest server that was held up may learn of the other's block before it has committed its own.
    let cut = fault(0, 4, "split", "{ servers = [2, 3] }") + "within = true\n";
    let sets = ["duration_s=6", "world.servers=12", "world.regions=[3, 1]"];
    let drill = Drill::new(&(colluders + &cut), &sets);
    assert_eq!(drill.run(&[]), Some(1), "a fork breaks a promise");

    let report = drill.report("report.json");
    let liars = report.0["faults"][0]["servers"].to_string();
    let convictions = convictions(&report);
    let named = |[offence, servers, _]: &[String; 3]| offence.contains("fork") && *servers == liars;
    assert!(convictions.iter().any(named), "{convictions:?}");
    let severed = Event::BorderSevered(RegionId(0));
    assert!(drill.events(RegionId(1)).iter().any(|(_, event)| *event == severed));
}

/// With this delay a height is always under way. Whether they then manage a fork is a matter of luck.
#[test]
fn colluders_who_begin_in_the_middle_of_a_height_are_named_and_nobody_else_is() {
    let colluders = lie(0, 6, "equivocate", "{ servers = [0, 1] }") + "at_once = true\n";
    let sets = ["duration_s=6", "world.servers=12", "world.regions=[3, 1]", "network.rtt_ms=40"];
    let drill = Drill::new(&colluders, &sets);
    let code = drill.run(&[]);

    let report = drill.report("report.json");
    let convictions = convictions(&report);
    let is_guilty = |[_, servers, _]: &[String; 3]| ["[0]", "[1]", "[0,1]"].contains(&&**servers);
    assert!(!convictions.is_empty() && convictions.iter().all(is_guilty), "{convictions:?}");
    let has_forked = convictions.iter().any(|[offence, ..]| offence.contains("fork"));
    assert_eq!(code, Some(has_forked.into()), "{}", report.0["violations"]);
}

#[test]
fn liars_that_aim_at_first_locks_gain_nothing_while_their_mates_crash() {
    for how in ["divide", "confide"] {
        let faults = lie(0, 6, how, "{ servers = [0] }")
            + &fault(1, 1, "power_loss", "{ servers = [1, 2] }")
            + &fault(3, 1, "kill", "{ servers = [3] }");
        let report = Drill::new(&faults, &["duration_s=8", "network.rtt_ms=30"]).pass(&[]);
        assert!(report.figure("faults.0.acts") > 0.0, "{how}");
        assert!(convictions(&report).iter().all(|[_, servers, _]| servers == "[0]"), "{how}");
    }
}
