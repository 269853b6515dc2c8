//! Lies, splits, wrong clocks and power cuts, which only the drill's servers can do.
//!
//! The drill is used as a pair of hands. Its report is read only to learn which lies were really
//! told and whether a server crashed, and its verdict is ignored.

use std::{fmt::Write, fs, time::Duration};

use anyhow::{Context, Result};
use baton_protocol::{RegionId, ServerId};
use baton_transport::now;
use rand::{RngExt, seq::SliceRandom};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    clients::{self, Board},
    process::{Process, eventually, sleep_ms},
    record::Fact,
    stage::Stage,
};

const WARMUP_S: f64 = 3.0;
/// Between one set of liars and the next, so that they never add up to more than f.
const GAP_S: f64 = 0.6;
const LEADERS_LIES: [&str; 7] =
    ["silent", "slow", "censor", "equivocate", "duplicate", "erase", "seize"];
const ANYONES_LIES: [&str; 4] = ["replay", "forge", "mislead", "flood"];

struct Fault {
    name: String,
    at_s: f64,
    for_s: f64,
    /// Its other keys in the scenario.
    keys: String,
    /// What to put on record if it is done.
    fact: Option<Fact>,
}

pub fn play(stage: &Stage, duration: Duration) -> Result<()> {
    let seconds = duration.as_secs_f64().max(33.0);
    let faults: Vec<_> = lies(stage, seconds).into_iter().chain(mishaps(stage, seconds)).collect();
    let mut scenario =
        format!("name = \"outsider\"\nseed = 1\nwarmup_s = {WARMUP_S}\nduration_s = {seconds}\n");
    for Fault { at_s, for_s, keys, .. } in &faults {
        write!(scenario, "\n[[fault]]\nat_s = {at_s:.2}\nfor_s = {for_s:.2}\n{keys}\n")?;
    }
    let (file, report) = (stage.folder.join("faults.toml"), stage.folder.join("drill.json"));
    fs::write(&file, scenario)?;
    let log = stage.log("drill");
    let mut drill =
        Process::start(stage.baton("run").arg(file).arg("--report").arg(&report), &log)?;

    let attended = clients::attend(stage, &Board::new(stage), || {
        while now().unix_us < unix_us(stage, seconds + 1.0) {
            anyhow::ensure!(drill.ended().is_none(), "the drill ended: see {}", log.display());
            sleep_ms(100);
        }
        Ok(())
    });
    drill.signal(Signal::TERM);
    eventually(|| drill.ended().is_some());
    attended?;

    let report = fs::read(report).with_context(|| format!("no report: see {}", log.display()))?;
    let report: Value = serde_json::from_slice(&report)?;
    for (n, fault) in faults.into_iter().enumerate() {
        let lie = matches!(fault.fact, Some(Fact::Lie { .. }));
        let idle = if lie && report["faults"][n]["acts"] == 0 { " (no chance to)" } else { "" };
        stage.note(Fact::Fault(format!("{}{idle}", fault.name)));
        fault.fact.into_iter().for_each(|fact| stage.note(fact));
    }
    let problems = report["problems"].as_array().into_iter().flatten().filter_map(Value::as_str);
    let crash = problems.into_iter().find(|problem| problem.contains("by itself"));
    stage.note(Fact::Recovered(crash.map_or(Ok(()), |problem| Err(problem.to_owned()))));
    Ok(())
}

fn unix_us(stage: &Stage, at_s: f64) -> i64 {
    stage.world.start_unix_ms as i64 * 1_000 + ((WARMUP_S + at_s) * 1e6) as i64
}

/// Every lie in turn: by one region's leader or one whole agency, and f-1 more agencies.
fn lies(stage: &Stage, seconds: f64) -> Vec<Fault> {
    let (world, mut dice) = (&stage.world, stage.dice("lies"));
    let mut deck: Vec<_> = LEADERS_LIES.into_iter().chain(ANYONES_LIES).collect();
    deck.shuffle(&mut dice);
    let slot_s = seconds / deck.len() as f64;
    let mut faults = Vec::new();
    for (n, how) in deck.into_iter().enumerate() {
        let (at_s, for_s) = (n as f64 * slot_s, slot_s - GAP_S);
        let (since_us, until_us) = (unix_us(stage, at_s), unix_us(stage, at_s + for_s));
        let mut lie = |who: String, servers, leader_of| {
            let delay = if how == "slow" { "\ndelay_ms = 120" } else { "" };
            let keys = format!("do = \"lie\"\nhow = \"{how}\"\nwho = {{ {who} }}{delay}");
            let floods = how == "flood";
            let fact = Some(Fact::Lie { servers, leader_of, floods, since_us, until_us });
            faults.push(Fault { name: format!("lie: {how}"), at_s, for_s, keys, fact });
        };
        let mut agencies: Vec<_> = (0..world.agencies.len()).collect();
        agencies.shuffle(&mut dice);
        agencies.truncate(world.f());
        if LEADERS_LIES.contains(&how) {
            let region = RegionId(dice.random_range(0..world.regions.len() as u16));
            lie(format!("leader_of = [{region}, 0]"), Vec::new(), Some(region));
            agencies.pop();
        }
        for agency in agencies {
            let theirs = |server: &ServerId| world.servers[server.index()].agency.index() == agency;
            lie(format!("agency = {agency}"), world.server_ids().filter(theirs).collect(), None);
        }
    }
    faults
}

/// What may befall any number of servers, while others lie.
fn mishaps(stage: &Stage, seconds: f64) -> Vec<Fault> {
    const SLOT_S: f64 = 5.5;
    let (world, mut dice) = (&stage.world, stage.dice("mishaps"));
    let west: Vec<_> = (0..world.agencies.len()).collect();
    let mut deck =
        ["power loss", "power loss of some", "split", "one-way split", "any split", "skew"];
    let mut faults = Vec::new();
    for n in 0..(seconds / SLOT_S) as usize {
        if n % deck.len() == 0 {
            deck.shuffle(&mut dice);
        }
        let name = deck[n % deck.len()];
        let at_s = n as f64 * SLOT_S + dice.random_range(1.0..2.0);
        let mut some: Vec<_> = (0..world.servers.len()).collect();
        some.shuffle(&mut dice);
        some.truncate(dice.random_range(1..=world.group_size()));
        let skew_ms = if dice.random() { 2_000 } else { -2_000 };
        let keys = match name {
            "power loss" => "do = \"power_loss\"\nwho = \"all\"".to_owned(),
            "power loss of some" => format!("do = \"power_loss\"\nwho = {{ servers = {some:?} }}"),
            "split" => format!("do = \"split\"\nwho = {{ servers = {west:?} }}"),
            "one-way split" => {
                format!("do = \"split\"\none_way = true\nwho = {{ servers = {west:?} }}")
            }
            "any split" => format!("do = \"split\"\nwho = {{ servers = {some:?} }}"),
            _ => format!("do = \"skew\"\nskew_ms = {skew_ms}\nwho = {{ servers = {some:?} }}"),
        };
        let blackout = Fact::Blackout { at_us: unix_us(stage, at_s), power_lost: true };
        let fact = (name == "power loss").then_some(blackout);
        let for_s = if name.starts_with("power") { 0.8 } else { dice.random_range(2.0..3.0) };
        faults.push(Fault { name: name.to_owned(), at_s, for_s, keys, fact });
    }
    faults
}
