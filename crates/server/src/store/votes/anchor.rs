//! Noticing that the data folder is a copy, which may be an old one.
//!
//! Every start writes a new file, the *anchor*, that holds its own time of birth. A copy of that file
//! is born later than it says. Inodes are reused and devices renumbered, so neither is looked at.

use std::io;

use baton_protocol::encode;

use crate::{
    Disk,
    store::{
        files::{read, remove_if_there},
        identity::IDENTITY,
    },
};

const ANCHOR: &str = "anchor";

const NEXT_ANCHOR: &str = "anchor-next";

pub(crate) fn is_copy(disk: &dyn Disk) -> io::Result<bool> {
    match disk.birth(ANCHOR) {
        Ok(Some(birth)) => Ok(read(disk, ANCHOR, 0, 1 << 10)? != encode(&birth)),
        // A folder that no server has started on may be handed out freely.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        other => other.map(|_| false),
    }
}

/// Makes this folder the original. Any doubt must be durable first.
///
/// The anchor is new each time, so that even a copy which is written over the same files is
/// noticed, unless it was made since the last start.
pub(crate) fn drop_anchor(disk: &dyn Disk) -> io::Result<()> {
    if disk.birth(IDENTITY)?.is_none() {
        return Ok(());
    }
    remove_if_there(disk, NEXT_ANCHOR)?;
    disk.write_at(NEXT_ANCHOR, 0, &[])?;
    let birth = disk.birth(NEXT_ANCHOR)?.unwrap_or_default();
    disk.write_at(NEXT_ANCHOR, 0, &encode(&birth))?;
    disk.sync(NEXT_ANCHOR)?;
    disk.rename(NEXT_ANCHOR, ANCHOR)
}
