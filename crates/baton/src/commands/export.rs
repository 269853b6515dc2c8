//! `baton export`.

mod columns;
mod exporter;
mod filter;
mod geojson;
mod parquet;
mod row;

use std::{fmt, path::PathBuf, process::ExitCode};

use anyhow::{Result, anyhow, bail, ensure};
use baton_audit::{
    Progress, Recording, Span, Timeline, TimelineError, recorded_schedule, require_unrivalled,
};
use baton_protocol::Tick;
use baton_setup::{NewFile, Readers};
use clap::value_parser;
use columns::columns;
use exporter::Exporter;
use filter::Choice;
use row::{Rows, Told};
use serde::Serialize;

use crate::{
    output::Output,
    parse::When,
    recording_path::{Omissions, RecordingPath},
};

/// The events of so many ticks are in memory at once.
const EVENT_TICKS_AT_ONCE: u32 = 16;

/// From a recording, write where entities were or what happened to them, as GeoParquet or GeoJSON
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton export kept tracks.parquet --world town --every 20
  baton export kept moment.geojson --world town --from 01:30:00 --to 01:30:00 --kind vehicle
  baton export kept crossings.parquet --world town --events=arrived,refused --agency fire

There is one row, or feature, for each entity at each tick, or for each event; docs/recordings.md has
the columns. Only certified ticks are written, and the gaps between them are listed. Whether they keep
the promises is for `baton audit` to say.")]
pub struct Export {
    #[command(flatten)]
    recording: RecordingPath,
    /// A new file, whose name ends in .parquet or .geojson
    file: PathBuf,
    /// The first tick, or its exercise time [default: the recording's first]
    #[arg(long, value_name = "WHEN")]
    from: Option<When>,
    /// The last tick, or its exercise time [default: the recording's last]
    #[arg(long, value_name = "WHEN")]
    to: Option<When>,
    /// Write one tick in this many
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    every: u32,
    /// Write events in place of entities: all, or those that are named
    #[arg(long, value_name = "EVENT", value_parser = Told::NAMES, conflicts_with = "every")]
    #[arg(num_args = 0.., require_equals = true, value_delimiter = ',')]
    events: Option<Vec<String>>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    choice: Choice,
}

#[derive(Serialize)]
struct Exported {
    first_tick: Tick,
    last_tick: Tick,
    rows: u64,
    /// The wall times of later ticks rest on the recording's having every change of the clock.
    times_proven_until: Tick,
    #[serde(skip)]
    doubt_of_times: Option<String>,
    /// Why it ends before the recording does, with no `--to`.
    #[serde(skip_serializing_if = "Option::is_none")]
    stopped: Option<String>,
    /// With the gaps that lie among the ticks that were asked for.
    #[serde(flatten)]
    omissions: Omissions,
}

impl Export {
    pub fn run(self) -> Result<ExitCode> {
        let opened = self.recording.open()?;
        let (world, name) = (&opened.world, self.file.display());
        let [from, to] = [self.from, self.to].map(|it| it.map(|it| it.tick_in(world)).transpose());
        let (from, to) = (from?, to?);
        ensure!(to.is_none() || from <= to, "--to must not be before --from");
        let open = match self.file.extension().and_then(|extension| extension.to_str()) {
            Some("parquet") => parquet::open,
            Some("geojson") => geojson::open,
            _ => bail!("{name} must end in .parquet or .geojson"),
        };
        ensure!(!self.file.exists(), "{name} exists already, and is left as it is");

        let recording = Recording::open(world, opened.source())?;
        recording.learn_amendments();
        let filter = self.choice.filter(world)?;
        let mut timeline = Timeline::of_regions(recording.clone(), filter.regions.clone())?;
        let start = from.unwrap_or(timeline.first_tick());
        ensure!(
            to.is_none_or(|to| start <= to),
            "the recording begins at tick {start}, after --to"
        );
        let ticks = Span { start, end: to.map_or_else(|| timeline.last_tick(), Ok)?.max(start) };
        let ticks = timeline.recorded_within(ticks)?;
        require_unrivalled(&recording, ticks)?;

        let new = NewFile::begin(&self.file, Readers::Owner)?;
        let sink = open(world, new.file().try_clone()?, columns(self.events.is_some()))?;
        let schedules = recorded_schedule(&recording);
        let (times_proven_until, doubt_of_times) =
            (schedules.proven_until(), schedules.doubt(ticks.end));
        let maker = Rows::new(world, schedules);
        let mut exporter = Exporter::new(&filter, &maker, sink);
        let written = self.write(&mut timeline, ticks, &mut exporter, &opened.line.of("writing"));
        let (last_tick, rows) =
            (written.map_err(|why| advise(why, ticks.start))?, exporter.finish()?);
        new.create()?;

        let mut gaps = timeline.gaps();
        gaps.retain(|gap| start < gap.until && to.is_none_or(|to| gap.after < to));
        let omissions = Omissions::of(&recording, gaps);
        opened.line.erase();
        self.output.show(&Exported {
            first_tick: ticks.start,
            last_tick,
            rows,
            times_proven_until,
            doubt_of_times,
            stopped: timeline.early_end().filter(|_| to.is_none()),
            omissions,
        })?;
        Ok(ExitCode::SUCCESS)
    }

    /// Returns the last tick that it has written.
    fn write(
        &self,
        timeline: &mut Timeline,
        ticks: Span,
        exporter: &mut Exporter,
        progress: &Progress,
    ) -> Result<Tick> {
        let mut last = ticks.start;
        for Span { start, end } in timeline.stretches().into_iter().map(|it| it.shared_with(ticks))
        {
            if let Some(names) = &self.events {
                // A tick's events lead from the tick before.
                let start = Some(start.minus(1))
                    .filter(|it| timeline.has(Span { start: *it, end }))
                    .unwrap_or(start);
                for start in (start.0..end.0).step_by(EVENT_TICKS_AT_ONCE as usize).map(Tick) {
                    last = start.plus(EVENT_TICKS_AT_ONCE).min(end);
                    exporter.add_events(timeline, Span { start, end: last }, names)?;
                    progress(last, ticks);
                }
                continue;
            }
            let is_due = |tick: &Tick| tick.since(ticks.start).is_multiple_of(self.every);
            for tick in (start.0..=end.0).map(Tick).filter(is_due) {
                exporter.add_entities(timeline, tick)?;
                last = tick;
                progress(last, ticks);
            }
        }
        Ok(last)
    }
}

fn advise(why: anyhow::Error, first: Tick) -> anyhow::Error {
    match why.downcast_ref() {
        Some(TimelineError::Spoilt { reached: Some(tick), .. }) if *tick >= first => {
            anyhow!("{why}. To export what comes before, give --to {tick}")
        }
        _ => why,
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_tick, last_tick, rows, doubt_of_times, omissions, .. } = self;
        writeln!(f, "{rows} rows, for ticks {first_tick} to {last_tick}")?;
        doubt_of_times.iter().try_for_each(|doubt| writeln!(f, "TIMES: {doubt}"))?;
        self.stopped.iter().try_for_each(|why| writeln!(f, "STOPPED: {why}"))?;
        omissions.fmt(f)
    }
}
