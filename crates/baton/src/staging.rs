//! The hidden folder in which `baton init` makes a world, so that a failure deletes nothing else.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use baton_setup::WorldFolder;
use tempfile::TempDir;

use crate::world_path::new_folder;

const NAME: &str = ".unfinished-baton-init";

pub struct Staging {
    target: PathBuf,
    hidden: TempDir,
    /// The target, locked until the hidden folder is gone. So another run leaves that alone.
    lock: File,
}

impl Staging {
    /// `target` must be new or empty, but for what a run that was killed has left.
    pub fn begin(target: &Path) -> Result<Self> {
        let named = || target.display().to_string();
        if !target.is_dir() {
            new_folder(target)?;
            fs::create_dir_all(target).with_context(named)?;
        }
        let lock = File::open(target).with_context(named)?;
        match lock.try_lock() {
            Ok(()) => sweep(target).with_context(named)?,
            Err(TryLockError::WouldBlock) => {
                bail!("{} is not empty: another `baton init` is at work there", named())
            }
            // Where there are no locks, a run that was killed looks like one that is at work.
            Err(TryLockError::Error(_)) => {}
        }
        new_folder(target)?;
        let hidden = tempfile::Builder::new().prefix(NAME).rand_bytes(0).tempdir_in(target)?;
        Ok(Self { target: target.into(), hidden, lock })
    }

    pub fn folder(&self) -> WorldFolder {
        WorldFolder::new(self.hidden.path())
    }

    /// Moves everything into the target, unless another program has taken one of its names meanwhile.
    pub fn finish(self) -> Result<()> {
        let made = fs::read_dir(&self.hidden)?.collect::<io::Result<Vec<_>>>()?;
        let places = Vec::from_iter(made.iter().map(|it| self.target.join(it.file_name())));
        for place in &places {
            let is_free = place.symlink_metadata().is_err();
            ensure!(is_free, "{} already exists, and is left as it is", place.display());
        }
        made.iter().zip(places).try_for_each(|(entry, place)| fs::rename(entry.path(), place))?;
        Ok(self.lock.sync_all()?)
    }
}

/// Deletes the hidden folder, if there is nothing beside it.
fn sweep(target: &Path) -> io::Result<()> {
    match &fs::read_dir(target)?.collect::<io::Result<Vec<_>>>()?[..] {
        [left] if left.file_name() == NAME && left.file_type()?.is_dir() => {
            fs::remove_dir_all(left.path())
        }
        _ => Ok(()),
    }
}
