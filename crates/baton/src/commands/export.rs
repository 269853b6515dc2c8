//! `baton export`.

mod geojson;
mod parquet;
mod row;

use std::{fmt, fs::File, path::PathBuf, process::ExitCode};

use anyhow::{Result, anyhow, bail, ensure};
use baton_audit::{Timeline, TimelineError, recorded_schedule};
use baton_protocol::{Kind, Tick, World};
use baton_setup::{NewFile, Readers};
use clap::value_parser;
use row::{Rows, Sink};
use serde::Serialize;

use crate::{
    output::Output,
    parse,
    recording_path::{RecordingPath, cut_short_note},
};

/// From a recording, write where every entity was and who owned it, as Parquet or GeoJSON
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton export kept tracks.parquet --world town --every 20
  baton export kept moment.geojson --world town --from 1200 --to 1200 --kind vehicle

There is one row, or feature, for each entity at each tick; docs/recordings.md has the columns.
Only certified ticks are written. Whether they keep the promises is for `baton audit` to say.")]
pub struct Export {
    #[command(flatten)]
    recording: RecordingPath,
    /// A new file, whose name ends in .parquet or .geojson
    file: PathBuf,
    /// The first tick [default: the recording's first]
    #[arg(long, value_name = "TICK")]
    from: Option<Tick>,
    /// The last tick [default: the recording's last]
    #[arg(long, value_name = "TICK")]
    to: Option<Tick>,
    /// Write one tick in this many
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    every: u32,
    /// Write only this kind: person, vehicle, aircraft or fire
    #[arg(long, value_parser = parse::kind)]
    kind: Option<Kind>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Exported {
    first_tick: Tick,
    last_tick: Tick,
    rows: u64,
    /// The export came to a cut in the recording.
    cut_short: bool,
    unread_bytes: u64,
}

impl Export {
    pub fn run(self) -> Result<ExitCode> {
        ensure!(self.to.is_none() || self.from <= self.to, "--to must not be before --from");
        let recording = self.recording.open()?;
        let (world, name) = (recording.world.clone(), self.file.display());
        let timeline = Timeline::open(world.clone(), recording.source())?;
        let open: fn(&World, File) -> Result<Box<dyn Sink>> =
            match self.file.extension().and_then(|extension| extension.to_str()) {
                Some("parquet") => parquet::open,
                Some("geojson") => geojson::open,
                _ => bail!("{name} must end in .parquet or .geojson"),
            };
        ensure!(!self.file.exists(), "{name} exists already, and is left as it is");
        let new = NewFile::begin(&self.file, Readers::Owner)?;
        let exported = self.write(&world, timeline, open(&world, new.file().try_clone()?)?)?;
        new.create()?;
        self.output.show(&exported)?;
        Ok(ExitCode::SUCCESS)
    }

    fn write(
        &self,
        world: &World,
        mut timeline: Timeline,
        mut sink: Box<dyn Sink>,
    ) -> Result<Exported> {
        let first_tick = match self.from {
            Some(from) => from,
            None => timeline.first_tick()?,
        };
        let to = self.to.unwrap_or(Tick::NEVER);
        ensure!(first_tick <= to, "the recording begins at tick {first_tick}, after --to");
        let schedules = recorded_schedule(world, &self.recording.folder)?;
        let (maker, mut last_tick, mut rows) = (Rows::new(world, schedules), first_tick, 0);
        for tick in (first_tick.0..=to.0).step_by(self.every as usize).map(Tick) {
            let owned = match timeline.at(tick) {
                Err(TimelineError::TooLate(_)) if self.to.is_none() && tick > first_tick => break,
                owned => owned?,
            };
            let wanted = owned.filter(|it| self.kind.is_none_or(|kind| kind == it.entity.kind));
            let mut wanted = Vec::from_iter(wanted);
            // In this order the columns compress well, and one recording always gives one file.
            wanted.sort_unstable_by_key(|owned| owned.entity.id);
            rows += wanted.len() as u64;
            wanted.iter().try_for_each(|owned| sink.add(maker.row(tick, owned)))?;
            last_tick = tick;
        }
        if self.to.is_none() {
            let advise = |why| anyhow!("{why}. To export what comes before, give --to {last_tick}");
            timeline.check_end().map_err(advise)?;
        }
        sink.finish()?;
        let (cut_short, unread_bytes) = (timeline.is_cut_short(), timeline.unread_bytes());
        Ok(Exported { first_tick, last_tick, rows, cut_short, unread_bytes })
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_tick, last_tick, rows, cut_short, unread_bytes } = self;
        writeln!(f, "{rows} rows, for ticks {first_tick} to {last_tick}")?;
        if *cut_short { writeln!(f, "{}", cut_short_note(*unread_bytes)) } else { Ok(()) }
    }
}
