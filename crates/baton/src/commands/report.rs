//! `baton report`.

mod census;
mod milestones;
mod order_book;
mod page;
mod plot;
mod reading;
mod turns;
mod wording;

use std::{collections::BTreeSet, fmt, io::Write, path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use baton_audit::{Recording, Span, Timeline, recorded_schedule, require_unrivalled};
use baton_gateway::LoggedOrder;
use baton_protocol::{Tick, World};
use baton_setup::{NewFile, Readers};
use census::Area;
use milestones::{Milestone, milestones};
use order_book::Orders;
use reading::Reading;
use serde::Serialize;

use super::audit::Audited;
use crate::{
    order_logs::read_logs,
    output::{Output, remark},
    recording_path::{Omissions, RecordingPath},
};

/// From a recording, write one HTML file with the timeline, the orders, the zones' counts and the audit
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton report kept report.html --world fire --orders fire/keys/fire.tokens/orders

It exits with 0 once the file is written, whatever the audit's verdict. With --json it also prints
all the report's orders and counts.")]
pub struct Report {
    #[command(flatten)]
    recording: RecordingPath,
    /// The file to write
    file: PathBuf,
    /// A gateway's folder `orders`, or a copy, which says who gave each order. It can be repeated
    #[arg(long, value_name = "FOLDER")]
    orders: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

/// All that the page shows.
#[derive(Serialize)]
struct Review {
    file: PathBuf,
    first_tick: Tick,
    last_tick: Tick,
    /// Ticks between two counts.
    counted_every: u32,
    milestones: Vec<Milestone>,
    orders: Orders,
    areas: Vec<Area>,
    audit: Audited,
    /// Why it ends before the recording does.
    stopped: Option<String>,
    doubt_of_times: Option<String>,
    #[serde(flatten)]
    omissions: Omissions,
}

impl Report {
    pub fn run(self) -> Result<ExitCode> {
        let name = self.file.display();
        ensure!(!self.file.exists(), "{name} exists already, and is left as it is");
        let opened = self.recording.open()?;
        let (world, logged) = (&opened.world, self.read_logs(&opened.world)?);
        let new = NewFile::begin(&self.file, Readers::Owner)?;
        let audit = Audited::of(&self.recording, &opened)?;

        let recording = Recording::open(world, opened.source())?;
        let mut timeline = Timeline::of_regions(recording.clone(), world.region_ids().collect())?;
        let start = timeline.first_tick();
        let ticks = Span { start, end: timeline.last_tick()?.max(start) };
        require_unrivalled(&recording, ticks)?;
        let reading = Reading::of(&mut timeline, ticks, logged, &opened.line.of("counting"))?;
        opened.line.erase();

        let Reading { ticks, counted_every, orders, areas, stopped } = reading;
        let (schedules, gaps) = (recorded_schedule(&recording), timeline.gaps());
        let review = Review {
            file: self.file.clone(),
            first_tick: ticks.start,
            last_tick: ticks.end,
            counted_every,
            milestones: milestones(world, ticks, &schedules, &gaps, &orders, &areas),
            orders,
            areas,
            audit,
            stopped: stopped.or_else(|| timeline.early_end()),
            doubt_of_times: schedules.doubt(ticks.end),
            omissions: Omissions::of(&recording, gaps),
        };
        new.file().write_all(page::of(world, &schedules, &review).as_bytes())?;
        new.create()?;
        self.output.show(&review)?;
        Ok(ExitCode::SUCCESS)
    }

    fn read_logs(&self, world: &World) -> Result<Vec<LoggedOrder>> {
        let mut folders = BTreeSet::new();
        for given in &self.orders {
            ensure!(given.is_dir(), "there is no folder {}", given.display());
            let places = [given.join(world.id().to_string()), LoggedOrder::folder_in(given, world)];
            match places.iter().find(|it| it.is_dir()) {
                Some(folder) => _ = folders.insert(folder.canonicalize()?),
                None => remark(format!("{} has no log of this world.", given.display())),
            }
        }
        read_logs(folders)
    }
}

impl Review {
    fn verdict(&self) -> &'static str {
        match &self.audit.findings {
            findings if findings.ok => "The audit passed: every promise that it checks has held.",
            findings if findings.shows_a_breach() => "The audit failed: promises were broken.",
            _ => "The audit is incomplete: no promise broke in what could be checked.",
        }
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, first_tick, last_tick, orders, areas, .. } = self;
        let (file, applied, areas) = (file.display(), orders.applied, areas.len());
        write!(f, "{file} has {applied} applied orders and the counts of {areas} shapes, ")?;
        writeln!(f, "for ticks {first_tick} to {last_tick}.\n{}", self.verdict())?;
        self.stopped.iter().try_for_each(|why| writeln!(f, "STOPPED: {why}"))?;
        self.omissions.fmt(f)
    }
}
