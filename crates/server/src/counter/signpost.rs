//! A file in the data folder that says where the second store is.
//!
//! A power cut may leave the last flush in the store alone. An operator's command must put it in the log
//! before it writes there, or the next start would find a flush missing and take the disk for old. A wrong
//! path does no harm, since a copy has the log's keyed checksum and names the flush before it.

use std::{ffi::OsStr, io, os::unix::ffi::OsStrExt, path::Path};

use bytes::Bytes;

use super::cell::peek_at_copy;
use crate::{Disk, disk::PAGE};

const SIGNPOST: &str = "second-store";

/// Call it before the first flush of a run.
pub fn note_second_store(disk: &dyn Disk, store: &Path) -> io::Result<()> {
    let line = [store.canonicalize()?.as_os_str().as_bytes(), b"\n"].concat();
    if !disk.read_at(SIGNPOST, 0, PAGE).is_ok_and(|noted| noted.starts_with(&line)) {
        disk.write_at(SIGNPOST, 0, &line)?;
    }
    disk.sync(SIGNPOST)
}

/// It is empty if there is no store, or that cannot be read.
pub(crate) fn second_stores_copy(disk: &dyn Disk) -> Bytes {
    let noted = disk.read_at(SIGNPOST, 0, PAGE).unwrap_or_default();
    let path = noted.split(|byte| *byte == b'\n').next().unwrap_or_default();
    peek_at_copy(OsStr::from_bytes(path).as_ref()).unwrap_or_default()
}
