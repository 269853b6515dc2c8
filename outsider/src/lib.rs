//! An independent check of Baton's promises. `README.md` lists them.
//!
//! [`play`] runs two worlds of real servers under load and faults, and keeps a [`Record`] of what
//! their clients sent and got back. [`judge`] holds a record against each [`Promise`], with the
//! world file and nothing else. [`doctor`] shows that the judge can fail.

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

pub use crate::{
    doctor::doctor,
    judge::judge,
    promise::{Promise, Verdict},
    record::Record,
};
use crate::{
    faults::{by_hand, drilled},
    stage::Stage,
};

/// The folder of the world whose plain servers this crate kills, pauses and damages itself.
pub const BY_HAND: &str = "by-hand";
/// The folder of the world whose servers lie, split and lose power, which takes the drill's.
pub const DRILLED: &str = "drilled";

/// Plays both worlds side by side, in `folder`. Faults go on for `duration`, or for as much longer
/// as it takes to do each kind once.
pub fn play(baton: &Path, folder: &Path, seed: u64, duration: Duration) -> Result<()> {
    let act = |name: &str, play: fn(&Stage, Duration) -> Result<()>| {
        let stage = Stage::new(baton, &folder.join(name), seed)?;
        let played = play(&stage, duration);
        stage.save_record()?;
        played.with_context(|| format!("the {name} world could not be played"))
    };
    thread::scope(|scope| {
        let drilled = scope.spawn(|| act(DRILLED, drilled::play));
        act(BY_HAND, by_hand::play).and(drilled.join().expect("playing does not panic"))
    })
}

/// Judges the records that [`play`] left in `folder`.
pub fn check(folder: &Path) -> Result<Verdict> {
    let mut verdict = Verdict::default();
    for name in [BY_HAND, DRILLED] {
        verdict.add(name, judge(&Record::read(&folder.join(name))?));
    }
    Ok(verdict)
}
