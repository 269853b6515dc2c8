//! The hidden folder in which `baton init` makes a world, so that a failure deletes nothing else.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use baton_setup::{WorldFolder, make_private_folder};
use tempfile::{TempDir, TempPath};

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
            make_private_folder(target)?;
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
        for entry in fs::read_dir(&self.hidden)? {
            let place = self.target.join(entry?.file_name());
            let is_free = place.symlink_metadata().is_err();
            ensure!(is_free, "{} already exists, and is left as it is", place.display());
        }
        let moved = move_all(self.hidden.path(), &self.target).and_then(|()| self.lock.sync_all());
        moved.with_context(|| self.target.display().to_string())
    }
}

/// It replaces no file. The world file goes last, so that a world that was cut short
/// cannot be taken for a whole one.
fn move_all(from: &Path, to: &Path) -> io::Result<()> {
    let made = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    let (folders, mut files): (Vec<_>, Vec<_>) = made.iter().partition(|it| it.path().is_dir());
    files.sort_by_key(|it| it.path() == WorldFolder::new(from).world_file());
    folders.iter().try_for_each(|it| fs::rename(it.path(), to.join(it.file_name())))?;
    for file in files {
        TempPath::try_from_path(file.path())?.persist_noclobber(to.join(file.file_name()))?;
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_taken_at_the_last_instant_is_left_alone_and_no_world_file_appears() {
        for taken in ["world.toml", "data/ours", "keys/ours"] {
            let [from, to] = [(); 2].map(|()| TempDir::new().unwrap());
            let write = |path: PathBuf, text| {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            };
            for made in ["data/disk", "world.toml", "keys/key"] {
                write(from.path().join(made), "new");
            }
            write(to.path().join(taken), "ours");
            assert!(move_all(from.path(), to.path()).is_err());
            let read = |name| fs::read_to_string(to.path().join(name)).unwrap_or_default();
            assert_eq!(read(taken), "ours");
            assert_ne!(read("world.toml"), "new");
        }
    }

    #[test]
    fn no_world_file_appears_before_all_of_its_loads() {
        // A folder is listed in any order, so each load takes its turn to be the one that fails.
        let loads = Vec::from_iter((0..32).map(|agency| format!("agency-{agency}.load")));
        for taken in &loads {
            let [from, to] = [(); 2].map(|()| TempDir::new().unwrap());
            let (early, late) = loads.split_at(loads.len() / 2);
            for made in early.iter().chain([&"world.toml".into()]).chain(late) {
                fs::write(from.path().join(made), "new").unwrap();
            }
            fs::write(to.path().join(taken), "ours").unwrap();
            assert!(move_all(from.path(), to.path()).is_err());
            assert!(!to.path().join("world.toml").exists(), "it came before {taken}");
        }
    }
}
