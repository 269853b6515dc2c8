//! Writing and removing whole files, in ways that are safe to repeat after a crash.

use std::io;

use crate::{Disk, disk::PAGE};

const UNFINISHED: &str = "unfinished";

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
