//! The disks that one run of `baton upgrade` has in hand.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use baton_protocol::{
    CertifiedEntry, EntryProof, Frontier, Party, SecretKey, ServerId, World, format8,
};
use baton_server::{Disk, Folder, ServerError, StoppedStore};
use baton_setup::WorldFolder;
use baton_transport::now;

use crate::{FoundingFile, Survey, attestation::seated_before, survey_disk};

#[derive(Default)]
pub struct Disks {
    pub read: Vec<OwnDisk>,
    /// Our servers that the last amendment added, and that have nothing on a disk.
    pub never_started: Vec<(ServerId, SecretKey)>,
}

pub struct OwnDisk {
    pub id: ServerId,
    pub key: SecretKey,
    pub name: String,
    data: PathBuf,
    pub survey: Survey,
}

/// Such as `server 3 (police)`.
pub fn server_name(world: &World, server: ServerId) -> String {
    let edition = world.edition();
    format!("server {server} ({})", edition.agency(edition.agency_of(server)).name)
}

impl Disks {
    /// Reads the disk of each server whose key is here, or of only one. A server that has been replaced
    /// may still have its vote, so it counts too. One that is running is an error.
    pub fn survey(
        world: &Arc<World>,
        folder: &WorldFolder,
        only: Option<ServerId>,
        data: Option<&Path>,
    ) -> Result<Self> {
        let (mut disks, mut id, mut ours) = (Self::default(), ServerId(0), Vec::new());
        // A disk may have an amendment that the folder lacks, and that adds a server.
        while id.index() < world.edition().servers().len() {
            let has_key = folder.key_file(world, Party::Server(id)).exists();
            if has_key && only.is_none_or(|only| only == id) {
                let data = data.map_or_else(|| folder.data_folder(id), Path::to_owned);
                if data.is_dir() {
                    disks.read.push(OwnDisk::survey(world, folder, id, data)?);
                }
                ours.push(id);
            }
            id.0 += 1;
        }
        let newcomers = &world.edition().seated_servers() - &seated_before(world);
        for id in ours.into_iter().filter(|it| newcomers.contains(it) && data.is_none()) {
            if disks.read.iter().all(|disk| disk.id != id || disk.survey.is_empty()) {
                disks.never_started.push((id, folder.read_key(world, Party::Server(id))?));
            }
        }
        if let Some(only) = only {
            let is_found = disks.read.len() + disks.never_started.len() > 0;
            ensure!(is_found, "the key of server {only} is not here, or its disk is not");
        }
        Ok(disks)
    }

    pub fn is_any_founded(&self) -> bool {
        self.read.iter().any(|disk| disk.survey.entry.is_some())
    }
}

impl OwnDisk {
    fn survey(
        world: &Arc<World>,
        folder: &WorldFolder,
        id: ServerId,
        data: PathBuf,
    ) -> Result<Self> {
        let (key, name) = (folder.read_key(world, Party::Server(id))?, server_name(world, id));
        let disk = Self { id, key, name, data, survey: Survey::default() };
        Ok(Self { survey: disk.with_folder(|it| survey_disk(world, &disk.key, it))?, ..disk })
    }

    /// Opens and locks the data folder for `work`, and names it in any error.
    fn with_folder<T>(
        &self,
        work: impl FnOnce(Arc<dyn Disk>) -> Result<T, ServerError>,
    ) -> Result<T> {
        let open_and_work = || anyhow::Ok(work(Arc::new(Folder::open(&self.data)?))?);
        open_and_work().with_context(|| format!("{} cannot use {}", self.name, self.data.display()))
    }

    pub fn is_upgraded(&self) -> bool {
        self.survey.format > Some(format8::FORMAT) && self.survey.entry.is_some()
    }

    pub fn has_later_schedule(&self, file: &FoundingFile) -> bool {
        !self.is_upgraded() && self.survey.schedule.iter().any(|held| file.lacks_schedule(held))
    }

    /// Refuses a disk on which the world has gone on since the founding was drafted. One that comes late
    /// may be a little further on, and the council levels its region.
    pub fn require_within(&self, world: &World, file: &FoundingFile) -> Result<()> {
        let founding = file.founding();
        let tick = self.survey.frontier.as_ref().map_or(founding.reached, Frontier::tick);
        let has_gone_on = match file.has_surveyed(self.id) {
            true => tick > founding.reached || self.has_later_schedule(file),
            false => tick > founding.level_max(world),
        };
        ensure!(
            self.is_upgraded() || !has_gone_on,
            "{} has run on since the founding was drafted at tick {}, and is at tick {tick}: see \
             \"If the old servers have run again\" in docs/upgrading.md",
            self.name,
            founding.reached
        );
        Ok(())
    }

    /// Two foundings would be two clocks.
    pub fn require_no_other(&self, founded: &CertifiedEntry) -> Result<()> {
        let is_founding = |it: &&Arc<CertifiedEntry>| matches!(it.proof, EntryProof::Founding(_));
        let held = self.survey.entry.as_ref().filter(is_founding);
        let name = &self.name;
        ensure!(held.is_none_or(|it| it.entry == founded.entry), "{name} has another founding");
        Ok(())
    }

    pub fn upgrade(&self, world: &Arc<World>, founded: &Arc<CertifiedEntry>) -> Result<()> {
        self.with_folder(|disk| StoppedStore::open(world, &self.key, disk)?.found(founded, now()))
    }
}
