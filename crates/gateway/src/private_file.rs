//! Files that only the gateway's own user can read. Each appears complete or not at all.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use baton_setup::{Readers, make_folder, read_text};
use tempfile::NamedTempFile;

use crate::StartError;

/// Reads the file, which it first makes if there is none. Gateways that start together agree on it.
pub fn read_or_create(
    path: &Path,
    content: impl FnOnce() -> io::Result<String>,
) -> Result<String, StartError> {
    let create = || match draft(path, &content()?)?.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    };
    let text = match read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => create().and_then(|()| read(path)),
        text => text,
    };
    text.map_err(StartError::about(path))
}

pub fn replace(path: &Path, content: &str) -> io::Result<()> {
    draft(path, content)?.persist(path).map(drop).map_err(|failure| failure.error)
}

fn read(path: &Path) -> io::Result<String> {
    // The file's group may read it, since that is how service managers hand over credentials.
    if fs::metadata(path)?.permissions().mode() & 0o006 != 0 {
        return Err(io::Error::other("every user can read or change this file: `chmod 600` it"));
    }
    read_text(path).map_err(|error| io::Error::other(error.problem))
}

fn draft(path: &Path, content: &str) -> io::Result<NamedTempFile> {
    let folder = path.parent().ok_or(ErrorKind::InvalidInput)?;
    make_folder(folder, Readers::Owner)?;
    let mut file = NamedTempFile::new_in(folder)?;
    file.write_all(content.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}
