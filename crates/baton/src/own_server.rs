//! One of our servers, named by its key.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail};
use baton_protocol::{Party, SecretKey, ServerId, World};
use baton_server::{Disk, Folder, ServerError};
use baton_setup::{WorldFolder, read_key};

use crate::{view::ServerView, world_path::WorldPath};

#[derive(clap::Args)]
pub struct ServerPaths {
    #[command(flatten)]
    world: WorldPath,
    /// The server's private key, which says which of the world's servers this is
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    /// The server's disk [default: data/server-N in the world's folder]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
}

pub struct OwnServer {
    pub world: Arc<World>,
    pub id: ServerId,
    pub key: SecretKey,
    pub data: PathBuf,
    pub folder: WorldFolder,
}

impl ServerPaths {
    pub fn open(self) -> Result<OwnServer> {
        let (world, folder) = self.world.open()?;
        let key = read_key(&self.key)?;
        let Some(Party::Server(id)) = world.edition().party_with(&key.public()) else {
            let path = self.key.display();
            bail!(
                "{path} is not the key of any server in the world {:?}. If a reconfiguration has added it, `baton amend status` fetches that",
                world.name()
            );
        };
        let data = self.data.unwrap_or_else(|| folder.data_folder(id));
        Ok(OwnServer { world, id, key, data, folder })
    }
}

impl OwnServer {
    pub fn in_folder(world: &Arc<World>, folder: &WorldFolder, id: ServerId) -> Result<Self> {
        let key = folder.read_key(world, Party::Server(id))?;
        Ok(Self {
            world: world.clone(),
            id,
            key,
            data: folder.data_folder(id),
            folder: folder.clone(),
        })
    }

    pub fn name(&self) -> ServerView {
        ServerView::new(&self.world, self.id)
    }

    /// Opens and locks the data folder for `work`, and names it in any error.
    pub fn with_disk<T>(
        &self,
        work: impl FnOnce(Arc<dyn Disk>) -> Result<T, ServerError>,
    ) -> Result<T> {
        let open_and_work = || anyhow::Ok(work(Arc::new(Folder::open(&self.data)?))?);
        open_and_work()
            .with_context(|| format!("{} cannot use {}", self.name(), self.data.display()))
    }
}

#[derive(clap::Args, Clone, Copy)]
pub struct HistoryBudget {
    /// Keep old ticks until a server's disk holds this much. What named recorders lack is kept anyway
    #[arg(long, env = "BATON_HISTORY_MIB", value_name = "MIB")]
    #[arg(default_value_t = (baton_server::HISTORY_BUDGET >> 20) as u32)]
    pub history_mib: u32,
}

impl HistoryBudget {
    pub fn bytes(self) -> u64 {
        u64::from(self.history_mib) << 20
    }
}
