//! `baton record`.

mod checkpoint_queue;
mod horizon;
mod lanes;
mod metrics;
mod naming;
mod outcome;
mod place_file;
mod receipt;
mod recording_client;
mod share;
mod track;
mod writer;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::atomic::Ordering,
};

use anyhow::{Result, ensure};
use baton_audit::{Coverage, Recorder, Span, Spans, is_recording};
use baton_protocol::{Agency, Party, RegionId, SecretKey, Tick, World};
use baton_setup::WorldFolder;
use metrics::Metrics;
pub use naming::HOLD_S;
use naming::{Application, Naming};
use outcome::Recorded;
use place_file::{Place, PlaceFile};
use recording_client::{RecordingClient, Task};
use share::Share;

use crate::{
    connection::{Connection, agency_with},
    output::{Output, remark},
    parse::RegionList,
    recording_path::tighten,
    stop,
};

/// Keep a running world's certified history, for audit, custody and export
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton record kept --world town
  baton record kept-2 --world state --share 2/4 --metrics 127.0.0.1:9402

It asks the agencies to name it, and consents with every key in the world's folder. The servers keep
a named recorder's ticks while it is down, and hold the world if no recorder of a region keeps up for
an hour of exercise. See `baton recorders`. At its --until it gives its name up.

It begins as far back as the servers keep ticks, which is genesis for a world's first minutes, and
runs until SIGTERM or Ctrl-C. It waits for regions that are down, and warns of those that are
silent for --timeout. A recording can be read while it grows, and after a crash. Run the same
command again to go on with it. If the servers have dropped ticks that it lacks, it marks a gap and
goes on.

Exits with 1 if no tick was recorded in every region, and with 3 if the recording has a gap. With
--until it also exits with 3 if it lacks any tick or checkpoint from --from to that.")]
pub struct RecordCommand {
    /// A new folder for the recording, or one to go on with
    folder: PathBuf,
    /// Begin at the last checkpoint up to this tick, or else at the oldest that is kept. A named recorder begins
    /// earlier if no recording has the ticks before it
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
    /// What the agencies know this recorder by [default: the name that it had, or else its folder's]
    #[arg(long, value_parser = name)]
    name: Option<String>,
    /// For how much exercise time a new name may be behind before the world is held [default: 3600]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    hold: Option<u32>,
    // With this an agency records without the others' consent, and can never hold the world. It is off
    // because the servers then keep ticks for it only within their budget. Turn it on for a spare copy
    // beside a named recorder. See journal/named-recorders.md.
    /// Record with no name. The servers then do not wait for it, so it may have gaps
    #[arg(long, conflicts_with_all = ["name", "hold"])]
    unnamed: bool,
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
        baton_console::keep_long_buffers(true);

        let folder = WorldFolder::new(&self.folder);
        let is_new = !folder.world_file().exists();
        let (recorder, spans) = if is_recording(&self.folder) {
            tighten(&self.folder);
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
        let place_file = PlaceFile::open(&self.folder)?;
        let task = Task {
            naming: self.naming(&world, &key, &regions, &place_file.place)?,
            place_file,
            regions,
            spans,
            from: self.from,
            until,
            patience: self.connection.timeout,
        };
        let mut recording_client = RecordingClient::new(
            world.clone(),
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
        let (ticks, archived) = (recording_client.ticks(), recording_client.is_end_archived());
        let (evidence, has_ended) =
            (recording_client.evidence(), recording_client.has_reached_its_end());
        let earlier_gaps = earlier_gaps.saturating_sub(recording_client.gaps_passed() as u64);
        let place = recording_client.finish()?;
        let recorded = Recorded {
            ticks: ticks.map(|ticks| [ticks.start, ticks.end]),
            archived,
            evidence,
            gaps: earlier_gaps + metrics.gaps.get(),
        };
        self.output.show(&recorded)?;
        let asked = self.until.map(|end| Span { start: self.from.max(world.first_tick()), end });
        recorded.exit_code(asked, has_ended, &place)
    }

    fn naming(
        &self,
        world: &World,
        key: &SecretKey,
        regions: &BTreeSet<RegionId>,
        place: &Place,
    ) -> Result<Option<Naming>> {
        if self.unnamed {
            remark(
                "This recorder has no name, so the servers do not wait for it, and it may have gaps.",
            );
            return Ok(None);
        }
        let (chosen, home) = (self.name.clone().or(place.name.clone()), self.connection.folder()?);
        let read = |agency| home.read_key(world, Party::Agency(agency)).ok();
        let keys = home.own_agencies(world).into_iter().filter_map(read).chain([key.clone()]);
        Ok(Some(Naming::new(Application {
            agency: agency_with(world, key)?,
            is_chosen: chosen.is_some(),
            name: chosen.unwrap_or(name_after(&self.folder.canonicalize()?)),
            regions: regions.iter().copied().collect(),
            hold_s: self.hold,
            keys: keys.collect(),
        })))
    }
}

fn name(text: &str) -> Result<String, &'static str> {
    Agency::is_name(text).then(|| text.into()).ok_or("expected 1 to 64 letters, digits, - and _")
}

/// The folder's own name, with a dash for each character that a recorder's cannot have.
fn name_after(folder: &Path) -> String {
    let own = folder.file_name().map_or("recording".into(), |it| it.to_string_lossy());
    let allowed = |c: char| if Agency::is_name(&c.to_string()) { c } else { '-' };
    own.chars().map(allowed).take(64).collect()
}
