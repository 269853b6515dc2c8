//! Errors that say where in which file, and the one way in which files are made.

use std::{
    fmt,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

/// Shown as `world.toml:12: region.3.servers: gives one agency two seats`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    pub path: PathBuf,
    pub line: Option<usize>,
    pub key: Option<String>,
    pub problem: String,
}

impl FileError {
    pub fn new(path: &Path, problem: impl fmt::Display) -> Self {
        Self { path: path.into(), line: None, key: None, problem: problem.to_string() }
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.path.display())?;
        self.line.iter().try_for_each(|line| write!(f, ":{line}"))?;
        self.key.iter().try_for_each(|key| write!(f, ": {key}"))?;
        write!(f, ": {}", self.problem)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Readers {
    Anyone = 0o644,
    Owner = 0o600,
}

pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|error| FileError::new(path, error))
}

/// Makes a file, and its folder if need be. It never overwrites one: a key or a world that is
/// replaced by accident cannot be had back.
pub(crate) fn create(path: &Path, readers: Readers, bytes: &[u8]) -> Result<File, FileError> {
    let write = || -> io::Result<File> {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut file =
            File::options().write(true).create_new(true).mode(readers as u32).open(path)?;
        file.write_all(bytes)?;
        Ok(file)
    };
    write().map_err(|error| match error.kind() {
        ErrorKind::AlreadyExists => FileError::new(path, "already exists, and is left as it is"),
        _ => FileError::new(path, error),
    })
}

/// Like `create`, for a file that must survive a power cut.
pub(crate) fn create_synced(path: &Path, readers: Readers, text: &str) -> Result<(), FileError> {
    create(path, readers, text.as_bytes())?.sync_all().map_err(|error| FileError::new(path, error))
}

/// Writes a public file so that a reader finds all of it or none, in place of any that is there.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let unfinished = path.with_extension(format!("unfinished-{}", std::process::id()));
    let file = create(&unfinished, Readers::Anyone, bytes)?;
    let renamed = file.sync_all().and_then(|()| fs::rename(&unfinished, path));
    renamed.map_err(|error| FileError::new(path, error))
}
