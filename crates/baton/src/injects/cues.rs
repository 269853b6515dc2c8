//! A controller's word for a row. It is a file, so that it needs no player to be running.
//!
//! The file holds the moment at which the word was first given, in nanoseconds of Unix time by this
//! machine's clock. So a copy of the folder keeps the order of its cues.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use baton_setup::{NewFile, Readers, make_private_folder};

const PREFIX: &str = "cue-";

/// Does nothing to a row that has its cue already.
pub fn give(folder: &Path, row: &str, at: SystemTime) -> Result<()> {
    make_private_folder(folder)?;
    match holding(folder, row, at)?.create() {
        Err(_) if path(folder, row).exists() => Ok(File::open(folder)?.sync_all()?),
        made => Ok(made?),
    }
}

pub fn withdraw(folder: &Path, row: &str) -> Result<()> {
    fs::remove_file(path(folder, row))?;
    Ok(File::open(folder)?.sync_all()?)
}

pub fn given_at(folder: &Path, row: &str) -> Option<SystemTime> {
    let modified = fs::metadata(path(folder, row)).and_then(|file| file.modified()).ok()?;
    Some(written(folder, row).unwrap_or(modified))
}

/// By row.
pub fn all(folder: &Path) -> Result<BTreeMap<String, SystemTime>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        entries => entries.with_context(|| folder.display().to_string())?,
    };
    let mut cues = BTreeMap::new();
    for entry in entries {
        let name = entry?.file_name();
        let row = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
        cues.extend(row.and_then(|row| Some((row.to_owned(), given_at(folder, row)?))));
    }
    Ok(cues)
}

/// A cue of format 8 is an empty file, and its moment is the file's own time. This writes that into it.
pub fn write_moments(folder: &Path) -> Result<()> {
    let mut bare = all(folder)?.into_iter().filter(|(row, _)| written(folder, row).is_none());
    bare.try_for_each(|(row, at)| Ok(holding(folder, &row, at)?.replace()?))
}

fn holding(folder: &Path, row: &str, at: SystemTime) -> Result<NewFile> {
    let text = format!("{}\n", at.duration_since(UNIX_EPOCH)?.as_nanos());
    Ok(NewFile::holding(&path(folder, row), Readers::Owner, text.as_bytes())?)
}

fn written(folder: &Path, row: &str) -> Option<SystemTime> {
    let nanos = fs::read_to_string(path(folder, row)).ok()?.trim().parse().ok()?;
    Some(UNIX_EPOCH + Duration::from_nanos(nanos))
}

fn path(folder: &Path, row: &str) -> PathBuf {
    folder.join(format!("{PREFIX}{row}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copied_cue_keeps_the_moment_at_which_it_was_first_given_even_if_it_is_of_format_8() {
        let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (folder, copy) = (folder.path(), copy.path());
        let [early, late] = [1, 2].map(|nanos| UNIX_EPOCH + Duration::new(1_000_000 * nanos, 0));
        give(folder, "open", late).unwrap();
        give(folder, "open", SystemTime::now()).unwrap();
        File::create(path(folder, "close")).unwrap().set_modified(early).unwrap();
        let cues = BTreeMap::from([("close".into(), early), ("open".into(), late)]);
        assert_eq!(all(folder).unwrap(), cues);

        write_moments(folder).unwrap();
        for row in ["open", "close"] {
            fs::write(path(copy, row), fs::read(path(folder, row)).unwrap()).unwrap();
        }
        assert_eq!(all(copy).unwrap(), cues);
    }
}
