//! The identity file, which says whose disk this is.

use std::io;

use baton_protocol::*;
use borsh::BorshDeserialize;

use super::files::{read_if_there, write_whole};
use crate::{Disk, ServerError};

pub(super) const IDENTITY: &str = "identity";

pub(crate) fn server_with(world: &World, key: &SecretKey) -> Result<ServerId, ServerError> {
    match world.edition().party_with(&key.public()) {
        Some(Party::Server(server)) => Ok(server),
        _ => Err(ServerError::WrongKey(key.public())),
    }
}

/// Refuses a disk of another world or server, or one that needs an upgrade. Any other is marked as ours
/// before anything is logged that an older Baton could not read.
pub(super) fn claim(disk: &dyn Disk, world: &World, me: ServerId) -> Result<(), ServerError> {
    match disk_format(disk, world, me)? {
        Some(FORMAT) => Ok(()),
        Some(older @ format8::FORMAT) => Err(ServerError::NotUpgraded(older)),
        None | Some(_) => Ok(mark_format(disk, world, me)?),
    }
}

/// The format that a disk is marked with, or `None` if its identity file is missing or damaged.
/// Refuses a disk of another world or server, or of a format that we cannot read.
pub(super) fn disk_format(
    disk: &dyn Disk,
    world: &World,
    me: ServerId,
) -> Result<Option<Format>, ServerError> {
    let bytes = read_if_there(disk, IDENTITY, 0, 1 << 10)?;
    let Some((id, server, format)) = read_mark(&bytes) else { return Ok(None) };
    format.require_readable().map_err(ServerError::AnotherFormat)?;
    if id != world.id() {
        return Err(ServerError::AnotherWorld(id));
    }
    if server != me {
        return Err(ServerError::AnotherServer(server));
    }
    Ok(Some(format))
}

/// Marks a disk with our format, in one step. No older Baton opens it afterwards.
pub(super) fn mark_format(disk: &dyn Disk, world: &World, me: ServerId) -> io::Result<()> {
    let mark = encode(&(world.id(), me, FORMAT));
    let parts = [&mark[..], &crc32fast::hash(&mark).to_le_bytes()];
    write_whole(disk, IDENTITY, parts.into_iter(), &mut || {})
}

/// Parses the identity file. That begins with the world, the server and the format, and ends with a
/// CRC of all before it. Every future format must keep this layout, or an older server would take
/// its disks for damaged ones. Format 1 has no format field.
fn read_mark(bytes: &[u8]) -> Option<(Hash, ServerId, Format)> {
    let (mark, crc) = bytes.split_last_chunk()?;
    let mut rest = (crc32fast::hash(mark) == u32::from_le_bytes(*crc)).then_some(mark)?;
    let (id, server) = BorshDeserialize::deserialize(&mut rest).ok()?;
    let format = if rest.is_empty() { Format(1) } else { Format::deserialize(&mut rest).ok()? };
    Some((id, server, format))
}
