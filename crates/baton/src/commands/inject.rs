//! `baton inject`.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    process::ExitCode,
    sync::atomic::Ordering,
};

use anyhow::{Context, Result, bail, ensure};
use baton_audit::Recording;
use baton_console::OutcomeUnknown;
use baton_setup::FileError;

use crate::{
    connection::{Identity, agency_with},
    injects::{
        self, EventList, Fate, History, Journal, Player, Report, RowView, Syntax, read_list,
    },
    output::{Output, exit_code, remark, say},
    stop,
    view::agency_name,
};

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
        let (world, key) = self.identity.credentials()?;
        let agency = agency_with(&world, &key)?;
        let (_, home) = self.identity.world()?;
        let folder = home.injects_folder(&agency_name(&world, agency));
        let mut history = History::read(&world, &folder)?;
        let list = read_list(&self.list, (&world, &home), agency, &history)?;
        history.reopen_mended(&world, &list.rows);
        self.check_unchanged(&list, &history)?;
        if self.cue.is_none() {
            remark_on(&list, history.syntax);
        }
        if self.report {
            self.output.show(&Report::new(&world, &list, &history, &folder))?;
            return Ok(ExitCode::SUCCESS);
        }
        let rows = list.rows;
        if let Some(number) = &self.cue {
            let row = rows.iter().find(|row| row.number == *number);
            let row = row.with_context(|| {
                format!("{} has no row {number} with a command", self.list.display())
            })?;
            ensure!(row.on_cue, "row {number} does not wait for a cue");
            // The cue would be kept, and set off whatever command the row was given later.
            if let Some(Fate::Skipped { reason, .. }) = history.fates.get(number) {
                bail!("row {number} was skipped, since {reason}: mend it before you cue it");
            }
            Journal::cue(&folder, number)?;
            say(format!("Row {number} has its cue: {}", row.description))?;
            return Ok(ExitCode::SUCCESS);
        }
        self.recording.iter().try_for_each(|dir| Recording::open(&world, dir).map(drop))?;

        // A branch that was made without the parent's journal cannot tell which of its past rows
        // were played. They are taken to have been.
        let past = rows.iter().filter(|row| row.is_before(world.first_tick()));
        let past = past.map(|row| (row.number.clone(), Fate::before_branch(world.first_tick())));
        let mut journal = Journal::open(&world, &folder, past)?;
        journal.reopen_mended(&world, &rows);
        let stopping = stop::flag()?;
        let mut player = Player::start(&self.identity, &rows, journal, self.recording)?;
        while !player.is_done() && !stopping.load(Ordering::Relaxed) {
            for row in player.turn()? {
                self.output.show(&RowView::new(
                    &world,
                    row,
                    player.journal().history(),
                    &folder,
                ))?;
            }
        }
        player.finish();
        let fate = |row: &injects::Inject| player.journal().history().fates.get(&row.number);
        if let Some(row) = rows.iter().find(|row| matches!(fate(row), Some(Fate::Unknown { .. }))) {
            bail!(OutcomeUnknown(format!("row {} may have taken effect", row.number)));
        }
        Ok(exit_code(!rows.iter().any(|row| matches!(fate(row), Some(Fate::Rejected { .. })))))
    }

    /// The journal knows a row by its number, so that number cannot be given to another command.
    /// Nor can the row be given another number, as a spreadsheet does when it makes 2.1 of 2.10.
    fn check_unchanged(&self, list: &EventList, history: &History) -> Result<(), FileError> {
        let value = |number: &str| number.parse().ok().map(f64::to_bits);
        let listed = HashSet::<&String>::from_iter(list.rows.iter().map(|row| &row.number));
        let gone = history.sent.iter().filter(|(number, _)| !listed.contains(number));
        let gone = gone.filter_map(|(number, (sent, _))| Some(((value(number)?, &**sent), number)));
        let gone = HashMap::<_, _>::from_iter(gone);
        let rows = list.rows.iter().map(|row| (row.line, &row.number, &*row.command));
        let notes = list.notes.iter().filter(|note| !listed.contains(&note.number));
        for (line, number, command) in rows.chain(notes.map(|it| (it.line, &it.number, ""))) {
            let former = value(number).and_then(|value| gone.get(&(value, command)));
            let problem = match (history.sent.get(number), former) {
                (Some((sent, _)), _) if sent != command => {
                    format!("row {number} was sent as `{sent}`: use a new number")
                }
                (None, Some(former)) => {
                    format!("row {number} was sent as row {former}: format the numbers as text")
                }
                _ => continue,
            };
            return Err(FileError { line, ..FileError::new(&self.list, problem) });
        }
        Ok(())
    }
}

/// Says how the list was read.
fn remark_on(list: &EventList, syntax: Syntax) {
    remark(&list.columns);
    if !list.notes.is_empty() {
        remark(format!("Rows with no command, which are notes: {}.", list.notes.len()));
    }
    if syntax == Syntax::Shell {
        remark(
            "Its journal is from format 8, so a bare number is a tick, and ' is a quotation mark.",
        );
    }
}
