//! The keys that an amendment brings in: making ours, and signing for none that is not ours.

use std::path::Path;

use anyhow::{Result, ensure};
use baton_amend::{NewServer, Reviewed};
use baton_protocol::{Agency, AgencyId, PublicKey, World};
use baton_setup::{Address, WorldFolder, new_key, read_key, write_key};

use crate::output::remark;

/// Refuses an amendment that gives this agency, or a new server of its, a key that its folder lacks.
/// Whoever has that key would act as the agency, or get a seat of its, perhaps beside one of its own.
pub fn check_own_keys(
    world: &World,
    folder: &WorldFolder,
    Reviewed { before, after, .. }: &Reviewed,
    agency: AgencyId,
) -> Result<()> {
    let Some(Agency { name, key, .. }) = after.agencies().get(agency.index()) else {
        return Ok(());
    };
    let (known, path) = (before.servers().len(), folder.later_key_file(name, key));
    ensure!(
        before.party_with(key).is_some() || (path.exists() && read_key(&path)?.public() == *key),
        "it gives {name} a key that is not in {}. Whoever has that key will act as you. If it is yours, \
         sign with --key-elsewhere",
        path.display()
    );
    let own = after.server_ids().filter(|server| after.agency_of(*server) == agency);
    for (place, server) in own.enumerate().filter(|(_, server)| server.index() >= known) {
        let path = folder.server_key_file(name, place);
        ensure!(
            path.exists() && read_key(&path)?.public() == after.server(server).key,
            "it adds server {server} in the name of {name}, with a key that is not in {}. Whoever \
             has that key will vote as you. If it is yours, sign with --key-elsewhere",
            path.display()
        );
        check_is_for(world, folder, &after.server(server).key, &path)?;
    }
    Ok(())
}

/// A branch shares its parent's keys, so a key in our folder may be one that the other has retired.
fn check_is_for(world: &World, folder: &WorldFolder, key: &PublicKey, path: &Path) -> Result<()> {
    ensure!(
        !folder.was_drafted_elsewhere(world, key)?,
        "{} was made for another world that shares these keys, and may have been retired there. \
         Move it away, and draft again",
        path.display()
    );
    Ok(())
}

/// Makes new keys, in the files where the other commands will look for them.
pub struct NewKeys<'a> {
    world: &'a World,
    folder: &'a WorldFolder,
    made: Vec<AgencyId>,
}

impl<'a> NewKeys<'a> {
    pub fn new(world: &'a World, folder: &'a WorldFolder) -> Self {
        Self { world, folder, made: Vec::new() }
    }

    fn check_is_ours(&self, agency: AgencyId) -> Result<()> {
        ensure!(
            self.folder.own_agencies(self.world).contains(&agency),
            "only {} can draft that, since the new key is made in its folder",
            self.world.edition().agency(agency).name
        );
        Ok(())
    }

    pub fn for_agency(&self, agency: AgencyId) -> Result<PublicKey> {
        self.check_is_ours(agency)?;
        Ok(self.folder.make_next_key(self.world, agency)?)
    }

    pub fn for_server(&mut self, agency: AgencyId, address: &Address) -> Result<NewServer> {
        self.check_is_ours(agency)?;
        let (edition, folder) = (self.world.edition(), self.folder);
        let name = &edition.agency(agency).name;
        let owners = edition.servers().iter().map(|server| &server.agency).chain(&self.made);
        let path = folder.server_key_file(name, owners.filter(|it| **it == agency).count());
        self.made.push(agency);
        // An earlier draft, which was never enacted, may have left one.
        if !path.exists() {
            let key = new_key();
            folder.mark_drafted(self.world, &key.public())?;
            write_key(&path, &key)?;
        }
        let key = read_key(&path)?.public();
        check_is_for(self.world, folder, &key, &path)?;
        remark(format!("The new server's key is in {}.", path.display()));
        Ok(NewServer { key, address: address.to_string() })
    }
}
