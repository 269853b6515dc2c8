//! Every lie in turn, by anyone, and meanwhile one mishap after another.

use std::time::Duration;

use anyhow::Result;
use baton_protocol::RegionId;
use rand::{RngExt, seq::SliceRandom};

use super::drill::{ANYONES_LIES, GAP_S, LEADERS_LIES, Script, f_agencies, some_servers};
use crate::stage::Stage;

pub fn play(stage: &Stage, duration: Duration) -> Result<()> {
    let seconds = duration.as_secs_f64().max(33.0);
    let mut script = Script::new(stage, seconds);
    lies(stage, &mut script, seconds);
    mishaps(stage, &mut script, seconds);
    script.play()
}

/// By one region's leader or one whole agency, and f-1 more agencies.
fn lies(stage: &Stage, script: &mut Script, seconds: f64) {
    let mut dice = stage.dice("lies");
    let mut deck: Vec<_> = LEADERS_LIES.into_iter().chain(ANYONES_LIES).collect();
    deck.shuffle(&mut dice);
    let slot_s = seconds / deck.len() as f64;
    for (n, how) in deck.into_iter().enumerate() {
        let span = n as f64 * slot_s..(n + 1) as f64 * slot_s - GAP_S;
        let mut agencies = f_agencies(stage, &mut dice);
        if LEADERS_LIES.contains(&how) {
            let region = RegionId(dice.random_range(0..stage.world.regions().len() as u16));
            script.leader_lies(how, &span, region);
            agencies.pop();
        }
        agencies.into_iter().for_each(|agency| script.agency_lies(how, &span, agency));
    }
}

/// What may befall any number of servers, while others lie.
fn mishaps(stage: &Stage, script: &mut Script, seconds: f64) {
    const SLOT_S: f64 = 5.5;
    let mut dice = stage.dice("mishaps");
    let west = stage.west();
    let mut deck =
        ["power loss", "power loss of some", "split", "one-way split", "any split", "skew"];
    for n in 0..(seconds / SLOT_S) as usize {
        if n % deck.len() == 0 {
            deck.shuffle(&mut dice);
        }
        let name = deck[n % deck.len()];
        let at_s = n as f64 * SLOT_S + dice.random_range(1.0..2.0);
        let (some, fast) = (some_servers(stage, &mut dice), dice.random());
        let for_s = if name.starts_with("power") { 0.8 } else { dice.random_range(2.0..3.0) };
        let span = at_s..at_s + for_s;
        match name {
            "power loss" => script.black_out(&span),
            "power loss of some" => script.harm("power_loss", &span, &some),
            "skew" => script.skew_any(&span, &some, fast),
            _ => {
                let side = if name == "any split" { &some } else { &west };
                script.split(&span, side, name == "one-way split");
                script.expect_halts(&span, side);
            }
        }
    }
}
