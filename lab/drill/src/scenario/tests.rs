use std::{fs, path::Path};

use baton_setup::FileError;

use super::*;
use crate::{Draft, Stage};

const BASE: &str = r#"name = "test"
seed = 1
warmup_s = 1
duration_s = 10
[world]
regions = [3, 2]
region_size_m = 100
tick_hz = 20
f = 1
agencies = 4
servers = 4
"#;

pub const WALKERS: &str = r#"[[crowd]]
name = "walkers"
kind = "person"
count = 600
speed_mps = [1, 2]
motion = "wander"
turn_s = 3
"#;

/// A small world with more tables after it, from line 12 on.
pub fn scenario(more: &str, sets: &[&str]) -> Result<Scenario, FileError> {
    let overrides: Vec<Override> = sets.iter().map(|set| set.parse().unwrap()).collect();
    Scenario::parse(Path::new("t.toml"), &format!("{BASE}{more}"), &overrides)
}

/// It starts at Unix time 0.
pub fn stage(more: &str, sets: &[&str]) -> Stage {
    let scenario = scenario(more, sets).unwrap();
    let addresses = vec!["localhost:1".to_owned(); scenario.world.servers.into()];
    Draft::new(scenario, |_| false).unwrap().0.open(0, addresses).unwrap()
}

fn error(more: &str, sets: &[&str]) -> String {
    scenario(more, sets).unwrap_err().to_string()
}

#[test]
fn every_scenario_in_the_project_is_sound() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = files.filter(|path| !path.ends_with("README.md"));
    let scenarios = Vec::from_iter(files.map(|path| Scenario::read(&path, &[])));
    assert!(scenarios.len() >= 8);
    let errors = Vec::from_iter(scenarios.into_iter().filter_map(|it| Some(it.err()?.to_string())));
    assert_eq!(errors, [""; 0]);
}

#[test]
fn the_documented_example_is_sound() {
    let page = include_str!("../../../../scenarios/README.md");
    let (_, rest) = page.split_once("```toml\n").unwrap();
    let (example, _) = rest.split_once("```").unwrap();
    assert_eq!(Scenario::parse(Path::new("example"), example, &[]).unwrap().faults.len(), 1);
}

#[test]
fn an_error_names_the_file_the_line_and_the_key() {
    let fault = |rest: &str| format!("[[fault]]\nat_s = 1\n{rest}");
    let cases = [
        ("colour = 1".to_owned(), "t.toml:12: world.colour: unknown field"),
        ("agency_names = ['a', 'b', 'c', '../d']".to_owned(), "t.toml:12: world.agency_names"),
        ("agency_names = ['a', 'b', 'c', 'a']".to_owned(), "t.toml:12: world.agency_names:"),
        ("limits = { open_ticks = 0 }".to_owned(), "t.toml:12: world.limits.open_ticks: must be"),
        (WALKERS.replace("600", "-1"), "t.toml:15: crowd.0.count:"),
        (WALKERS.replace("[1, 2]", "[2, 1]"), "t.toml:16: crowd.0.speed_mps:"),
        (WALKERS.replace("[1, 2]", "[nan, 1]"), "t.toml:16: crowd.0.speed_mps:"),
        (WALKERS.replace("wander", "flee"), "t.toml:12: crowd.0.point_m: is needed"),
        (WALKERS.repeat(2), "t.toml:20: crowd.1.name:"),
        ("[[commands]]\ncrowd = 'x'\nper_s = 1".to_owned(), "t.toml:13: commands.0.crowd:"),
        (fault("do = 'melt'\nwho = 'all'"), "t.toml:14: fault.0.do: unknown variant"),
        (fault("do = 'lie'\nwho = 'all'"), "t.toml:12: fault.0.how: is needed"),
        (fault("do = 'kill'\nwho = 'any'"), "t.toml:15: fault.0.who: invalid value"),
        (fault("do = 'kill'\nwho = { boss = 1 }"), "t.toml:15: fault.0.who.boss: unknown"),
        (fault("do = 'kill'\nwho = { leader_of = [3, 0] }"), "t.toml:15: fault.0.who.leader_of:"),
        (fault("do = 'kill'\nwho = { agency = 0, servers = [1] }"), "t.toml:15: fault.0.who:"),
        (fault("do = 'throttle'\nwho = 'all'"), "t.toml:12: fault.0.mbit_s: is needed"),
        (fault("do = 'starve'\nwho = 'all'"), "t.toml:12: fault.0.cores: is needed"),
        (fault("do = 'starve'\nwho = 'all'\ncores = 0"), "t.toml:16: fault.0.cores: must be"),
        (fault("do = 'starve'\nwho = 'all'\ncores = 1\nshare = 1"), "t.toml:17: fault.0.share:"),
        (fault("do = 'kill'\nwho = 'all'\nshare = 1"), "t.toml:16: fault.0.share: goes only"),
        (fault("do = 'slow_disk'\nwho = 'all'"), "t.toml:12: fault.0.sync_ms: is needed"),
        (fault("do = 'lose'\nwho = 'all'\npercent = 101"), "t.toml:16: fault.0.percent: must"),
        (fault("do = 'distance'\nwho = 'all'\nrtt_ms = nan"), "t.toml:16: fault.0.rtt_ms: must"),
        (
            "[[amend]]\nat_s = 1\ndo = 'expel'\nwho = { agency = 1 }\n".repeat(2),
            "t.toml:19: amend.1.who.agency: has been expelled by then",
        ),
        ("[[amend]]\nat_s = 1\ndo = 'replace'".to_owned(), "t.toml:12: amend.0.who: must name"),
        (
            "[[amend]]\nat_s = 1\ndo = 'replace'\nwho = { servers = [1] }\n".repeat(2),
            "t.toml:19: amend.1.who.servers: names a server that has been replaced",
        ),
        ("[network]\nagency_mbit_s = 0".to_owned(), "t.toml:13: network.agency_mbit_s: must be"),
        ("[disk]\nsync_ms = -1".to_owned(), "t.toml:13: disk.sync_ms: must be"),
        ("[expect]\n'faults.0.acts' = { min = 1 }".to_owned(), "t.toml:13: expect.faults.0.acts:"),
        (
            "[[stampede]]\nfrom = [0, 0]\nto = [2, 0]\nper_s = 1\nat_s = 0\nfor_s = 1".to_owned(),
            "t.toml:14: stampede.0.to:",
        ),
    ];
    for (more, start) in cases {
        let error = error(&more, &[]);
        assert!(error.starts_with(start), "{error:?} should start with {start:?}");
    }
}

#[test]
fn set_reaches_any_key_and_answers_for_its_own_mistakes() {
    let sets = ["seed=9", "name=two words", "crowd.walkers.count=5", "network.rtt_ms=3"];
    let changed = scenario(WALKERS, &sets).unwrap();
    assert_eq!((changed.seed, &*changed.name, changed.crowds[0].count), (9, "two words", 5));
    assert_eq!(changed.network.unwrap().rtt_ms, 3.0);
    let bounded = scenario("", &[r#"expect."handoff_ms.p99".max=7"#]).unwrap();
    assert_eq!(bounded.expect["handoff_ms.p99"].max, Some(7.0));

    assert!(error("", &["world.servers=3"]).starts_with("t.toml: --set world.servers: f = 1"));
    assert!(error("", &["world.sevrers=4"]).starts_with("t.toml: --set world.sevrers: unknown"));
    assert!(error(WALKERS, &["crowd.1.count=4"]).contains("the list has no `1`"));
    assert!(error("", &["world.f=2"]).starts_with("t.toml:10: world.agencies:"));
}

#[test]
fn rows_with_their_own_widths_tile_the_world() {
    let stage = stage("widths_by_row_m = [[10, 20, 270], [150, 100, 50]]", &[]);
    let neighbours = stage.world.neighbours(stage.map.region([0, 1]));
    assert_eq!(neighbours, [[0, 0], [1, 0], [2, 0], [1, 1]].map(|cell| stage.map.region(cell)));
    assert!(error("widths_by_row_m = [[1, 1, 1], [1, 1, 2]]", &[]).contains("as wide"));
}
