//! Marks of what an agency has itself done: enrolled, signed a load, made a branch, a key or a disk.
//!
//! They are kept with its keys. Every other file of its folder may be replaced by one that another
//! agency has sent, and a disk may be lost.

use std::{collections::BTreeSet, path::PathBuf};

use baton_protocol::*;

use super::{WorldFolder, files_ending};
use crate::{
    Card, FileError, SignedLoad,
    file::{self, read_if_there},
    without_entities,
};

const ENROLLED_SUFFIX: &str = ".enrolled";

/// The server of a leaver's own agency that has taken its seats.
pub struct Heir {
    pub key: PublicKey,
    /// Among that agency's servers. Its key's file is named by this.
    pub place: usize,
    pub address: String,
}

impl Heir {
    fn of(leaver: ServerId, then: &Edition, next: &Edition, world: &World) -> Option<Self> {
        let is_kin = |it: &ServerId| next.agency_of(*it) == then.agency_of(leaver);
        let heir =
            then.hosted_by(leaver).find_map(|it| next.group(it).iter().copied().find(is_kin))?;
        let Server { key, address, .. } = world.edition().server(heir).clone();
        let place = next.server_ids().take(heir.index()).filter(is_kin).count();
        Some(Self { key, place, address })
    }
}

impl WorldFolder {
    pub(crate) fn mark_enrolled(&self, card: &Card) -> Result<(), FileError> {
        let path = self.keys_folder().join(format!("{}{ENROLLED_SUFFIX}", card.name));
        file::replace(&path, card.text().as_bytes())
    }

    /// The cards of the agencies that have enrolled here, as they were made.
    pub fn enrolled(&self) -> Result<Vec<Card>, FileError> {
        let keys = self.keys_folder();
        if !keys.try_exists().map_err(|error| FileError::new(&keys, error))? {
            return Ok(Vec::new());
        }
        files_ending(&keys, ENROLLED_SUFFIX)?.iter().map(|path| Card::read(path)).collect()
    }

    /// The agencies that have enrolled here or whose keys are here. A key may be kept elsewhere.
    pub fn home_agencies(&self, world: &World) -> Result<Vec<AgencyId>, FileError> {
        let enrolled = self.enrolled()?;
        let enrolled = enrolled.iter().filter_map(|card| world.edition().agency_named(&card.name));
        Ok(Vec::from_iter(BTreeSet::from_iter(enrolled.chain(self.own_agencies(world)))))
    }

    pub fn mark_load(&self, world: &World, load: &SignedLoad) -> Result<(), FileError> {
        file::replace(&self.load_mark(world, load.agency()), load.number().to_string().as_bytes())
    }

    /// The number of the last load that one of our agencies has signed for this world.
    pub fn last_load(&self, world: &World, agency: AgencyId) -> Result<Option<u64>, FileError> {
        let path = self.load_mark(world, agency);
        let number = |bytes: Vec<u8>| str::from_utf8(&bytes).ok()?.parse().ok();
        let read = |bytes| number(bytes).ok_or_else(|| FileError::new(&path, "is damaged"));
        read_if_there(&path)?.map(read).transpose()
    }

    fn load_mark(&self, world: &World, agency: AgencyId) -> PathBuf {
        let key = self.agency_key_file(&world.edition().agency(agency).name);
        key.with_extension(format!("load-signed-for-{:.16}", without_entities(world).id()))
    }

    pub fn mark_branch(&self, branch: &World) -> Result<(), FileError> {
        file::replace(&self.branch_mark(branch), &[])
    }

    pub fn has_made_branch(&self, branch: &World) -> Result<bool, FileError> {
        Ok(read_if_there(&self.branch_mark(branch))?.is_some())
    }

    /// It has the whole id, since whoever forges a branch can try many.
    fn branch_mark(&self, branch: &World) -> PathBuf {
        self.keys_folder().join(format!("branch-made-{}", branch.id()))
    }

    /// Notes the keys that a world has changed, for the others that share these keys.
    pub(super) fn mark_changed_keys(&self, world: &World) -> Result<(), FileError> {
        let editions = (0..=u16::MAX).map_while(|id| world.edition_named(EditionId(id)));
        let pairs = editions.flat_map(|it| it.agencies().iter().zip(world.edition().agencies()));
        let mut changed = pairs.filter(|(then, now)| then.key != now.key);
        changed.try_for_each(|(then, now)| {
            file::replace(&self.changed_mark(&then.key), now.key.to_string().as_bytes())
        })?;
        let editions = (0..=u16::MAX).map_while(|id| world.edition_named(EditionId(id)));
        for (then, next) in editions.clone().zip(editions.skip(1)) {
            self.mark_leavers(then, next, world)?;
            // A key that is being replaced may have leaked, and its successor may never start.
            if next.promises().next().is_some() {
                let [then, next] = [then, next].map(|it| it.as_promised(world.f(), |_| true));
                self.mark_leavers(&then, &next, world)?;
            }
        }
        Ok(())
    }

    fn mark_leavers(&self, then: &Edition, next: &Edition, world: &World) -> Result<(), FileError> {
        for leaver in then.active_servers().filter(|it| next.is_retired(*it)) {
            let heir = Heir::of(leaver, then, next, world);
            let text = heir.map(|it| format!("{} {} {}", it.key, it.place, it.address));
            let path = self.changed_mark(&then.server(leaver).key);
            file::replace(&path, text.unwrap_or_default().as_bytes())?;
        }
        Ok(())
    }

    /// `Some` if a world that shares these keys has retired the server with this one.
    pub fn heir_of(&self, key: &PublicKey) -> Result<Option<Option<Heir>>, FileError> {
        let heir = |text: Vec<u8>| {
            let text = String::from_utf8(text).ok()?;
            let [key, place, address] = Vec::from_iter(text.split_whitespace())[..] else {
                return None;
            };
            Some(Heir {
                key: key.parse().ok()?,
                place: place.parse().ok()?,
                address: address.into(),
            })
        };
        Ok(read_if_there(&self.changed_mark(key))?.map(heir))
    }

    /// The agency's key that has replaced this one in some world that shares these keys.
    pub fn successor_of(&self, key: &PublicKey) -> Result<Option<PublicKey>, FileError> {
        let path = self.changed_mark(key);
        let parse = |text: Vec<u8>| String::from_utf8_lossy(&text).trim().parse();
        read_if_there(&path)?.map(parse).transpose().map_err(|why| FileError::new(&path, why))
    }

    pub fn changed_mark(&self, key: &PublicKey) -> PathBuf {
        self.keys_folder().join(format!("changed-{key}"))
    }

    /// Notes that a server's key was made for an amendment of this world.
    pub fn mark_drafted(&self, world: &World, key: &PublicKey) -> Result<(), FileError> {
        file::replace(&self.drafted_mark(key), world.id().to_string().as_bytes())
    }

    /// A branch shares the keys' folder with its parent, so either may find keys that the other made.
    pub fn was_drafted_elsewhere(&self, world: &World, key: &PublicKey) -> Result<bool, FileError> {
        let drafted_for = read_if_there(&self.drafted_mark(key))?;
        Ok(drafted_for.is_some_and(|id| id != world.id().to_string().as_bytes()))
    }

    fn drafted_mark(&self, key: &PublicKey) -> PathBuf {
        self.keys_folder().join(format!("drafted-{key}"))
    }

    pub fn mark_disk(&self, world: &World, server: ServerId) -> Result<(), FileError> {
        file::replace(&self.disk_mark(world, server), &[])
    }

    /// The mark's file, if the server has had a disk in this world.
    pub fn disk_made(&self, world: &World, server: ServerId) -> Result<Option<PathBuf>, FileError> {
        let path = self.disk_mark(world, server);
        Ok(read_if_there(&path)?.map(|_| path))
    }

    fn disk_mark(&self, world: &World, server: ServerId) -> PathBuf {
        let key = self.key_file(world, Party::Server(server));
        key.with_extension(format!("disk-made-for-{:.16}", world.id()))
    }
}
