//! Writing and removing whole files, in ways that are safe to repeat after a crash.

use std::io;

use crate::Disk;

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
        disk.write_at(UNFINISHED, offset, piece)?;
        offset += piece.len() as u64;
        disk.sync(UNFINISHED)?;
        rest();
    }
    disk.rename(UNFINISHED, name)
}

/// The same for a file of zeros.
pub(super) fn allocate_whole(disk: &dyn Disk, name: &str, len: u64) -> io::Result<()> {
    remove_if_there(disk, UNFINISHED)?;
    disk.allocate(UNFINISHED, len)?;
    disk.sync(UNFINISHED)?;
    disk.rename(UNFINISHED, name)
}

pub(super) fn remove_if_there(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
