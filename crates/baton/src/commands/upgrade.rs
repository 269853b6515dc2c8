//! `baton upgrade`.

use std::{path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::{Result, ensure};
use baton_protocol::{FORMAT, Party, ServerId};
use baton_server::{disk_format, mark_format};

use crate::{output::say, own_server::OwnServer, world_path::open_world};

/// Bring the disks of a stopped world up to this version of Baton, in place
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton upgrade town --check
  baton upgrade town
  baton upgrade ours --server 7 --data /var/lib/baton

The world keeps its id, keys, ticks and entities, and its recordings are read as they are. A run that
was cut short is finished by the next. The older Baton cannot use a disk afterwards.")]
pub struct Upgrade {
    /// The world's folder
    #[arg(default_value = ".")]
    world: PathBuf,
    /// Say what would be done, and change nothing
    #[arg(long)]
    check: bool,
    /// Only this server, by its number in the world file [default: all whose keys are here]
    #[arg(long, value_name = "N")]
    server: Option<ServerId>,
    /// Where its disk is [default: data/server-N in the world's folder]
    #[arg(long, value_name = "FOLDER", requires = "server")]
    data: Option<PathBuf>,
}

impl Upgrade {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = open_world(&self.world)?;
        let mut disks = Vec::new();
        // A server that has been replaced may still have its vote, so its disk counts too.
        for id in world.edition().server_ids().filter(|id| self.server.is_none_or(|it| it == *id)) {
            let data = self.data.clone().unwrap_or_else(|| folder.data_folder(id));
            if folder.key_file(&world, Party::Server(id)).exists() && data.is_dir() {
                let server = OwnServer { data, ..OwnServer::in_folder(&world, &folder, id)? };
                // Each disk stays locked, and none is changed until all have been looked at.
                let (format, disk) = server
                    .with_disk(|disk| Ok((disk_format(&*disk, &world, id)?, Arc::clone(&disk))))?;
                disks.push((server, disk, format));
            }
        }
        ensure!(!disks.is_empty(), "{} has no server's key with a disk", self.world.display());
        for (server, disk, format) in disks {
            let name = server.name();
            if format == Some(FORMAT) {
                say(format!("{name} has format {FORMAT} already"))?;
            } else if self.check {
                say(format!("{name} can be upgraded to format {FORMAT}"))?;
            } else {
                mark_format(&*disk, &world, server.id)?;
                say(format!("{name} has been upgraded to format {FORMAT}"))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
