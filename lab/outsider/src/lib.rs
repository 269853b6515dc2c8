//! An independent check of Baton's promises. `README.md` lists them.
//!
//! [`play`] runs four worlds of real servers under load and faults, and keeps a [`RunRecord`] of
//! what their clients sent and got back. [`judge`] holds a record against each [`Promise`], with
//! the world file and nothing else. [`doctor()`] shows that the judge can fail.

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

use crate::{
    faults::{attacked, besieged, by_hand, drilled},
    stage::Stage,
};
pub use crate::{
    judge::judge,
    promise::{Finding, Promise, Verdict},
    record::RunRecord,
    stage::Programs,
};

/// The folder of the world whose plain servers this crate kills, pauses and damages itself.
pub const BY_HAND: &str = "by-hand";
/// The folder of the world whose servers lie, split and lose power, which takes the drill's.
pub const DRILLED: &str = "drilled";
/// The folder of the world in which the same agencies are rogue throughout, and faults overlap.
pub const BESIEGED: &str = "besieged";
/// The folder of the world in which agencies try to stop the groups, or to wear them out.
pub const ATTACKED: &str = "attacked";

/// Each kind of fault once takes under three minutes, and a few waits may use up all their patience.
const OVERTIME_MAX: Duration = Duration::from_secs(600);

/// Plays the worlds in `folder`, three at a time. Faults go on for `duration`, or for as much longer
/// as it takes to do each kind once. If a world never ends, this ends the process with 2.
pub fn play(programs: &Programs, folder: &Path, seed: u64, duration: Duration) -> Result<()> {
    let act = |name: &str, play: fn(&Stage, Duration) -> Result<()>| {
        let stage = Stage::new(programs, &folder.join(name), seed, name == ATTACKED)?;
        play_within(&stage, 2 * duration + OVERTIME_MAX, || play(&stage, duration))
    };
    thread::scope(|scope| {
        let drilled =
            scope.spawn(|| act(DRILLED, drilled::play).and(act(ATTACKED, attacked::play)));
        let besieged = scope.spawn(|| act(BESIEGED, besieged::play));
        let by_hand = act(BY_HAND, by_hand::play);
        let others = [drilled, besieged].map(|world| world.join().expect("playing does not panic"));
        others.into_iter().fold(by_hand, Result::and)
    })
}

/// Plays one world and saves its record, also if it fails or outlasts the `limit`.
fn play_within(stage: &Stage, limit: Duration, play: impl FnOnce() -> Result<()>) -> Result<()> {
    let folder = stage.folder.display();
    let overdue = || {
        eprintln!("outsider: the world in {folder} is not over after {limit:?}");
        stage.save_record().unwrap_or_else(|error| eprintln!("outsider: {error:#}"));
        process::give_up()
    };
    let played = process::within(limit, play, overdue);
    stage.save_record()?;
    played.with_context(|| format!("the world in {folder} could not be played"))
}

/// Falsifies the records that [`play`] left in `folder`. Returns each forgery, with how the judge
/// described it if that added a breach of the right promise.
pub fn doctor(folder: &Path) -> Result<Vec<(&'static str, Option<String>)>> {
    let read = |name| RunRecord::read(&folder.join(name));
    let (by_hand, attacked) = (read(BY_HAND)?, read(ATTACKED)?.without_reads());
    let (general, of_attacks) = rayon::join(
        || doctor::try_each(&by_hand, doctor::OF_ANY_WORLD),
        || doctor::try_each(&attacked, doctor::OF_ATTACKS),
    );
    Ok([general, of_attacks].concat())
}

/// Judges the records that [`play`] left in `folder`.
pub fn check(folder: &Path) -> Result<Verdict> {
    let judged = |name| RunRecord::read(&folder.join(name)).map(|record| (name, judge(&record)));
    let worlds: Result<Vec<_>> =
        [BY_HAND, DRILLED, BESIEGED, ATTACKED].into_par_iter().map(judged).collect();
    let mut verdict = Verdict::default();
    for (name, theirs) in worlds? {
        verdict.add(name, theirs);
    }
    Ok(verdict)
}
