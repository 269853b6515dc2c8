//! Makes sure that the last flush which a start has read is really on the disk.
//!
//! The process before may have died before its sync, or the sync may have failed. Linux then keeps
//! the pages in its cache and marks them clean. So the flush reads as sound, and a second sync
//! succeeds without writing it. Votes that were logged after it would lie beyond a hole.
//!
//! So a start writes the flush again. But the flush may just as well be durable, with votes that rely
//! on it, and a power cut during that write could tear it. So a copy is made durable first, and a
//! start that finds a copy finishes the work before it reads the log.

use std::io;

use baton_protocol::decode;

use super::segment_files::{Place, parse_entry, push_entry, segment_name};
use crate::{
    Disk,
    store::files::{read_if_there, remove_if_there, write_whole},
};

const COPY: &str = "last-flush";

pub(crate) fn write_again(disk: &dyn Disk, place: Place, flush: &[u8]) -> io::Result<()> {
    let mut copy = Vec::new();
    push_entry(&(place, flush), &mut copy);
    write_whole(disk, COPY, [&copy[..]].into_iter(), &mut || {})?;
    put_in_place(disk, place, flush)
}

/// Finishes a [`write_again`] that was cut short, if there was one.
pub(crate) fn recover(disk: &dyn Disk) -> io::Result<()> {
    let copy = read_if_there(disk, COPY, 0, usize::MAX)?;
    let copy = parse_entry(&copy).and_then(|entry| decode::<(Place, Vec<u8>)>(entry).ok());
    copy.map_or(Ok(()), |(place, flush)| put_in_place(disk, place, &flush))
}

fn put_in_place(disk: &dyn Disk, place: Place, flush: &[u8]) -> io::Result<()> {
    let name = segment_name(place.segment);
    disk.write_at(&name, place.offset, flush)?;
    disk.sync(&name)?;
    remove_if_there(disk, COPY)
}
