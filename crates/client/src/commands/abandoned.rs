//! The open commands that their callers no longer wait for, and the memory that they take.

use std::collections::BTreeMap;

use baton_protocol::{Command, CommandId, encoded_len};

use crate::News;

/// About what a command takes beyond its encoding, with a queue of its own.
const COMMAND_BYTES: usize = 1_024;

#[derive(Default)]
pub(super) struct Abandoned {
    /// Each agency's oldest is first.
    sizes: BTreeMap<CommandId, usize>,
    bytes: usize,
}

impl Abandoned {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, id: CommandId, command: &Command) {
        let bytes = COMMAND_BYTES + encoded_len(command);
        self.bytes += bytes;
        self.bytes -= self.sizes.insert(id, bytes).unwrap_or(0);
    }

    pub fn note(&mut self, news: &News) {
        let id = match news {
            News::Answer(answer) => &answer.id,
            News::Unsent(id, _) | News::Unknown(id, _) => id,
            _ => return,
        };
        self.bytes -= self.sizes.remove(id).unwrap_or(0);
    }

    /// The oldest, if there are more than so many, or they take more than so many bytes.
    pub fn take_beyond(&mut self, count: usize, bytes: usize) -> Option<CommandId> {
        let is_over = self.sizes.len() > count || self.bytes > bytes;
        let (id, bytes) = self.sizes.first_entry().filter(|_| is_over)?.remove_entry();
        self.bytes -= bytes;
        Some(id)
    }
}
