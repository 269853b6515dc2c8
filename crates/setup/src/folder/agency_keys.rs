//! An agency's later keys. Each has a file of its own, since a branch that shares the folder may need an earlier one.

use std::{fs, path::PathBuf};

use baton_protocol::{Agency, AgencyId, PublicKey, SecretKey, World};

use super::{WorldFolder, files_ending};
use crate::{
    FileError,
    file::{self, read_if_there},
    new_key, read_key, write_key,
};

const DRAFTED_FOR: &str = ".key-drafted-for-";

impl WorldFolder {
    pub(super) fn file_of_agency(&self, Agency { name, key, .. }: &Agency) -> PathBuf {
        Some(self.later_key_file(name, key))
            .filter(|it| it.exists())
            .unwrap_or(self.agency_key_file(name))
    }

    pub fn later_key_file(&self, agency: &str, key: &PublicKey) -> PathBuf {
        self.keys_folder().join(format!("{agency}.{key:.16}.key"))
    }

    /// Makes a key for the next amendment to give to an agency, unless an earlier draft of that has.
    pub fn make_next_key(&self, world: &World, agency: AgencyId) -> Result<PublicKey, FileError> {
        if let Some(key) = self.next_key(world, agency)? {
            return Ok(key.public());
        }
        let key = new_key();
        write_key(&self.later_key_file(&world.edition().agency(agency).name, &key.public()), &key)?;
        file::replace(&self.next_key_mark(world, agency), &key.public().0).map(|()| key.public())
    }

    /// The agencies' later keys that can be read here. One may have been copied in for an amendment that
    /// the folder has yet to hear of. Those that were drafted here for a past one, or for another world,
    /// are left out.
    pub fn later_keys(&self, world: &World) -> Vec<SecretKey> {
        let (mut keys, mut spent) = (Vec::new(), Vec::new());
        let of_this_world = format!("{:.16}-", world.id());
        for path in files_ending(&self.keys_folder(), "").unwrap_or_default() {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if let Some((_, draft)) = name.split_once(DRAFTED_FOR) {
                let number = draft.strip_prefix(&of_this_world).and_then(|it| it.parse().ok());
                if number <= Some(world.edition().id().0) {
                    spent.extend(fs::read(&path));
                }
            } else if let ["key", tag, _, ..] = Vec::from_iter(name.rsplit('.'))[..]
                && tag.bytes().all(|it| it.is_ascii_hexdigit())
            {
                keys.extend(read_key(&path));
            }
        }
        keys.retain(|key| !spent.iter().any(|it| *it == key.public().0));
        keys
    }

    /// The key that was made here for the next amendment.
    fn next_key(&self, world: &World, agency: AgencyId) -> Result<Option<SecretKey>, FileError> {
        let mark = self.next_key_mark(world, agency);
        let read = |bytes: Vec<u8>| {
            let key = PublicKey(bytes.try_into().map_err(|_| FileError::new(&mark, "is damaged"))?);
            read_key(&self.later_key_file(&world.edition().agency(agency).name, &key))
        };
        read_if_there(&mark)?.map(read).transpose()
    }

    fn next_key_mark(&self, world: &World, agency: AgencyId) -> PathBuf {
        let (name, number) = (&world.edition().agency(agency).name, world.edition().id().next());
        self.keys_folder().join(format!("{name}{DRAFTED_FOR}{:.16}-{number}", world.id()))
    }
}
