//! `baton orders`.

use std::{collections::BTreeMap, fmt, path::PathBuf, process::ExitCode};

use anyhow::Result;
use baton_audit::{Recording, vouched_blocks};
use baton_gateway::LoggedOrder;
use baton_protocol::{Event, Outcome, RegionId, Tick, Verifier};
use serde::Serialize;

use crate::{
    order_logs::{command_of, ends_every_copy, in_words, read_logs},
    output::{Output, word},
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
    /// Another recording of the same world, for the regions and ticks that the first lacks. It can be repeated
    #[arg(long = "with", value_name = "FOLDER", requires = "recording")]
    others: Vec<PathBuf>,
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
        let logged = read_logs([LoggedOrder::folder_in(&self.folder.path()?, &world)])?;
        let orders = logged.into_iter().map(|logged| Row { logged, answer: None }).collect();
        let mut account = Account { orders, omissions: None };
        if let Some(folder) = self.recording {
            let mut path = RecordingPath::new(folder, self.others, self.folder.world, false);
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

/// A command may be answered for several copies, of which one at most takes effect.
fn weight(outcome: Option<Outcome>) -> u8 {
    match outcome {
        Some(Outcome::Applied(_)) => 2,
        Some(Outcome::Rejected(why)) => ends_every_copy(why).into(),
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
