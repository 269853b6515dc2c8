//! The event list, read from CSV and checked as far as it can be without asking a server.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_protocol::*;
use baton_setup::{CsvFile, CsvRow, FileError};
use clap::{Parser, Subcommand};

use crate::{order::Verb, parse::When};

const NUMBER_BYTES_MAX: usize = 32;

/// One row.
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
    pub verb: Verb,
}

impl Inject {
    /// Whether it is played by its time alone, and that is before this tick.
    pub fn is_before(&self, tick: Tick) -> bool {
        !self.on_cue && self.due < Some(tick)
    }
}

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true, disable_help_subcommand = true)]
struct Typed {
    #[command(subcommand)]
    verb: Verb,
}

/// Reads the columns `number`, `time` and `command`; and `cue` and `description`, if there are any.
pub fn read_list(path: &Path, world: &World, agency: AgencyId) -> Result<Vec<Inject>, FileError> {
    let file = CsvFile::read(path)?;
    let (names, rows) = file.table()?;
    let column = |name: &str| names.iter().position(|other| other.eq_ignore_ascii_case(name));
    if ["number", "time", "command"].into_iter().any(|name| column(name).is_none()) {
        let problem = "the first line must name the columns number, time and command";
        return Err(file.error_at(1, problem));
    }
    let is_repeated = |name| names.iter().filter(|it| it.eq_ignore_ascii_case(name)).count() > 1;
    if let Some(name) = ["number", "time", "cue", "command"].into_iter().find(|it| is_repeated(it))
    {
        return Err(
            file.error_at(1, &format!("two columns are named {name}: rename or delete one"))
        );
    }
    let mut list = List { world, agency, rows: Vec::new() };
    for row in rows {
        let row = row?;
        file.check_is_one(&row, |line| is_row(|name| column(name).map_or("", |at| &line[at])))?;
        let CsvRow { line, cells, .. } = row;
        let stray_cue =
            names.iter().zip(&cells).find(|(name, cell)| is_like_cue(name) && is_yes(cell));
        if let (None, Some((name, _))) = (column("cue"), stray_cue) {
            let advice = "if this row is to wait, name the column cue. If not, add a column cue";
            return Err(file.error_at(line, &format!("{name}: {advice}")));
        }
        let row = list.read_row(Some(line), |name| column(name).map_or("", |at| &cells[at]));
        list.rows.push(row.map_err(|problem| file.error_at(line, &format!("{problem:#}")))?);
    }
    Ok(list.rows)
}

/// Whether a line has a number, a time or a cue, and a verb, each in its column.
fn is_row<'a>(cell: impl Fn(&str) -> &'a str) -> bool {
    let has_when = cell("time").parse::<When>().is_ok() || is_yes(cell("cue"));
    let verb = cell("command").split_whitespace().next();
    is_number(cell("number")) && has_when && verb.is_some_and(Verb::has_subcommand)
}

/// Other columns are ignored. Were the cue's among them, its rows would play by themselves.
fn is_like_cue(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    let words = Vec::from_iter(name.split(|c: char| !c.is_ascii_alphabetic()));
    let letters = words.concat();
    words.iter().any(|word| ["cue", "cues", "cued"].contains(word))
        || ["oncue", "queue"].contains(&&*letters)
        || strsim::osa_distance(&letters, "cue") <= 1
}

fn is_yes(text: &str) -> bool {
    ["yes", "y", "true", "x"].iter().any(|yes| text.eq_ignore_ascii_case(yes))
}

/// Splits a command as a shell does, except that `#` begins no comment: that would drop the rest of
/// `--attributes Engine #7 --to 9,9` unnoticed. No command can have a NUL, so that stands in for it.
fn words_of(command: &str) -> Result<Vec<String>> {
    ensure!(!command.contains('\0'), "it has a NUL character");
    let words =
        shlex::split(&command.replace('#', "\0")).context("a quotation mark is not closed")?;
    Ok(words.iter().map(|word| word.replace('\0', "#")).collect())
}

/// A cue is a file of this name.
fn is_number(text: &str) -> bool {
    let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    is_plain && (1..=NUMBER_BYTES_MAX).contains(&text.len())
}

struct List<'a> {
    world: &'a World,
    agency: AgencyId,
    rows: Vec<Inject>,
}

impl List<'_> {
    fn read_row<'a>(&self, line: Option<usize>, cell: impl Fn(&str) -> &'a str) -> Result<Inject> {
        let (number, command) = (cell("number"), cell("command"));
        ensure!(
            is_number(number),
            "number: must be 1 to {NUMBER_BYTES_MAX} letters, digits, dots, hyphens and underscores"
        );
        ensure!(self.row(number).is_none(), "number: an earlier row is number {number} too");
        let on_cue = match &*cell("cue").to_ascii_lowercase() {
            "yes" => true,
            "no" | "" => false,
            _ => bail!("cue: must be yes, no or empty"),
        };
        let tick = |text: &str| text.parse::<When>().map_err(|it| anyhow!(it))?.tick_in(self.world);
        let time = Some(cell("time")).filter(|time| !(on_cue && time.is_empty()));
        let due = time.map(tick).transpose().context("time")?;
        let verb = self.read_command(command).context("command")?;
        let [number, description, command] = [number, cell("description"), command].map(Into::into);
        Ok(Inject { line, number, due, on_cue, description, command, verb })
    }

    fn row(&self, number: &str) -> Option<&Inject> {
        self.rows.iter().find(|row| row.number == number)
    }

    fn read_command(&self, text: &str) -> Result<Verb> {
        let words = words_of(text)?;
        ensure!(!words.is_empty(), "it is empty");
        let Typed { verb } = Typed::try_parse_from(words).map_err(|error| {
            // The rest of the message is about the command line.
            let message = error.to_string();
            let problem = message.trim_start_matches("error:").split("\n\n").next();
            anyhow!(Vec::from_iter(problem.unwrap_or_default().split_whitespace()).join(" "))
        })?;
        let any_id = |number: &str| match self.row(number) {
            Some(Inject { verb: Verb::Spawn { .. }, .. }) => Ok(EntityId::default()),
            _ => bail!("@{number} must name a row above that spawns"),
        };
        self.check(&verb.clone().into_order(self.world, any_id)?)?;
        Ok(verb)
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
            Order::Close { region, .. } => {
                ensure!(world.has_region(*region), "the world has no region {region}");
                let steward = edition.steward(*region);
                let name = &edition.agency(steward).name;
                ensure!(
                    steward == self.agency,
                    "only its steward, {name}, may close region {region}"
                );
                true
            }
        };
        ensure!(is_in_range, "a place is outside the world, or a value is out of range");
        Ok(())
    }
}
