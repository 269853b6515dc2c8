//! The bytes of a memory. Each record is a frame, with its number and its own checksum.
//!
//! Each batch is written twice over, so one damaged byte loses nothing, even in the last frame, where it
//! looks like a crash. If both copies of a record are damaged, its number is missing.

use std::collections::BTreeMap;

use baton_protocol::{Hash, decode, encode};
use borsh::BorshDeserialize;

use super::Record;
use crate::owed::Owed;

pub const MAGIC: &[u8] = b"baton TAK memory 2\n";
/// Format 11 has one frame for each batch, with no mark.
const FORMAT11_MAGIC: &[u8] = b"baton TAK memory 1\n";
/// It begins each frame, so the next can be found after damage. No text has these bytes.
const MARK: &[u8] = b"\xff\xfe\xc0\xc1";

/// A record's number, and the world in which its place was heard, if that was its writer's.
type Numbered = (u64, Option<Hash>, Owed, Record);

pub fn batch(world: Hash, first: usize, records: &[Record]) -> Vec<u8> {
    let mut frames = Vec::new();
    for (number, record) in (first as u64..).zip(records) {
        let heard_in = record.1.is_of_this_world().then_some(world);
        let bytes = encode(&(number, heard_in, record.1.owed, record));
        frames.extend([MARK, &encode(&(crc32fast::hash(&bytes), bytes))].concat());
    }
    frames.repeat(2)
}

/// The records, from the oldest, and whether any among them is lost. `None` for another kind of file.
pub fn read(bytes: &[u8], world: Hash) -> Option<(Vec<Record>, bool)> {
    if let Some(batches) = bytes.strip_prefix(FORMAT11_MAGIC) {
        return Some(read_format11(batches));
    }
    let frame_at =
        |at: usize| decode::<Numbered>(take_frame(&mut bytes[at..].strip_prefix(MARK)?)??).ok();
    let mut records = BTreeMap::new();
    for (number, heard_in, owed, (key, mut events)) in (0..bytes.len()).filter_map(frame_at) {
        events.owed = owed;
        records.insert(number, (key, events.heard_in_this_world(heard_in == Some(world))));
    }
    let is_ours = bytes.is_empty() || bytes.starts_with(MAGIC) || !records.is_empty();
    let has_lost_some = records.keys().zip(0..).any(|(number, place)| *number != place);
    is_ours.then(|| (records.into_values().collect(), has_lost_some))
}

fn read_format11(mut batches: &[u8]) -> (Vec<Record>, bool) {
    let (mut records, mut has_lost_some) = (Vec::new(), false);
    while let Some(frame) = take_frame(&mut batches) {
        has_lost_some |= frame.is_none();
        records.extend(frame.and_then(|it| decode::<Vec<Record>>(it).ok()).unwrap_or_default());
    }
    (records, has_lost_some)
}

/// `None` if the bytes end first, and `Some(None)` if its checksum is wrong.
fn take_frame<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    let (checksum, len) = <(u32, u32)>::deserialize(bytes).ok()?;
    let frame = bytes.split_off(..len as usize)?;
    Some(Some(frame).filter(|it| crc32fast::hash(it) == checksum))
}
