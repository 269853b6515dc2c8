//! The people who have tokens of their own, and the file that lists them.
//!
//! `people.json` is beside the shared tokens. It has only a hash of each token, so it opens nothing.

use std::{
    collections::HashMap,
    fmt,
    fs::File,
    os::unix::fs::{MetadataExt, fchown},
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use baton_client::folded;
use baton_protocol::EntityId;
use baton_setup::{FileError, NewFile, Readers, make_private_folder, read_if_there};
use serde::{Deserialize, Serialize};

use crate::Role;

pub const PEOPLE_MAX: usize = 10_000;
pub const UNITS_MAX: usize = 1_000;
/// The last second of the year 9999.
const EXPIRES_MAX_UNIX_S: u64 = 253_402_300_799;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Person {
    pub name: String,
    pub role: Role,
    /// With none, the person may do all that the role allows.
    pub units: Option<Units>,
    pub expires_unix_s: u64,
}

/// The only entities that somebody may command.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Units {
    pub names: Vec<String>,
    pub ids: Vec<u64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Listed {
    pub person: Person,
    #[serde(with = "hex")]
    pub token_blake3: [u8; 32],
}

/// The list, which nobody else can change while this is held. So it must not be held while anything is
/// waited for, or a revocation would wait too.
pub struct People {
    folder: File,
    path: PathBuf,
    listed: Vec<Listed>,
    /// By folded name. In a list from format 11, two people may have one.
    places: HashMap<String, Vec<usize>>,
}

impl Person {
    pub fn expires(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(self.expires_unix_s.min(EXPIRES_MAX_UNIX_S))
    }

    pub fn has_expired(&self, now: SystemTime) -> bool {
        now >= self.expires()
    }
}

impl Units {
    pub(crate) fn include(&self, id: EntityId, name: Option<&str>) -> bool {
        self.ids.contains(&id.0)
            || name.map(folded).is_some_and(|key| self.names.iter().any(|it| folded(it) == key))
    }
}

impl fmt::Display for Units {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ids = self.ids.iter().map(|id| format!("id={id}"));
        f.pad(&Vec::from_iter(self.names.iter().cloned().chain(ids)).join(", "))
    }
}

impl People {
    /// `folder` is that of a gateway's tokens.
    pub fn open(folder: &Path) -> Result<Self, FileError> {
        make_private_folder(folder)?;
        let held = File::open(folder).and_then(|it| it.lock().map(|()| it));
        let (held, path) = (held.map_err(|it| FileError::new(folder, it))?, file_in(folder));
        let listed = parse(&path, read_if_there(&path)?.as_deref())?;
        Ok(Self { folder: held, path, places: places_in(&listed), listed })
    }

    pub fn all(&self) -> impl Iterator<Item = &Person> {
        self.listed.iter().map(|it| &it.person)
    }

    pub fn named(&self, name: &str) -> Option<&Person> {
        self.places.get(&folded(name)).map(|places| &self.listed[places[0]].person)
    }

    /// Returns the token of a new person. One who is listed keeps theirs, on these terms.
    pub fn put(&mut self, person: Person) -> Result<Option<String>, FileError> {
        match self.places.entry(folded(&person.name)).or_default() {
            places if places.is_empty() => places.push(self.listed.len()),
            places if places.len() == 1 => {
                self.listed[places[0]].person = person;
                return Ok(None);
            }
            _ => {
                let problem = format!("it lists {} twice: revoke them, and add each", person.name);
                return Err(FileError::new(&self.path, problem));
            }
        }
        let token = hex::encode(rand::random::<[u8; 24]>());
        self.listed.push(Listed { person, token_blake3: blake3::hash(token.as_bytes()).into() });
        Ok(Some(token))
    }

    /// Takes out everyone who has this name.
    pub fn revoke(&mut self, name: &str) -> Option<Person> {
        let places = self.places.remove(&folded(name))?;
        let mut revoked = Vec::from_iter(places.iter().rev().map(|it| self.listed.remove(*it)));
        self.places = places_in(&self.listed);
        revoked.pop().map(|it| it.person)
    }

    pub fn save(self) -> Result<(), FileError> {
        if self.listed.len() > PEOPLE_MAX {
            return Err(FileError::new(&self.path, format!("it may list {PEOPLE_MAX} people")));
        }
        let json = serde_json::to_vec_pretty(&self.listed).expect("it has no map");
        let new = NewFile::holding(&self.path, Readers::Owner, &json)?;
        // Root changes the list of a service, which has to read it.
        let owner = self.folder.metadata().map_err(|it| FileError::new(&self.path, it))?.uid();
        _ = fchown(new.file(), Some(owner), None);
        new.replace()
    }
}

fn places_in(listed: &[Listed]) -> HashMap<String, Vec<usize>> {
    let mut places = HashMap::<_, Vec<_>>::new();
    for (place, Listed { person, .. }) in listed.iter().enumerate() {
        places.entry(folded(&person.name)).or_default().push(place);
    }
    places
}

pub(crate) fn file_in(folder: &Path) -> PathBuf {
    folder.join("people.json")
}

pub(crate) fn parse(path: &Path, bytes: Option<&[u8]>) -> Result<Vec<Listed>, FileError> {
    let damaged = |why| FileError::new(path, format!("{why}. Delete it, and add the people again"));
    bytes.map_or(Ok(Vec::new()), |it| serde_json::from_slice(it).map_err(damaged))
}
