//! Messages for heights that this replica has yet to reach, unverified, within a quota per sender.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use crate::Message;

const HEIGHTS_AHEAD: u32 = 16;
/// Four messages a height from a leader, and room for one full block.
const MESSAGES_MAX: usize = 4 * HEIGHTS_AHEAD as usize;
const BYTES_MAX: usize = BLOCK_INPUT_BYTES_MAX + (1 << 20);

struct Waiting {
    height: Height,
    bytes: usize,
    arrived: Moment,
    message: Message,
}

#[derive(Default)]
pub(crate) struct Early(BTreeMap<ServerId, VecDeque<Waiting>>);

impl Early {
    pub fn keep(&mut self, from: ServerId, current: Height, arrived: Moment, message: Message) {
        let Some(height) = message.height().filter(|height| height.since(current) <= HEIGHTS_AHEAD)
        else {
            return;
        };
        let queue = self.0.entry(from).or_default();
        let bytes = encoded_len(&message);
        if queue.len() < MESSAGES_MAX
            && bytes + queue.iter().map(|held| held.bytes).sum::<usize>() <= BYTES_MAX
        {
            queue.push_back(Waiting { height, bytes, arrived, message });
        }
    }

    /// The next message that is no longer early.
    pub fn take(&mut self, current: Height) -> Option<(Moment, Message)> {
        let waiting = self.0.values_mut().find_map(|queue| {
            let index = queue.iter().position(|held| held.height <= current)?;
            queue.remove(index)
        })?;
        Some((waiting.arrived, waiting.message))
    }
}
