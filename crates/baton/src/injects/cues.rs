//! A controller's word for a row. It is a file, so that it needs no player to be running.
//!
//! The word is for one command in one world, and not for whatever gets the row's number later.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use baton_client::ClockError;
use baton_protocol::Hash;
use baton_setup::{NewFile, Readers, make_private_folder};
use serde::{Deserialize, Serialize};

use super::{Inject, number};

const PREFIX: &str = "cue-";

/// One agency's cues.
pub struct Cues {
    world: Hash,
    folder: PathBuf,
    /// By row, the files that were there at first. An old one's name may have more digits than its row.
    found: BTreeMap<String, PathBuf>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Cue {
    /// When it was first given, by this machine's clock. So a copy of the folder keeps their order.
    pub at: SystemTime,
    /// How far that clock was ahead of the servers', if no player had yet put that in the journal.
    pub clock_ahead_us: Option<i64>,
    /// Formats 8 and 9 kept neither of these. Such a cue fits its row as that is when a player starts.
    world: Option<Hash>,
    command: Option<String>,
}

impl Cue {
    fn bare(at: SystemTime) -> Self {
        Self { at, clock_ahead_us: None, world: None, command: None }
    }
}

impl Cues {
    pub fn open(world: Hash, folder: &Path) -> Result<Self> {
        let mut cues = Self { world, folder: folder.into(), found: BTreeMap::new() };
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(cues),
            entries => entries.with_context(|| folder.display().to_string())?,
        };
        for entry in entries {
            let name = entry?.file_name();
            let row = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
            cues.found.extend(row.map(|row| (number::normal(row), folder.join(&name))));
        }
        Ok(cues)
    }

    /// Does nothing to a row that has its cue already.
    pub fn give(&self, row: &Inject, now: SystemTime) -> Result<()> {
        let given = self.read(&row.number).filter(|_| self.given_at(row).is_some());
        self.keep(
            &row.number,
            Cue { command: Some(row.command.clone()), ..given.unwrap_or(Cue::bare(now)) },
        )
    }

    pub fn note_clock(&self, row: &Inject, error: ClockError) -> Result<()> {
        let note =
            |cue| self.keep(&row.number, Cue { clock_ahead_us: Some(error.ahead_us), ..cue });
        self.read(&row.number).map_or(Ok(()), note)
    }

    pub fn given_at(&self, row: &Inject) -> Option<SystemTime> {
        let cue = self.read(&row.number)?;
        cue.command.is_none_or(|it| it == row.command).then_some(cue.at)
    }

    /// Whether its number has a cue that was given for another command, or in another world.
    pub fn is_stale(&self, row: &Inject) -> bool {
        self.path(&row.number).exists() && self.given_at(row).is_none()
    }

    pub fn withdraw(&self, row: &Inject) -> Result<()> {
        fs::remove_file(self.path(&row.number))?;
        Ok(File::open(&self.folder)?.sync_all()?)
    }

    /// Withdraws these rows' stale cues, and ties each old one to its command. If its row is not
    /// among them, that is none.
    pub fn settle(&self, rows: &[Inject]) -> Result<()> {
        for row in rows.iter().filter(|row| self.found.contains_key(&row.number)) {
            match self.read(&row.number) {
                _ if self.is_stale(row) => self.withdraw(row)?,
                Some(Cue { at, command: None, .. }) => self.give(row, at)?,
                _ => {}
            }
        }
        for (number, cue) in self.all().filter(|(_, cue)| cue.command.is_none()) {
            self.keep(number, Cue { command: Some(String::new()), ..cue })?;
        }
        Ok(())
    }

    /// Those of this world that were there at first, each with its row's number.
    pub fn all(&self) -> impl Iterator<Item = (&str, Cue)> {
        self.found.keys().filter_map(|number| Some((&**number, self.read(number)?)))
    }

    /// Makes it a cue of this world.
    pub fn keep(&self, number: &str, cue: Cue) -> Result<()> {
        make_private_folder(&self.folder)?;
        let json = serde_json::to_vec(&Cue { world: Some(self.world), ..cue })?;
        Ok(NewFile::holding(&self.path(number), Readers::Owner, &json)?.replace()?)
    }

    /// A file of format 9 has only nanoseconds of Unix time. One of format 8 is empty, and its own time counts.
    fn read(&self, number: &str) -> Option<Cue> {
        let text = fs::read_to_string(self.path(number)).ok()?;
        let cue = match text.trim().parse() {
            Ok(nanos) => Cue::bare(UNIX_EPOCH + Duration::from_nanos(nanos)),
            _ if text.is_empty() => {
                Cue::bare(fs::metadata(self.path(number)).ok()?.modified().ok()?)
            }
            _ => serde_json::from_str(&text).ok()?,
        };
        cue.world.is_none_or(|it| it == self.world).then_some(cue)
    }

    fn path(&self, number: &str) -> PathBuf {
        let found = self.found.get(number).cloned();
        found.unwrap_or_else(|| self.folder.join(format!("{PREFIX}{number}")))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{RegionId, testing::Fixture};

    use super::*;
    use crate::{deed::Deed, order::Verb};

    fn row(number: &str, command: &str) -> Inject {
        let (number, command, description) = (number.into(), command.into(), String::new());
        let deed = Deed::Order(Verb::Open { region: RegionId(0) });
        Inject { line: None, number, due: None, on_cue: true, description, command, deed }
    }

    #[test]
    fn an_old_cue_whose_row_has_left_the_list_sets_off_no_later_row() {
        let (world, folder) = (Fixture::grid(1, 1, 1).world.id(), tempfile::tempdir().unwrap());
        fs::write(folder.path().join("cue-2"), "2000000000000000\n").unwrap();
        let cues = Cues::open(world, folder.path()).unwrap();
        cues.settle(&[row("1", "open 0")]).unwrap();
        assert!(cues.is_stale(&row("2", "open 1")));
    }

    #[test]
    fn a_copied_cue_of_any_format_keeps_its_first_moment_and_its_command() {
        let world = Fixture::grid(1, 1, 1).world.id();
        let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (folder, copy) = (folder.path(), copy.path());
        let moments = [1, 2, 3].map(|it| UNIX_EPOCH + Duration::from_secs(1_000_000 * it));
        File::create(folder.join("cue-8")).unwrap().set_modified(moments[0]).unwrap();
        fs::write(folder.join("cue-1.2000000000000002"), "2000000000000000\n").unwrap();
        let rows = ["8", "1.2", "new"].map(|number| row(number, "open 0"));
        let cues = Cues::open(world, folder).unwrap();
        cues.give(&rows[2], moments[2]).unwrap();
        cues.give(&rows[2], SystemTime::now()).unwrap();
        assert_eq!(rows.each_ref().map(|row| cues.given_at(row)), moments.map(Some));

        cues.settle(&rows).unwrap();
        for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            fs::write(copy.join(entry.file_name()), fs::read(entry.path()).unwrap()).unwrap();
        }
        let cues = Cues::open(world, copy).unwrap();
        assert_eq!(rows.each_ref().map(|row| cues.given_at(row)), moments.map(Some));
        assert_eq!(Vec::from_iter(cues.all().map(|it| it.0)), ["1.2", "8", "new"]);
        assert!(rows.iter().all(|it| cues.is_stale(&row(&it.number, "open 1"))));
    }
}
