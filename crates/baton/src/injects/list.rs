//! The event list, read from a table and checked as far as it can be without asking a server.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_import::{Column, ColumnsRead, Layout, Lookalike, Row, read_table};
use baton_protocol::{Action, AgencyId, EntityId, Order, Tick, World};
use baton_setup::{FileError, WorldFolder};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use super::{
    History, Syntax,
    names::{Names, Settled},
    number,
};
use crate::{
    deed::{Deed, Typed},
    order::{Amendable, Subject, Verb},
    shape_files::ShapeFiles,
};

/// Were the cue's column not read, its rows would play by themselves.
const LIKE_CUE: Lookalike = Lookalike {
    name: is_like_cue,
    // Any mark counts, but not a time or a date, as under `Due`.
    cell: |cell| {
        cell.text().is_ok_and(|it| yes_or_no(&it).unwrap_or(!it.starts_with(char::is_numeric)))
    },
    unnamed_cell: |cell| cell.text().is_ok_and(|text| yes_or_no(&text) == Some(true)),
    advice: "if this row is to wait, name the column cue. If not, add a column cue",
};

const LAYOUT: Layout = Layout {
    columns: &[
        Column::new("number"),
        Column::new("time"),
        Column::new("cue").beware_of(LIKE_CUE),
        Column::new("description").may_repeat(),
        Column::new("command"),
    ],
    needs: &[&["number", "time", "command"]],
    is_row,
    others: None,
};

pub struct EventList {
    pub rows: Vec<Inject>,
    pub notes: Vec<Note>,
    pub columns: ColumnsRead,
    pub names: Settled,
}

/// A row with no command, such as a heading, or a call that a controller is to make.
pub struct Note {
    pub line: Option<usize>,
    /// How many rows with a command are above it.
    pub place: usize,
    pub number: String,
    pub due: Option<Tick>,
    pub description: String,
}

/// A row with a command.
pub struct Inject {
    pub line: Option<usize>,
    /// What the controllers call it, such as `7` or `2.14`.
    pub number: String,
    /// It is not played before this tick.
    pub due: Option<Tick>,
    /// It is not played before a controller's word.
    pub on_cue: bool,
    pub description: String,
    /// The command as it is written.
    pub command: String,
    pub deed: Deed,
}

impl Inject {
    /// The numbers of the rows whose entities it names.
    pub fn named_rows(&self) -> Vec<String> {
        let row =
            |it: &mut Subject| if let Subject::Row(row) = it { Some(row.clone()) } else { None };
        self.deed.clone().subjects().into_iter().filter_map(row).collect()
    }

    /// Whether it is played by its time alone, and that is before this tick.
    pub fn is_before(&self, tick: Tick) -> bool {
        !self.on_cue && self.due < Some(tick)
    }
}

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true, disable_help_subcommand = true)]
struct Cell {
    #[command(subcommand)]
    typed: Typed,
}

/// `learn_amendments` is called before a row is refused for what the world may no longer be.
pub fn read_list(
    path: &Path,
    (world, folder): (&World, &WorldFolder),
    agency: AgencyId,
    history: &History,
    learn_amendments: impl Fn(),
) -> Result<EventList, FileError> {
    let (rows, notes, places) = Default::default();
    let (parser, names) =
        (Cell::command(), Names::new(world, folder, agency, history.names.clone()));
    let files = ShapeFiles::new(path.parent().unwrap_or(path));
    let mut list = List { world, agency, history, parser, rows, notes, places, names, files };
    list.recall_names();
    let mut add = |row: &Row| match list.add(row) {
        Err(refusal) if refusal.is::<Amendable>() => {
            learn_amendments();
            list.add(row)
        }
        added => added,
    };
    let columns = read_table(path, &LAYOUT, |row| add(row).map_err(|it| format!("{it:#}")))?;
    // A row further down may give the name, so this waits for the whole list.
    for row in list.rows.iter_mut().filter(|row| !history.sent.contains_key(&row.number)) {
        for subject in row.deed.subjects() {
            if let Subject::Number(id, text) = subject
                && let Err(problem) = list.names.check_number(*id, text)
            {
                return Err(FileError {
                    line: row.line,
                    ..FileError::new(path, format!("command: {problem:#}"))
                });
            }
        }
    }
    Ok(EventList { rows: list.rows, notes: list.notes, columns, names: list.names.into_settled() })
}

/// Whether a line has a number, a time or a cue, and a verb or no command, each in its column.
fn is_row(line: &Row) -> bool {
    let cell = |column| line.text(column).unwrap_or_default().to_lowercase();
    let has_when =
        Syntax::Shell.when(&cell("time")).is_ok() || yes_or_no(&cell("cue")) == Some(true);
    let has_verb = cell("command").split_whitespace().next().is_none_or(Typed::has_subcommand);
    number::is_valid(&cell("number")) && has_when && has_verb
}

fn is_like_cue(name: &str) -> bool {
    let words = Vec::from_iter(name.split(|c: char| !c.is_ascii_alphabetic()));
    let letters = words.concat();
    words.iter().any(|word| ["cue", "cues", "cued"].contains(word))
        || ["oncue", "queue"].contains(&&*letters)
        || strsim::osa_distance(&letters, "cue") <= 1
}

fn yes_or_no(text: &str) -> Option<bool> {
    match &*text.to_ascii_lowercase() {
        "yes" | "y" | "true" | "x" | "1" => Some(true),
        "no" | "n" | "false" | "0" | "" => Some(false),
        _ => None,
    }
}

/// As [`Verb::subjects`] lists them.
pub fn ids_in(order: &Order) -> Vec<EntityId> {
    match order.on_entity() {
        Some((id, Action::Board { vehicle })) => vec![id, *vehicle],
        Some((id, _)) => vec![id],
        None => vec![],
    }
}

struct List<'a> {
    world: &'a World,
    agency: AgencyId,
    history: &'a History,
    parser: clap::Command,
    rows: Vec<Inject>,
    notes: Vec<Note>,
    /// Of `rows`, by number.
    places: HashMap<String, usize>,
    names: Names<'a>,
    files: ShapeFiles,
}

impl List<'_> {
    fn add(&mut self, row: &Row) -> Result<()> {
        let cell = |column| row.text(column).map(String::from).map_err(|it| anyhow!(it));
        let (syntax, world) = (self.history.syntax, self.world);
        let tick = |text: &str| anyhow::Ok(syntax.when(text)?.tick_in(world)?);
        let (line, number, command) =
            (row.line(), number::normal(&cell("number")?), cell("command")?);
        let description = cell("description")?;
        if command.is_empty() {
            for column in ["description", "cue", "time"] {
                ensure!(
                    !cell(column).is_ok_and(|text| self.is_command(&text)),
                    "{column}: this is a command, and the row has none. Move it, or reword the note"
                );
            }
            let (place, due) = (self.rows.len(), cell("time").and_then(|it| tick(&it)).ok());
            self.notes.push(Note { line, place, number, due, description });
            return Ok(());
        }
        ensure!(
            number::is_valid(&number),
            "number: must be 1 to {} letters, digits, dots, hyphens and underscores",
            number::BYTES_MAX
        );
        ensure!(self.row(&number).is_none(), "number: an earlier row is number {number} too");
        let on_cue = yes_or_no(&cell("cue")?).context("cue: must be yes, no or empty")?;
        let time = Some(cell("time")?).filter(|time| !(on_cue && time.is_empty()));
        let due = time.as_deref().map(tick).transpose().context("time")?;
        let sent = self.history.sent.get(&number).map(|(_, sent)| &sent.order);
        let (deed, order) = self.read_command(&command, sent).context("command")?;
        // What has been sent stands, though a region may have had another steward since.
        if sent.is_none() {
            self.check(&order).context("command")?;
        }
        if let Order::Spawn(spawn) = &order
            && let Some(name) = spawn.label.name_or(&spawn.attributes)
        {
            self.names.add_spawned(&name, &number);
        } else if let Order::Entity(_, Action::Label(change)) = &order
            && let Some(Some(name)) = &change.name
        {
            self.names.add_given(name);
        }
        self.places.insert(number.clone(), self.rows.len());
        self.rows.push(Inject { line, number, due, on_cue, description, command, deed });
        Ok(())
    }

    fn row(&self, number: &str) -> Option<&Inject> {
        self.places.get(number).map(|place| &self.rows[*place])
    }

    /// The journal has each sent row both as it was written and with its ids.
    fn recall_names(&mut self) {
        for (written, command) in self.history.sent.values() {
            let Ok(Typed::Order(mut verb)) = self.parse(written) else { continue };
            for (subject, id) in verb.subjects().into_iter().zip(ids_in(&command.order)) {
                if let Subject::Name(name) = subject {
                    self.names.add_sent(name, id);
                }
            }
        }
    }

    /// Any words after `erase` would do as names, so a note may begin with that.
    fn is_command(&mut self, text: &str) -> bool {
        !matches!(self.parse(text), Ok(Typed::Erase { .. }))
            && self.read_command(text, None).is_ok()
    }

    fn parse(&mut self, text: &str) -> Result<Typed> {
        let matches = self.parser.try_get_matches_from_mut(self.history.syntax.words(text)?);
        let Cell { mut typed } =
            matches.and_then(|it| Cell::from_arg_matches(&it)).map_err(|error| {
                // The rest of the message is about the command line.
                let message = error.to_string();
                let problem = message.trim_start_matches("error:").split("\n\n").next();
                anyhow!(Vec::from_iter(problem.unwrap_or_default().split_whitespace()).join(" "))
            })?;
        if let Typed::Order(verb) = &mut typed {
            for subject in verb.subjects() {
                if let Subject::Row(row) = subject {
                    *row = number::normal(row);
                }
            }
        }
        Ok(typed)
    }

    /// The names of a row that has been sent keep the ids that it was sent with.
    fn read_command(&mut self, text: &str, sent: Option<&Order>) -> Result<(Deed, Order)> {
        let mut verb =
            match self.parse(text)?.into_deed(self.world, self.agency, &mut self.files)? {
                Deed::Order(verb) => verb,
                Deed::Revision(it) => return Ok((Deed::Revision(it.clone()), it.order().clone())),
            };
        for (subject, id) in verb.subjects().into_iter().zip(sent.into_iter().flat_map(ids_in)) {
            if let Subject::Name(_) = subject {
                *subject = Subject::Id(id);
            }
        }
        verb.settle_names(|name| self.names.bearer_of(name))?;
        let any_id = |number: &str| match self.row(number) {
            Some(Inject { deed: Deed::Order(Verb::Spawn { .. }), .. }) => Ok(EntityId::default()),
            _ => bail!("@{number} must name a row above that spawns"),
        };
        Ok((Deed::Order(verb.clone()), verb.into_order(self.world, any_id)?))
    }

    /// Finds what a region would reject whatever its state.
    fn check(&self, order: &Order) -> Result<()> {
        let (world, edition) = (self.world, self.world.edition());
        let is_in_range = match order {
            Order::Spawn(spawn) => {
                world.bounds().contains(spawn.at) && baton_region::can_spawn(world, spawn)
            }
            Order::Entity(id, action) => {
                let is_possible = id.birth().is_some_and(|birth| world.has_region(birth));
                ensure!(is_possible, "no entity of this world can have the id {id}");
                baton_region::can_act(world, edition, action)
            }
            Order::Pinned(..)
            | Order::Awaiting { .. }
            | Order::StopWaiting(_)
            | Order::Guarded(_)
            | Order::Bulletin(..) => false,
            Order::Shapes(..) => true,
            Order::Close { region, .. } => {
                ensure!(world.has_region(*region), "the world has no region {region}");
                let steward = edition.steward(*region);
                let name = &edition.agency(steward).name;
                ensure!(
                    steward == self.agency,
                    Amendable(format!("only its administrator, {name}, may close region {region}"))
                );
                true
            }
        };
        ensure!(is_in_range, "a place is outside the world, or a value is out of range");
        Ok(())
    }
}
