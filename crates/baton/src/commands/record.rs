//! `baton record`.

mod checkpoint_queue;
mod metrics;
mod place_file;
mod recording_client;
mod share;
mod track;

use std::{fmt, net::SocketAddr, path::PathBuf, process::ExitCode, sync::atomic::Ordering};

use anyhow::{Result, ensure};
use baton_audit::{Coverage, Recorder, Spans, is_recording};
use baton_console::OutcomeUnknown;
use baton_protocol::Tick;
use baton_setup::WorldFolder;
use metrics::Metrics;
use place_file::PlaceFile;
use recording_client::{RecordingClient, Task};
use serde::Serialize;
use share::Share;

use crate::{
    connection::Connection,
    output::{Output, exit_code, remark},
    parse::RegionList,
    stop,
};

/// Keep a running world's certified history, for audit, custody and export
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton record kept --world town
  baton record kept-2 --world state --share 2/4 --metrics 127.0.0.1:9402

It begins as far back as the servers keep ticks, which is genesis for a world's first minutes, and
runs until SIGTERM or Ctrl-C. It waits for regions that are down, and warns of those that are
silent for --timeout. A recording can be read while it grows, and after a crash. Run the same
command again to go on with it. If the servers have dropped ticks that it lacks, it marks a gap and
goes on. `baton status` warns before they do, unless the recording has reached its --until.

Exits with 1 if no tick was recorded in every region, and with 3 if the recording has a gap.")]
pub struct RecordCommand {
    /// A new folder for the recording, or one to go on with
    folder: PathBuf,
    /// Begin at the last checkpoint up to this tick, or else at the oldest that is kept
    #[arg(long, default_value = "0", value_name = "TICK")]
    from: Tick,
    /// Stop once every region has reached this tick
    #[arg(long, value_name = "TICK")]
    until: Option<Tick>,
    /// Record only these regions, such as 0-7,12 [default: all]
    #[arg(long, value_name = "LIST")]
    regions: Option<RegionList>,
    /// Be one of several recorders that divide the world between them, such as 2/4
    #[arg(long, value_name = "K/N", conflicts_with = "regions")]
    share: Option<Share>,
    // With this an alert can tell that a recorder is down long before the servers drop its ticks. It is off
    // because the page needs no token. Turn it on for an exercise, on a private address, as
    // deploy/baton-recorder.service does. See journal/recordings-in-parts.md.
    /// Serve Prometheus metrics at /metrics, to anyone who can reach this
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Recorded {
    /// The first and the last tick that every region has.
    ticks: Option<[Tick; 2]>,
    /// Whether the ticks up to `--until` are in parts that have left the folder.
    archived: bool,
    evidence: usize,
    /// Those that this run has left or found, counted by region.
    gaps: u64,
}

impl RecordCommand {
    pub fn run(self) -> Result<ExitCode> {
        let until = self.until.unwrap_or(Tick::NEVER);
        ensure!(self.from < until, "--until must be later than --from");
        let (world, key) = self.connection.credentials()?;
        let regions = match (&self.regions, self.share) {
            (Some(list), _) => list.of(&world)?,
            (_, Some(share)) => share.regions(&world)?,
            _ => world.region_ids().collect(),
        };
        let stopping = stop::flag()?;

        let folder = WorldFolder::new(&self.folder);
        let is_new = !folder.world_file().exists();
        let (recorder, spans) = if is_recording(&self.folder) {
            Recorder::resume(&world, &self.folder)?
        } else {
            // All its parts may have been moved to an archive.
            let is_free = is_new
                || (PlaceFile::is_in(&self.folder) && folder.read_world()?.id() == world.id());
            ensure!(is_free, "{} is in use: a recording needs a new folder", self.folder.display());
            (Recorder::create(&world, &self.folder, Coverage::Passive)?, Spans::new())
        };
        if !folder.world_file().exists() {
            folder.write_world(&world)?;
        }

        let (metrics, earlier_gaps) = (Metrics::new(), recorder.earlier_gaps() as u64);
        if let Some(address) = self.metrics {
            let address = metrics.listen(address, self.folder.clone())?;
            remark(format!("its metrics are at http://{address}/metrics"));
        }
        let task = Task {
            place_file: PlaceFile::open(&self.folder, &regions)?,
            regions,
            spans,
            from: self.from,
            until,
            patience: self.connection.timeout,
        };
        let mut recording_client = RecordingClient::new(
            world,
            (&key, self.connection.identity.key_finder()?),
            recorder,
            task,
            metrics.clone(),
        )?;
        while !stopping.load(Ordering::Relaxed) && !recording_client.is_over() {
            if recording_client.has_reached_its_end() {
                recording_client.end_for_good();
            } else {
                recording_client.turn()?;
            }
        }
        recording_client.take_leave(&stopping)?;
        let recorded = Recorded {
            ticks: recording_client.ticks().map(|ticks| [ticks.start, ticks.end]),
            archived: recording_client.is_end_archived(),
            evidence: recording_client.evidence(),
            gaps: earlier_gaps + metrics.gaps.get(),
        };
        recording_client.finish()?;
        self.output.show(&recorded)?;
        ensure!(
            recorded.gaps == 0,
            OutcomeUnknown("it has left gaps, which `baton audit` lists".into())
        );
        if is_new && recorded.ticks.is_some_and(|[first, _]| until < first) {
            remark(format!(
                "The servers no longer have tick {until}, so only later ones are recorded."
            ));
        }
        Ok(exit_code(recorded.ticks.is_some() || recorded.archived))
    }
}

impl fmt::Display for Recorded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.ticks {
            _ if self.archived => write!(f, "its last ticks are in parts that have been moved")?,
            Some([first, last]) => write!(f, "ticks {first} to {last} are recorded")?,
            None => write!(f, "no tick is recorded in every region")?,
        }
        if self.gaps > 0 {
            write!(f, ", but for gaps")?;
        }
        writeln!(f, ", with {} proofs of misbehaviour", self.evidence)
    }
}
