//! Reading, writing and removing whole files, in ways that are safe to repeat after a crash.

use std::io;

use crate::{Disk, disk::PAGE};

const UNFINISHED: &str = "unfinished";
/// The server's own thread has another, since a job may be writing meanwhile.
const UNFINISHED_SMALL: &str = "unfinished-small";

/// Reads part of a file. An error names it.
pub(super) fn read(disk: &dyn Disk, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("{name}: {error}"));
    disk.read_at(name, offset, len).map_err(named)
}

/// The same, but a file that does not exist reads as an empty one. Any other error says nothing of
/// what the file holds, so it must never be taken for absence or for damage.
pub(super) fn read_if_there(
    disk: &dyn Disk,
    name: &str,
    offset: u64,
    len: usize,
) -> io::Result<Vec<u8>> {
    match read(disk, name, offset, len) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        other => other,
    }
}

/// Like [`write_whole`], in one write, and safe while jobs run.
pub(super) fn write_small(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    remove_if_there(disk, UNFINISHED_SMALL)?;
    disk.write_at(UNFINISHED_SMALL, 0, bytes)?;
    disk.sync(UNFINISHED_SMALL)?;
    disk.rename(UNFINISHED_SMALL, name)
}

/// Writes a file so that it has its name only once it is whole and durable.
pub(super) fn write_whole<'a>(
    disk: &dyn Disk,
    name: &str,
    pieces: impl Iterator<Item = &'a [u8]>,
    rest: &mut dyn FnMut(),
) -> io::Result<()> {
    remove_if_there(disk, UNFINISHED)?;
    let mut offset = 0;
    for piece in pieces {
        // Write one page at a time. The kernel caches a file in units as large as the writes that
        // made it, and a later write dirties a whole unit. A log flush is only a few pages, so
        // large units would make it write far more than it needs to.
        for page in piece.chunks(PAGE) {
            disk.write_at(UNFINISHED, offset, page)?;
            offset += page.len() as u64;
        }
        disk.sync(UNFINISHED)?;
        rest();
    }
    disk.rename(UNFINISHED, name)
}

pub(super) fn remove_if_there(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// The file that holds the events of this segment's blocks.
pub(crate) fn events_name(segment: u64) -> String {
    format!("events-{segment:08}")
}
