//! `baton record`.

mod recording_client;

use std::{fmt, path::PathBuf, process::ExitCode, sync::atomic::Ordering};

use anyhow::{Result, ensure};
use baton_audit::{Coverage, ENTRIES_FILE, Recorder, Spans};
use baton_protocol::{Domain, Hash, Tick};
use baton_setup::WorldFolder;
use recording_client::RecordingClient;
use serde::Serialize;

use crate::{
    connection::Connection,
    output::{Output, exit_code},
    stop,
};

/// Keep a running world's certified history, for audit, custody and export
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton record kept --world town

It begins as far back as the servers keep ticks, which is genesis for a world's first minutes, and
runs until SIGTERM or Ctrl-C. It waits for regions that are down, and warns of those that are
silent for --timeout. A recording can be read while it grows, and after a crash. Run the same
command again to go on with it, while the servers still have the ticks that it lacks. `baton status`
warns before they drop those, unless the recording has reached its --until.

Exits with 1 if no tick was recorded in every region.")]
pub struct RecordCommand {
    /// A new folder for the recording, or one to go on with
    folder: PathBuf,
    /// Begin at the last checkpoint up to this tick, or else at the oldest that is kept
    #[arg(long, default_value = "0", value_name = "TICK")]
    from: Tick,
    /// Stop once every region has reached this tick
    #[arg(long, value_name = "TICK")]
    until: Option<Tick>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Recorded {
    /// The first and the last tick that every region has.
    ticks: Option<[Tick; 2]>,
    evidence: usize,
}

impl RecordCommand {
    pub fn run(self) -> Result<ExitCode> {
        let until = self.until.unwrap_or(Tick::NEVER);
        ensure!(self.from < until, "--until must be later than --from");
        let (world, key) = self.connection.credentials()?;
        let stopping = stop::flag()?;

        let folder = WorldFolder::new(&self.folder);
        let (recorder, spans) = if self.folder.join(ENTRIES_FILE).exists() {
            Recorder::resume(&world, &self.folder)?
        } else {
            let is_new = !folder.world_file().exists();
            ensure!(is_new, "{} is in use: a recording needs a new folder", self.folder.display());
            (Recorder::create(&world, &self.folder, Coverage::Passive)?, Spans::new())
        };
        if !folder.world_file().exists() {
            folder.write_world(&world)?;
        }

        let mut recording_client = RecordingClient::new(
            world,
            &key,
            (self.id()?, recorder, spans),
            self.from,
            self.connection.timeout,
        )?;
        while !stopping.load(Ordering::Relaxed) && !recording_client.is_over() {
            recording_client.turn()?;
            if recording_client.ticks().is_some_and(|[_, to]| to >= until) {
                recording_client.end_for_good();
            }
        }
        recording_client.take_leave()?;
        let recorded =
            Recorded { ticks: recording_client.ticks(), evidence: recording_client.evidence() };
        recording_client.finish()?;
        self.output.show(&recorded)?;
        Ok(exit_code(recorded.ticks.is_some()))
    }

    /// It is the same for every run that goes on with this recording.
    fn id(&self) -> Result<u64> {
        let path = self.folder.canonicalize()?;
        let hash = Hash::of_bytes(Domain::Recording, path.as_os_str().as_encoded_bytes());
        Ok(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
    }
}

impl fmt::Display for Recorded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.ticks {
            Some([first, last]) => write!(f, "ticks {first} to {last} are recorded")?,
            None => write!(f, "no tick is recorded in every region")?,
        }
        writeln!(f, ", with {} proofs of misbehaviour", self.evidence)
    }
}
