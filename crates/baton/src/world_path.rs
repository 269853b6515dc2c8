//! A world, named by its file or by its folder.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use baton_protocol::World;
use baton_setup::{FileError, WorldFolder, read_world};

#[derive(clap::Args)]
pub struct WorldPath {
    /// The world file, or the folder that holds world.toml
    #[arg(
        long,
        short,
        global = true,
        env = "BATON_WORLD",
        default_value = ".",
        value_name = "PATH"
    )]
    world: PathBuf,
}

impl WorldPath {
    pub fn open(&self) -> Result<(Arc<World>, WorldFolder), FileError> {
        open_world(&self.world)
    }
}

/// The world, and the folder in which to look for its keys and disks.
pub fn open_world(path: &Path) -> Result<(Arc<World>, WorldFolder), FileError> {
    let (file, folder) = match path.parent() {
        Some(parent) if !path.is_dir() => (path.to_owned(), WorldFolder::new(parent)),
        _ => (WorldFolder::new(path).world_file(), WorldFolder::new(path)),
    };
    Ok((Arc::new(read_world(&file)?), folder))
}
