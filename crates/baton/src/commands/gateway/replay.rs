//! `baton gateway --replay`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use baton_audit::{Recording, recorded_schedule};
use baton_gateway::{
    Gateway, Replay, Role, Routes,
    axum::{Json, routing::get},
};
use baton_protocol::AgencyId;
use baton_setup::ExerciseTime;

use super::Opened;
use crate::{
    connection::Connection,
    injects::{Cues, History, Report, read_list},
    output::listed,
    recording_path::{OpenRecording, RecordingPath, cut_short_note},
    view::agency_name,
};

#[derive(clap::Args)]
#[command(next_help_heading = "Replay")]
pub struct ReplayOptions {
    /// Serve this recording, at any exercise time, in place of the running world. It needs no server
    #[arg(long, value_name = "RECORDING", conflicts_with = "countersign")]
    replay: Option<PathBuf>,
    /// Another recording of the same world, for the regions and ticks that the first lacks. It can be repeated
    #[arg(long, value_name = "FOLDER", requires = "replay")]
    with: Vec<PathBuf>,
    /// The agency's event list, for the map. It shows only the rows that had been played by the recording's end
    #[arg(long, value_name = "FILE", requires = "replay")]
    event_list: Option<PathBuf>,
    // Off by default. The same option in crates/baton/src/recording_path.rs says what it gains, why it
    // is off and when to turn it on. See journal/bugs/M162-another-worlds-recording.md.
    /// Believe the world file that is in the recording, in place of --world
    #[arg(long, requires = "replay")]
    its_own_world: bool,
    // Off by default, as the same option in crates/baton/src/recording_path.rs explains. See
    // journal/bugs/K35-old-modes-and-advisories.md.
    /// Read a recording that other users of this machine can read too
    #[arg(long, requires = "replay")]
    shared: bool,
}

impl ReplayOptions {
    /// `None` unless a replay was asked for.
    pub(super) fn open(self, connection: &Connection) -> Result<Option<Opened>> {
        let (Some(folder), identity) = (self.replay, &connection.identity) else { return Ok(None) };
        let mut path =
            RecordingPath::new(folder, self.with, identity.world.path().into(), self.its_own_world);
        path.shared = self.shared;
        let open = path.open()?;
        let (world, recording) = (&open.world, Recording::open(&open.world, open.source())?);
        recording.learn_amendments();
        let agency = identity.agency_in(&open.home, world)?;
        let replay = Replay::new(recording.clone(), agency)?;

        let [first, last] =
            [replay.ticks().start, replay.ticks().end].map(|it| ExerciseTime::of(world, it));
        let mut remarks =
            vec![format!("it replays {}, from {first} to {last}", path.folder.display())];
        remarks.extend(replay.gaps().iter().map(ToString::to_string));
        remarks.extend(recorded_schedule(&recording).doubt(replay.ticks().end));
        let unrecorded = Some(recording.unrecorded_regions()).filter(|it| !it.is_empty());
        remarks
            .extend(unrecorded.map(|it| format!("these regions are not recorded: {}", listed(it))));
        remarks.extend(recording.is_cut_short().then(|| cut_short_note(recording.unread_bytes())));
        // A recording's own folder is handed round, so it is no place for tokens, nor a source of them.
        let keeper = agency.filter(|_| !self.its_own_world);
        let tokens = keeper.map(|agency| open.home.tokens_folder(&agency_name(world, agency)));
        let mut routes = Routes::default();
        if let Some(list) = &self.event_list {
            let agency = agency.context("--event-list: say whose it is, with --agency")?;
            let played = Json(played(list, &open, agency, last)?);
            routes = routes.route(Role::View, "/v1/event-list", get(async move || played));
        }
        Ok(Some(Opened {
            gateway: Gateway::replaying(replay, connection.timeout),
            routes,
            tokens,
            remarks,
        }))
    }
}

fn played(
    list: &Path,
    open: &OpenRecording,
    agency: AgencyId,
    end: ExerciseTime,
) -> Result<serde_json::Value> {
    let OpenRecording { world, home, .. } = open;
    let folder = home.injects_folder(&agency_name(world, agency));
    let history = History::read(world, &folder)?;
    let list = read_list(list, (world, home), agency, &history, || {})?;
    let cues = Cues::open(world.id(), &folder)?;
    Ok(serde_json::to_value(Report::new(world, &list, &history, &cues).until(end))?)
}
