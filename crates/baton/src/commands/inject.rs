//! `baton inject`.

use std::{
    path::PathBuf,
    process::ExitCode,
    sync::{Arc, atomic::Ordering},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use baton_audit::Recording;
use baton_client::{Client, ClockError, Options};
use baton_console::OutcomeUnknown;
use baton_protocol::{ClientId, Verifier, World};

use crate::{
    connection::{Identity, agency_with, glance_at_amendments},
    injects::{
        self, Cues, EventList, Fate, History, Journal, Player, Report, RowView, Syntax,
        check_edits, read_list,
    },
    output::{Output, exit_code, remark, say},
    stop,
    view::agency_name,
};

const TIME_PATIENCE: Duration = Duration::from_secs(1);
/// For a recording. By default there is one for each core, and glibc reserves 64 MiB of addresses for each.
const READING_THREADS: usize = 2;

/// Play a Master Scenario Events List: each row once, at its exercise time or on a controller's word
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton inject events.csv --world ours --report
  baton inject events.csv --world ours
  baton inject events.csv --world ours --cue 3

The list is a CSV file or a workbook, and each command is written as for `baton send`:

  number,time,cue,description,command
  1,00:05:00,,A fire starts,\"spawn fire --at 900,500\"
  2,00:20:00,,The wind gets up,drive @1 --speed 2 --heading 90
  3,,yes,The road west is cut,close 0 vehicle

It plays until every row has ended, and can be killed and started again at any moment. Nothing of a
row leaves this machine before its time. Exits with 3 if the fate of a row is unknown, and
otherwise with 1 if one was rejected.")]
pub struct Inject {
    /// The event list
    list: PathBuf,
    /// Send nothing: check the list, and show how each row stands
    #[arg(long)]
    report: bool,
    /// Give the word for a row that waits for one. The player sends it
    #[arg(long, value_name = "NUMBER", conflicts_with = "report")]
    cue: Option<String>,
    // This settles a row that would otherwise be reported as unknown, a gain that was not measured.
    // It is off because it needs a recording, and the servers usually have the answer. Turn it on
    // if the player died with a row under way, and stayed down for longer than servers keep blocks.
    // See journal/injects-and-loads.md.
    /// Look here for answers that came while the player was down, if the servers no longer have them
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["report", "cue"])]
    recording: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    identity: Identity,
}

impl Inject {
    pub fn run(self) -> Result<ExitCode> {
        if self.recording.is_some() {
            // It fails if there is a pool already, which will do.
            _ = rayon::ThreadPoolBuilder::new().num_threads(READING_THREADS).build_global();
        }
        let (world, key) = self.identity.credentials()?;
        let agency = agency_with(&world, &key)?;
        let (_, home) = self.identity.world()?;
        let folder = home.injects_folder(&agency_name(&world, agency));
        let mut history = History::read(&world, &folder)?;
        let connect =
            || Client::connect_with(world.clone(), &key, Options::new(ClientId(rand::random())));
        let learn_amendments =
            || connect().iter().for_each(|client| bring_up_to_date(&world, client));
        let list = read_list(&self.list, (&world, &home), agency, &history, learn_amendments)?;
        history.reopen_mended(&world, &list.rows);
        check_edits(&self.list, &list, &history)?;
        let cues = Cues::open(world.id(), &folder)?;
        if self.cue.is_none() {
            remark_on(&list, &cues, history.syntax);
        }
        // A branch that was made without the parent's journal cannot tell which of its past rows
        // were played. They are taken to have been.
        let past = list.rows.iter().filter(|row| row.is_before(world.first_tick()));
        let past = past.map(|row| (row.number.clone(), Fate::before_branch(world.first_tick())));
        if self.report {
            history.fates.extend(past.filter(|_| history.client.is_none()));
            self.output.show(&Report::new(&world, &list, &history, &cues))?;
            return Ok(ExitCode::SUCCESS);
        }
        let rows = &list.rows;
        if let Some(number) = &self.cue {
            let row = rows.iter().find(|row| row.number == injects::normal_number(number));
            let row = row.with_context(|| {
                format!("{} has no row {number} with a command", self.list.display())
            })?;
            ensure!(row.on_cue, "row {number} does not wait for a cue");
            if let Some(Fate::Skipped { reason, .. }) = history.fates.get(&row.number) {
                bail!("row {number} was skipped, since {reason}: mend it before you cue it");
            }
            cues.give(row, SystemTime::now())?;
            say(format!("Row {number} has its cue: {}", row.description))?;
            if history.client.is_none() {
                connect()
                    .ok()
                    .and_then(clock_error)
                    .map_or(Ok(()), |error| cues.note_clock(row, error))?;
            }
            return Ok(ExitCode::SUCCESS);
        }
        self.recording.iter().try_for_each(|dir| Recording::open(&world, dir).map(drop))?;

        let mut journal = Journal::open(&world, &folder, past)?;
        journal.keep_names(list.names)?;
        let stopping = stop::flag()?;
        let mut player = Player::start(&self.identity, rows, (journal, &cues), self.recording)?;
        while !player.is_done() && !stopping.load(Ordering::Relaxed) {
            for row in player.turn()? {
                self.output.show(&RowView::new(&world, row, player.journal().history(), &cues))?;
            }
        }
        let fate = |row: &injects::Inject| player.journal().history().fates.get(&row.number);
        if let Some(row) = rows.iter().find(|row| matches!(fate(row), Some(Fate::Unknown { .. }))) {
            bail!(OutcomeUnknown(format!("row {} may have taken effect", row.number)));
        }
        Ok(exit_code(!rows.iter().any(|row| matches!(fate(row), Some(Fate::Rejected { .. })))))
    }
}

/// A client has its own copy of the world.
fn bring_up_to_date(world: &Arc<World>, client: &Client) {
    glance_at_amendments(client);
    let mut verifier = Verifier::new(world.clone());
    for enacted in client.world().amendments_after(world.edition().id()) {
        _ = verifier.learn(enacted.clone());
    }
}

/// How wrong this machine's clock is, if the servers are there to say.
fn clock_error(client: Client) -> Option<ClockError> {
    let regions = Vec::from_iter(client.world().region_ids());
    client.confirm_time(&regions, TIME_PATIENCE).wait().ok()?.clock_error
}

/// Says how the list was read.
fn remark_on(list: &EventList, cues: &Cues, syntax: Syntax) {
    remark(&list.columns);
    for row in list.rows.iter().filter(|row| row.on_cue && cues.is_stale(row)) {
        remark(format!(
            "Row {} needs a new cue: the last was for another command or world.",
            row.number
        ));
    }
    if !list.notes.is_empty() {
        remark(format!("Rows with no command, which are notes: {}.", list.notes.len()));
    }
    if syntax == Syntax::Shell {
        remark(
            "Its journal is from format 8, so a bare number is a tick, and ' is a quotation mark.",
        );
    }
}
