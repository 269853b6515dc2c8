//! The disks that one run of `baton upgrade` has in hand.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use baton_protocol::{CertifiedEntry, EntryProof, Frontier, Party, ServerId, World, format8};
use baton_server::{Survey, survey_disk, upgrade_disk};
use baton_setup::{FoundingFile, WorldFolder};
use baton_transport::now;

use crate::own_server::OwnServer;

pub struct OwnDisk {
    pub server: OwnServer,
    pub survey: Survey,
}

/// Reads the disk of each server whose key is here, or of only one. A server that has been replaced
/// may still have its vote, so it counts too. One that is running is an error.
pub fn survey_all(
    world: &Arc<World>,
    folder: &WorldFolder,
    only: Option<ServerId>,
    data: Option<&Path>,
) -> Result<Vec<OwnDisk>> {
    let (mut disks, mut id) = (Vec::new(), ServerId(0));
    // A disk may have an amendment that the folder lacks, and that adds a server.
    while id.index() < world.edition().servers().len() {
        let data = data.map_or_else(|| folder.data_folder(id), Path::to_owned);
        let is_ours = folder.key_file(world, Party::Server(id)).exists() && data.is_dir();
        if is_ours && only.is_none_or(|only| only == id) {
            let server = OwnServer { data, ..OwnServer::in_folder(world, folder, id)? };
            let survey = server.with_disk(|disk| survey_disk(world, &server.key, disk))?;
            disks.push(OwnDisk { server, survey });
        }
        id.0 += 1;
    }
    if let Some(only) = only {
        ensure!(!disks.is_empty(), "the key of server {only} is not here, or its disk is not");
    }
    Ok(disks)
}

impl OwnDisk {
    pub fn is_upgraded(&self) -> bool {
        self.survey.format > Some(format8::FORMAT) && self.survey.entry.is_some()
    }

    pub fn has_later_schedule(&self, file: &FoundingFile) -> bool {
        !self.is_upgraded() && self.survey.schedule.iter().any(|held| file.lacks_schedule(held))
    }

    /// Refuses a disk on which the world has gone on since the founding was drafted. One that comes late
    /// may be a little further on, and the council levels its region.
    pub fn require_within(&self, file: &FoundingFile) -> Result<()> {
        let (founding, OwnServer { world, id, .. }) = (file.founding(), &self.server);
        let tick = self.survey.frontier.as_ref().map_or(founding.reached, Frontier::tick);
        let has_gone_on = match file.has_surveyed(*id) {
            true => tick > founding.reached || self.has_later_schedule(file),
            false => tick > founding.level_max(world),
        };
        ensure!(
            self.is_upgraded() || !has_gone_on,
            "{} has run on since the founding was drafted at tick {}, and is at tick {tick}: see \
             \"If the old servers have run again\" in docs/upgrading.md",
            self.server.name(),
            founding.reached
        );
        Ok(())
    }

    /// Two foundings would be two clocks.
    pub fn require_no_other(&self, founded: &CertifiedEntry) -> Result<()> {
        let is_founding = |it: &&Arc<CertifiedEntry>| matches!(it.proof, EntryProof::Founding(_));
        let held = self.survey.entry.as_ref().filter(is_founding);
        let name = self.server.name();
        ensure!(held.is_none_or(|it| it.entry == founded.entry), "{name} has another founding");
        Ok(())
    }

    pub fn upgrade(&self, founded: &Arc<CertifiedEntry>) -> Result<()> {
        let OwnServer { world, key, .. } = &self.server;
        self.server.with_disk(|disk| upgrade_disk(world, key, disk, founded, now()))
    }
}
