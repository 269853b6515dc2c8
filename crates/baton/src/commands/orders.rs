//! `baton orders`.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::{BufRead, BufReader, ErrorKind},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use baton_audit::{Recording, vouched_blocks};
use baton_gateway::LoggedOrder;
use baton_protocol::{CommandId, Event, Outcome, RegionId, Rejection, Tick, Verifier, World};
use serde::Serialize;
use serde_json::Value;

use crate::{
    output::{Output, remark, word},
    recording_path::{Omissions, RecordingPath},
    tokens_folder::TokensFolder,
    world_path::open_world,
};

/// Show who ordered what through the gateway, and with a recording what became of each order
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton orders kept --world fire

It lists the orders of those who have a token from `baton people`. Those of the shared tokens are
not logged.")]
pub struct Orders {
    /// A recording, which says when each took effect
    recording: Option<PathBuf>,
    // Off by default, as the same option in crates/baton/src/recording_path.rs explains. See
    // journal/bugs/K35-old-modes-and-advisories.md.
    /// Read a recording that other users of this machine can read too
    #[arg(long, requires = "recording")]
    shared: bool,
    #[command(flatten)]
    folder: TokensFolder,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Account {
    orders: Vec<Row>,
    /// It is null without a recording.
    omissions: Option<Omissions>,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    logged: LoggedOrder,
    /// It is null unless the recording has one.
    answer: Option<Answer>,
}

#[derive(Serialize)]
struct Answer {
    region: RegionId,
    tick: Tick,
    outcome: Outcome,
}

impl Orders {
    pub fn run(self) -> Result<ExitCode> {
        let (world, _) = open_world(&self.folder.world)?;
        let logged = read_logs(&LoggedOrder::folder_in(&self.folder.path()?, &world))?;
        let orders = logged.into_iter().map(|logged| Row { logged, answer: None }).collect();
        let mut account = Account { orders, omissions: None };
        if let Some(folder) = self.recording {
            let mut path = RecordingPath::new(folder, Vec::new(), self.folder.world, false);
            path.shared = self.shared;
            let open = path.open()?;
            let recording = Recording::open(&open.world, open.source())?;
            recording.require_undamaged()?;
            find_answers(&recording, &mut account.orders)?;
            open.line.erase();
            account.omissions =
                Some(Omissions::of(&recording, recording.gaps(&recording.regions())));
        }
        self.output.show(&account)?;
        Ok(ExitCode::SUCCESS)
    }
}

/// In the order in which they were given.
fn read_logs(folder: &Path) -> Result<Vec<LoggedOrder>> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        files => files.with_context(|| folder.display().to_string())?,
    };
    let mut orders = Vec::new();
    for file in files {
        let path = file?.path();
        read_log(&path, &mut orders).with_context(|| path.display().to_string())?;
    }
    orders.sort_by(|one, other| one.time.cmp(&other.time));
    Ok(orders)
}

fn read_log(path: &Path, orders: &mut Vec<LoggedOrder>) -> Result<()> {
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    for number in 1.. {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        // A line with no end was never synced, so its order was never issued.
        if !line.ends_with(b"\n") {
            break;
        }
        match serde_json::from_slice(&line) {
            Ok(order) => orders.push(order),
            Err(_) => remark(format!("{}: line {number} is damaged, and left out", path.display())),
        }
    }
    Ok(())
}

fn find_answers(recording: &Recording, orders: &mut [Row]) -> Result<()> {
    let (blocks, world) = (vouched_blocks(recording)?, recording.world());
    let by_id = |(place, row): (usize, &Row)| Some((command_of(world, &row.logged)?, place));
    let places = BTreeMap::from_iter(orders.iter().enumerate().filter_map(by_id));
    let mut verifier = Verifier::new(world.clone());
    for block in blocks {
        let region = block.header().region;
        for (tick, events) in verifier.block(block)?.ticks()? {
            for event in events {
                if let Event::Answered { command, outcome } = event
                    && let Some(place) = places.get(&command)
                    && weight(Some(outcome))
                        > weight(orders[*place].answer.as_ref().map(|it| it.outcome))
                {
                    orders[*place].answer = Some(Answer { region, tick, outcome });
                }
            }
        }
    }
    Ok(())
}

fn command_of(world: &World, order: &LoggedOrder) -> Option<CommandId> {
    order.command(world.edition().agency_named(&order.agency)?)
}

/// A command may be answered for several copies, of which one at most takes effect.
fn weight(outcome: Option<Outcome>) -> u8 {
    match outcome {
        Some(Outcome::Applied(_)) => 2,
        // These end one copy, and say nothing of the others.
        Some(Outcome::Rejected(Rejection::Replayed | Rejection::Expired)) => 0,
        Some(Outcome::Rejected(_)) => 1,
        Some(Outcome::TryAgain(_)) | None => 0,
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = if self.omissions.is_some() { "outcome\t" } else { "" };
        writeln!(f, "given\tperson\t{heading}order")?;
        for Row { logged: LoggedOrder { time, person, ticket, order, .. }, answer } in &self.orders
        {
            write!(f, "{time}\t{person}\t")?;
            match answer {
                _ if self.omissions.is_none() => {}
                Some(Answer { tick, outcome: Outcome::Rejected(why), .. }) => {
                    write!(f, "rejected at tick {tick}: {}\t", word(why))?;
                }
                Some(Answer { tick, .. }) => write!(f, "applied at tick {tick}\t")?,
                None if ticket.is_some() => write!(f, "not in the recording\t")?,
                None => write!(f, "not looked up\t")?,
            }
            writeln!(f, "{:.200}", in_words(order))?;
        }
        self.omissions.iter().try_for_each(|it| it.fmt(f))
    }
}

/// Its JSON with fewer signs, and without what was left out.
fn in_words(value: &Value) -> String {
    let is_given =
        |it: &Value| !(it.is_null() || it == "" || it.as_array().is_some_and(Vec::is_empty));
    let parts = match value {
        Value::Object(fields) => {
            let given = fields.iter().filter(|(_, it)| is_given(it));
            given.map(|(name, it)| format!("{name} {}", in_words(it)).trim_end().into()).collect()
        }
        Value::Array(items) => items.iter().map(in_words).collect(),
        other => vec![other.to_string()],
    };
    parts.join(", ")
}
