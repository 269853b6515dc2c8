//! An independent check of Baton's promises. `README.md` lists them.
//!
//! [`play`] runs three worlds of real servers under load and faults, and keeps a [`RunRecord`] of
//! what their clients sent and got back. [`judge`] holds a record against each [`Promise`], with
//! the world file and nothing else. [`doctor`] shows that the judge can fail.

mod clients;
mod doctor;
mod faults;
mod judge;
mod process;
mod promise;
mod record;
mod stage;

use std::{path::Path, thread, time::Duration};

use anyhow::{Context, Result};
use rayon::prelude::*;

pub use crate::{
    doctor::doctor,
    judge::judge,
    promise::{Promise, Verdict},
    record::RunRecord,
    stage::Programs,
};
use crate::{
    faults::{besieged, by_hand, drilled},
    stage::Stage,
};

/// The folder of the world whose plain servers this crate kills, pauses and damages itself.
pub const BY_HAND: &str = "by-hand";
/// The folder of the world whose servers lie, split and lose power, which takes the drill's.
pub const DRILLED: &str = "drilled";
/// The folder of the world in which the same agencies are rogue throughout, and faults overlap.
pub const BESIEGED: &str = "besieged";

/// Plays the worlds side by side, in `folder`. Faults go on for `duration`, or for as much longer
/// as it takes to do each kind once.
pub fn play(programs: &Programs, folder: &Path, seed: u64, duration: Duration) -> Result<()> {
    let act = |name: &str, play: fn(&Stage, Duration) -> Result<()>| {
        let stage = Stage::new(programs, &folder.join(name), seed)?;
        let played = play(&stage, duration);
        stage.save_record()?;
        played.with_context(|| format!("the {name} world could not be played"))
    };
    thread::scope(|scope| {
        let drilled = scope.spawn(|| act(DRILLED, drilled::play));
        let besieged = scope.spawn(|| act(BESIEGED, besieged::play));
        let by_hand = act(BY_HAND, by_hand::play);
        let others = [drilled, besieged].map(|world| world.join().expect("playing does not panic"));
        others.into_iter().fold(by_hand, Result::and)
    })
}

/// Judges the records that [`play`] left in `folder`.
pub fn check(folder: &Path) -> Result<Verdict> {
    let judged = |name| RunRecord::read(&folder.join(name)).map(|record| (name, judge(&record)));
    let worlds: Result<Vec<_>> = [BY_HAND, DRILLED, BESIEGED].into_par_iter().map(judged).collect();
    let mut verdict = Verdict::default();
    for (name, theirs) in worlds? {
        verdict.add(name, theirs);
    }
    Ok(verdict)
}
