//! What an agency has sent of its event list, and what came of it: one line of JSON for each step.
//!
//! It is kept in the world's folder and not beside the list, so that a renamed or edited list does
//! not play its rows again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use baton_client::ClockError;
use baton_protocol::*;
use baton_setup::make_private_folder;
use serde::{Deserialize, Serialize};

use super::{Inject, Syntax, list::ids_in, names::Settled, number};
use crate::deed::Deed;

const FILE: &str = "journal.jsonl";
const NEXT_FILE: &str = "journal.next";
/// The journal cannot be its own lock, since each player replaces it.
const LOCK_FILE: &str = "lock";
/// A smaller change of this machine's clock error is not written down.
const CLOCK_SLACK_US: u64 = 250_000;

/// How a row has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Fate {
    Applied {
        tick: Tick,
        /// `None` if a branch found the answer in a recording that lacks the tick's schedule.
        wall_time: Option<String>,
        entity: Option<EntityId>,
    },
    Rejected {
        tick: Tick,
        reason: String,
    },
    /// It was never sent, and will not be unless the list is mended.
    Skipped {
        reason: String,
        /// The first tick of a branch, if the reason is that its time was before that. A line
        /// that leaves this out is refused, since its row could be taken for mended and played again.
        #[serde(deserialize_with = "Option::deserialize")]
        before: Option<Tick>,
    },
    /// It was sent, and the blocks that would say what came of it are gone. It is not sent again.
    Unknown {
        reason: String,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Begun {
        world: Hash,
        client: ClientId,
        #[serde(default = "Syntax::of_format_8")]
        syntax: Syntax,
    },
    /// `signed` is the encoded [`Command`], in hex. There is a line for each copy, with its region. In
    /// journals of format 8 a line may have several regions, or none if the command could go to any.
    Sent {
        row: String,
        command: String,
        signed: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        regions: Vec<RegionId>,
    },
    Ended {
        row: String,
        fate: Fate,
    },
    Names(Settled),
    /// How far this machine's clock is ahead of the servers'.
    Clock {
        ahead_us: i64,
    },
}

impl Line {
    fn sent(row: &str, written: &str, command: &Command, regions: Vec<RegionId>) -> Self {
        let signed = hex::encode(encode(command));
        Self::Sent { row: row.into(), command: written.into(), signed, regions }
    }
}

#[derive(Default)]
pub struct History {
    pub client: Option<ClientId>,
    pub syntax: Syntax,
    /// By row: its command as written, and the last that was sent for it.
    pub sent: BTreeMap<String, (String, Command)>,
    /// By command number, the only regions that it may have gone to. Any other may have gone anywhere.
    pub sent_to: BTreeMap<u64, Vec<RegionId>>,
    pub fates: BTreeMap<String, Fate>,
    pub names: Settled,
    pub clock_ahead_us: i64,
}

impl History {
    pub fn read(world: &World, folder: &Path) -> Result<Self> {
        let (path, mut history) = (folder.join(FILE), Self::default());
        for (line, number) in whole_lines(&path)?.split_inclusive(|byte| *byte == b'\n').zip(1..) {
            let line = serde_json::from_slice(line).context("the journal is damaged");
            let taken = line.and_then(|line| history.take(world.id(), line));
            taken.with_context(|| format!("{}:{number}", path.display()))?;
        }
        Ok(history)
    }

    /// The entity that a row has made, or `None` while it has yet to end.
    pub fn spawned_by(&self, number: &str) -> Result<Option<EntityId>> {
        match self.fates.get(number) {
            Some(Fate::Applied { entity: Some(entity), .. }) => Ok(Some(*entity)),
            Some(_) => bail!(made_nothing(number)),
            None => Ok(None),
        }
    }

    /// Lets each skipped row wait again unless there is still a reason to skip it as the list now
    /// stands. One pass is enough, since a row names only rows above it.
    pub fn reopen_mended(&mut self, world: &World, rows: &[Inject]) {
        for row in rows {
            let Some(Fate::Skipped { before, reason }) = self.fates.get(&row.number) else {
                continue;
            };
            let is_replaced = |spawn: &String| {
                *reason == made_nothing(spawn) && self.is_commanded_by_id(spawn, rows)
            };
            if before.is_some_and(|first| row.is_before(first))
                || row.named_rows().iter().any(is_replaced)
            {
                continue;
            }
            let named = |number: &str| self.spawned_by(number).map(Option::unwrap_or_default);
            let problem = match &row.deed {
                Deed::Order(verb) => verb.clone().into_order(world, named).err(),
                Deed::Revision(_) => None,
            };
            match problem {
                None => self.fates.remove(&row.number),
                Some(problem) => self.fates.insert(row.number.clone(), Fate::skipped(&problem)),
            };
        }
    }

    /// Whether a row has been sent for what `spawn` made, without naming it. That is how a director
    /// replaces the rows that were skipped while its fate was unknown, which must then stay skipped.
    fn is_commanded_by_id(&self, spawn: &String, rows: &[Inject]) -> bool {
        let Ok(Some(entity)) = self.spawned_by(spawn) else { return false };
        let names_it =
            |number| rows.iter().any(|it| it.number == number && it.named_rows().contains(spawn));
        self.sent.iter().any(|(number, (_, sent))| {
            ids_in(&sent.order).contains(&entity) && !names_it(number.as_str())
        })
    }

    fn take(&mut self, ours: Hash, line: Line) -> Result<()> {
        match line {
            Line::Begun { world, client, syntax } => {
                ensure!(world == ours, "this journal is of another world");
                (self.client, self.syntax) = (Some(client), syntax);
            }
            Line::Sent { row, command: written, signed, regions } => {
                let command: Command = decode(&hex::decode(signed)?)?;
                self.sent_to.extend((!regions.is_empty()).then_some((command.number, regions)));
                let row = number::normal(&row);
                // It may have been skipped before it was mended.
                self.fates.remove(&row);
                self.sent.insert(row, (written, command));
            }
            Line::Names(names) => self.names = names,
            Line::Clock { ahead_us } => self.clock_ahead_us = ahead_us,
            Line::Ended { row, fate } => _ = self.fates.insert(number::normal(&row), fate),
        }
        Ok(())
    }
}

fn made_nothing(row: &str) -> String {
    format!("row {row} is not known to have made an entity")
}

/// A line that a crash has cut short was never synced, so nothing was sent on its strength.
fn whole_lines(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| path.display().to_string())?,
    };
    bytes.truncate(bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1));
    Ok(bytes)
}

/// Puts the journal's whole lines in a new file, which takes its name once they are on the disk.
///
/// The last player may have died before its sync, or that may have failed. Linux then keeps the line in
/// its cache and takes it for written, so another sync of the same file would prove nothing.
fn write_anew(folder: &Path) -> Result<File> {
    let (path, next) = (folder.join(FILE), folder.join(NEXT_FILE));
    let lines = whole_lines(&path)?;
    let write = || {
        let mut file = File::create(&next)?;
        fs::metadata(&path).iter().try_for_each(|old| file.set_permissions(old.permissions()))?;
        file.write_all(&lines)?;
        file.sync_data()?;
        fs::rename(&next, &path).map(|()| file)
    };
    write().with_context(|| next.display().to_string())
}

/// The journal, open for writing. Only one process can have it.
pub struct Journal {
    world: Hash,
    folder: PathBuf,
    file: File,
    _lock: File,
    history: History,
}

impl Journal {
    /// A new journal begins with the rows in `skipped`.
    pub fn open(
        world: &World,
        folder: &Path,
        skipped: impl IntoIterator<Item = (String, Fate)>,
    ) -> Result<Self> {
        make_private_folder(folder)?;
        let _lock = File::create(folder.join(LOCK_FILE))?;
        ensure!(_lock.try_lock().is_ok(), "another `baton inject` is playing for this agency");
        let file = write_anew(folder)?;
        // A journal that a power cut could take away would be of no use.
        baton_setup::sync_folder(folder)?;
        let history = History::read(world, folder)?;
        let mut journal = Self { world: world.id(), folder: folder.into(), file, _lock, history };
        if journal.history.client.is_none() {
            skipped.into_iter().try_for_each(|(row, fate)| journal.end(&row, fate))?;
            journal.begin(ClientId(rand::random()), Syntax::Typed)?;
        }
        Ok(journal)
    }

    /// A branch's journal begins again, with its parent's syntax.
    pub fn begin(&mut self, client: ClientId, syntax: Syntax) -> Result<()> {
        self.write([Line::Begun { world: self.world, client, syntax }])
    }

    pub fn keep_names(&mut self, names: Settled) -> Result<()> {
        if names == self.history.names { Ok(()) } else { self.write([Line::Names(names)]) }
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// See [`History::reopen_mended`].
    pub fn reopen_mended(&mut self, world: &World, rows: &[Inject]) {
        self.history.reopen_mended(world, rows);
    }

    /// Takes the unknown rows of this world to be under way again, so that a recording can settle them,
    /// and gives their numbers. A parent world's row has its answer in none of this world's blocks.
    pub fn reopen_unknown(&mut self, world: &World, rows: &[Inject]) -> BTreeSet<String> {
        let History { sent, fates, .. } = &mut self.history;
        let is_open = |row: &String| {
            matches!(fates.get(row), Some(Fate::Unknown { .. }))
                && sent.get(row).is_some_and(|it| it.1.valid_from > world.first_tick())
        };
        let reopened = BTreeSet::from_iter(rows.iter().map(|it| it.number.clone()).filter(is_open));
        fates.retain(|row, _| !reopened.contains(row));
        reopened
    }

    pub fn client(&self) -> ClientId {
        self.history.client.expect("an open journal has begun")
    }

    /// Notes a command that a parent world had sent.
    pub fn send(&mut self, row: &str, written: &str, command: &Command) -> Result<()> {
        self.write([Line::sent(row, written, command, Vec::new())])
    }

    /// Notes copies, each with its row and its regions. They may leave once this has returned.
    pub fn send_copies(&mut self, copies: Vec<(&Inject, Command, Vec<RegionId>)>) -> Result<()> {
        let copies = copies.into_iter();
        self.write(copies.map(|(row, copy, to)| Line::sent(&row.number, &row.command, &copy, to)))
    }

    pub fn end(&mut self, row: &str, fate: Fate) -> Result<()> {
        self.write([Line::Ended { row: row.into(), fate }])
    }

    fn write(&mut self, lines: impl IntoIterator<Item = Line>) -> Result<()> {
        let lines = Vec::from_iter(lines);
        let text = lines.iter().map(|line| serde_json::to_string(line).map(|it| it + "\n"));
        let text: String = text.collect::<Result<_, _>>()?;
        let written = self.file.write_all(text.as_bytes()).and_then(|()| self.file.sync_data());
        written.with_context(|| self.folder.join(FILE).display().to_string())?;
        lines.into_iter().try_for_each(|line| self.history.take(self.world, line))
    }

    /// Notes how wrong the clock is by which cues are dated, since a branch cannot ask the servers.
    pub fn note_clock(&mut self, error: Option<ClockError>) -> Result<()> {
        let ahead_us = error.map_or(0, |error| error.ahead_us);
        let is_news = ahead_us.abs_diff(self.history.clock_ahead_us) > CLOCK_SLACK_US;
        if is_news { self.write([Line::Clock { ahead_us }]) } else { Ok(()) }
    }
}

impl Fate {
    pub fn skipped(problem: &anyhow::Error) -> Self {
        Self::Skipped { reason: problem.to_string(), before: None }
    }

    pub fn before_branch(first: Tick) -> Self {
        Self::Skipped {
            reason: "its time is before this branch begins".into(),
            before: Some(first),
        }
    }
}
