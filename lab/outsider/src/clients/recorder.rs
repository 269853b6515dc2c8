//! An agency that keeps the exercise with `baton record`, and reads it back afterwards.

use std::{fs, process::Command};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use crate::{
    process::{Process, eventually},
    record::Fact,
    stage::Stage,
};

const EXPORT_EVERY_TICKS: &str = "199";

pub fn start(stage: &Stage) -> Result<Process> {
    Process::start(stage.baton("record").arg(stage.folder.join("kept")), &stage.log("recorder"))
}

pub fn finish(stage: &Stage, recorder: Process) {
    stage.note(Fact::Exported(read_back(stage, recorder).map_err(|error| format!("{error:#}"))));
}

fn read_back(stage: &Stage, mut recorder: Process) -> Result<String> {
    ensure!(recorder.ended().is_none(), "the recorder gave up");
    recorder.signal(Signal::TERM);
    eventually(|| recorder.ended().is_some());
    ensure!(recorder.ended().is_some_and(|end| end.success()), "the recorder did not end well");
    let (kept, tracks) = (stage.folder.join("kept"), stage.folder.join("tracks.geojson"));
    let audited = succeed(stage.baton("audit").arg(&kept))?;
    // No client here uses an id twice, so one that turns up again has been replayed.
    ensure!(!audited.contains("reused ids"), "{audited}");
    succeed(stage.baton("export").arg(&kept).arg(&tracks).args(["--every", EXPORT_EVERY_TICKS]))?;
    Ok(fs::read_to_string(tracks)?)
}

/// Returns what it printed.
fn succeed(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{command:?}: {said}");
    Ok(said)
}
