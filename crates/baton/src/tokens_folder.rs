//! The folder in which a gateway keeps its tokens, its people and their orders.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::{connection::agency_named, view::agency_name, world_path::open_world};

#[derive(clap::Args)]
pub struct TokensFolder {
    /// The world file, or the folder that holds world.toml
    #[arg(long, short, global = true, env = "BATON_WORLD", default_value = ".")]
    #[arg(value_name = "PATH")]
    pub world: PathBuf,
    /// The gateway's agency [default: the first whose key is in the world's folder]
    #[arg(long, global = true, value_name = "NAME")]
    agency: Option<String>,
    /// The gateway's --tokens, if it was given one
    #[arg(long, global = true, value_name = "FOLDER", conflicts_with = "agency")]
    tokens: Option<PathBuf>,
}

impl TokensFolder {
    pub fn path(&self) -> Result<PathBuf> {
        if let Some(folder) = &self.tokens {
            ensure!(folder.is_dir(), "there is no folder {}", folder.display());
            return Ok(folder.clone());
        }
        let (world, folder) = open_world(&self.world)?;
        let agency = match &self.agency {
            Some(name) => Some(agency_named(&world, name)?),
            None => {
                folder.own_agencies(&world).into_iter().chain(folder.home_agencies(&world)?).next()
            }
        };
        let agency = agency.context("give your agency's folder with --world, or give --tokens")?;
        Ok(folder.tokens_folder(&agency_name(&world, agency)))
    }
}
