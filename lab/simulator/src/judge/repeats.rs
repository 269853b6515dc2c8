//! Counts the bytes that honest servers spend on sending a server what it has been sent before. That
//! tells a link which is too small for its world from one which the servers have filled with copies.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::*;

pub struct Repeats {
    f: usize,
    /// How often each server has been sent each thing.
    sent: BTreeMap<(ServerId, Hash), usize>,
    /// By sender and receiver.
    pub bytes: BTreeMap<(ServerId, ServerId), u64>,
}

/// The long things that a message carries, each with its size.
fn cargo(message: &Message) -> Vec<(Hash, usize)> {
    let block = |header: &Hashed<Header>, inputs| (header.hash(), encoded_len(inputs));
    match message {
        Message::Block { header, inputs } => vec![block(header, inputs)],
        Message::Fetched { blocks, .. } => {
            blocks.iter().map(|it| block(&it.commit.header, &it.inputs)).collect()
        }
        Message::Past(blocks) => {
            blocks.iter().map(|it| (it.header().changes, it.changes.len())).collect()
        }
        Message::StreamSlice(slice) => {
            slice.batches.iter().map(|it| (it.hash(), it.size())).collect()
        }
        Message::CrewSlice(slice) => {
            let batches = slice.stretches.iter().flat_map(|stretch| &stretch.batches);
            batches.map(|it| (it.hash(), it.size())).collect()
        }
        Message::Stretch(it) => it.batches.iter().map(|it| (it.hash(), it.size())).collect(),
        Message::Commands(it) => vec![(it.commands.hash(), it.commands.size())],
        Message::Wanted(it) => vec![(it.commands.hash(), it.commands.size())],
        Message::Chunk(it) => vec![(Hash::of(Domain::Commands, &it.request), it.bytes.len())],
        _ => Vec::new(),
    }
}

impl Repeats {
    pub fn new(f: usize) -> Self {
        Self { f, sent: BTreeMap::new(), bytes: BTreeMap::new() }
    }

    /// Takes the messages of one frame, which took `frame_bytes` on the link.
    pub fn on_frame(
        &mut self,
        (from, to): (ServerId, ServerId),
        envelopes: &[Envelope],
        frame_bytes: usize,
    ) {
        let mut again = 0;
        for Envelope { message, .. } in envelopes {
            // A batch is meant to come from f+1 of the neighbour's servers, so that one is honest.
            let meant = if matches!(
                message,
                Message::StreamSlice(_) | Message::CrewSlice(_) | Message::Stretch(_)
            ) {
                self.f + 1
            } else {
                1
            };
            for (hash, bytes) in cargo(message) {
                let times = self.sent.entry((to, hash)).or_default();
                *times += 1;
                again += if *times > meant { bytes } else { 0 };
            }
        }
        if again > 0 {
            let all: usize = envelopes.iter().map(|it| encoded_len(&it.message)).sum();
            *self.bytes.entry((from, to)).or_default() += (frame_bytes * again / all) as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_same_server_has_had_before_is_a_repeat() {
        let chunk = |offset| {
            let request = ChunkRequest { region: RegionId(0), height: Height(1), offset };
            let chunk = Chunk { request, bytes: vec![0; 100_000].into(), path: Vec::new() };
            Envelope { region: RegionId(0), message: Message::Chunk(chunk) }
        };
        let ([a, b, c], mut repeats) = ([0, 1, 2].map(ServerId), Repeats::new(1));
        repeats.on_frame((a, b), &[chunk(0)], 1_000);
        repeats.on_frame((a, c), &[chunk(0)], 1_000);
        assert!(repeats.bytes.is_empty());
        repeats.on_frame((c, b), &[chunk(0), chunk(1)], 1_000);
        assert_eq!(repeats.bytes, [((c, b), 499)].into());
    }
}
