//! P7: the last f agencies attack with their servers and their clients together, in each of the ways
//! of `scenarios/siege.toml`. Before that, a split stalls one region while an operator asks for the
//! status. Then two leaders are caught lying, and the lead is pushed round their group until it would
//! come back to them.

use std::{thread, time::Duration};

use anyhow::Result;
use baton_protocol::RegionId;
use baton_transport::now;

use super::drill::{GAP_S, Script};
use crate::{process::sleep_ms, record::Fact, stage::Stage};

/// `bloat` is last, because the entities that it spawns go on for ever.
const ATTACKS: [&str; 4] = ["wedge", "grind", "hoard", "bloat"];
const ATTACK_S: f64 = 15.0;
/// What is begun this early in an attack must be finished before the attack stops.
const BEGUN_S: f64 = 2.0;

/// Its group has no server of the regions that the attackers lead at first, and `wedge` needs a leader.
const LIARS_REGION: RegionId = RegionId(1);
const PROVABLE_LIES: [&str; 2] = ["equivocate", "erase"];
const LIE_S: f64 = 1.5;
const PAUSE_S: f64 = 0.8;
/// A stall is reported after 3 s, which leaves time to ask several times.
const SPLIT_S: f64 = 9.0;

/// It takes the same time whatever the duration, since the record grows fast under `bloat`.
pub fn play(stage: &Stage, _: Duration) -> Result<()> {
    let lies_s = PROVABLE_LIES.len() as f64 * (LIE_S + GAP_S);
    let pauses = stage.world.group_size() + 1;
    let pauses_s = pauses as f64 * (PAUSE_S + GAP_S);
    let attacks_s = ATTACKS.len() as f64 * ATTACK_S;
    let mut script = Script::new(stage, SPLIT_S + lies_s + pauses_s + attacks_s);

    let mut at_s = 0.0;
    let mut next = |for_s: f64, gap_s: f64| {
        let span = at_s..at_s + for_s;
        at_s = span.end + gap_s;
        span
    };
    let split = next(SPLIT_S, 0.0);
    script.split(&split, &stage.west(), false);
    script.expect_halts(&split, &stage.west());
    for how in PROVABLE_LIES {
        script.leader_lies(how, &next(LIE_S, GAP_S), LIARS_REGION);
    }
    for _ in 0..pauses {
        script.pause_leader(&next(PAUSE_S, GAP_S), LIARS_REGION);
    }
    for how in ATTACKS {
        script.attack(how, &next(ATTACK_S - GAP_S, GAP_S), BEGUN_S, &stage.attackers());
    }
    let healed_us = script.unix_us(split.end);
    thread::scope(|scope| {
        let operator = scope.spawn(|| ask_for_status(stage, healed_us));
        script.play().and(operator.join().expect("asking does not panic"))
    })
}

fn ask_for_status(stage: &Stage, until_us: i64) -> Result<()> {
    while now().unix_us < until_us {
        let asked_us = now().unix_us;
        let output = stage.baton("status").args(["--json", "--timeout", "2"]).output()?;
        let (code, json) = (output.status.code(), String::from_utf8(output.stdout)?);
        stage.note(Fact::Surveyed { asked_us, code, json });
        sleep_ms(300);
    }
    Ok(())
}
