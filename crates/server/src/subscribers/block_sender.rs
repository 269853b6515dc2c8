//! Makes frames of the blocks for clients. A block's events are packed once, however many get it,
//! and all that one step has for a client leaves in one frame, under one multiproof.

use std::{cell::OnceCell, collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use bytes::Bytes;

/// A block, in whichever forms its subscribers have needed so far.
pub(super) struct Parcel {
    block: CertifiedBlock,
    /// Its length in Borsh.
    pub size: usize,
    packed: OnceCell<PackedBlock>,
    plain: OnceCell<Vec<u8>>,
}

impl From<CertifiedBlock> for Parcel {
    fn from(block: CertifiedBlock) -> Self {
        Self { size: encoded_len(&block), block, packed: OnceCell::new(), plain: OnceCell::new() }
    }
}

impl Parcel {
    pub fn with_packed(block: CertifiedBlock, events: Bytes) -> Self {
        let packed = PackedBlock::of_true_events(block.commit.clone(), events).into();
        Self { packed, ..block.into() }
    }
}

#[derive(Default)]
struct Pending {
    blocks: Vec<PackedBlock>,
    /// Their length in Borsh, and about how long they will be when packed.
    size: usize,
    bytes: usize,
}

pub(super) struct BlockSender {
    world: Arc<World>,
    packers: BTreeMap<Link, FramePacker>,
    pending: BTreeMap<Link, Pending>,
    frame: Vec<u8>,
}

impl BlockSender {
    pub fn new(world: Arc<World>) -> Self {
        let (packers, pending, frame) = Default::default();
        Self { world, packers, pending, frame }
    }

    /// The bytes for a client that the network has yet to take.
    pub fn backlog(&self, to: Link, out: &dyn Outlet) -> usize {
        out.backlog(to) + self.pending.get(&to).map_or(0, |pending| pending.bytes)
    }

    /// Returns about how many bytes it will take on the link.
    pub fn send(&mut self, to: Link, parcel: &Parcel, out: &mut dyn Outlet) -> usize {
        let Parcel { block, size, packed, plain } = parcel;
        if *size > PACKED_BLOCKS_BYTES_MAX || !out.carries_packed(to) {
            let frame = plain.get_or_init(|| encode(&Response::Block(block.clone())));
            self.send_plain(to, frame, out);
            return frame.len();
        }
        if self.pending.get(&to).is_some_and(|it| it.size + size > PACKED_BLOCKS_BYTES_MAX) {
            self.flush(to, out);
        }
        let packed = packed.get_or_init(|| PackedBlock::new(&self.world, block));
        let (pending, bytes) = (self.pending.entry(to).or_default(), packed.bytes_at_most());
        pending.blocks.push(packed.clone());
        (pending.size, pending.bytes) = (pending.size + size, pending.bytes + bytes);
        bytes
    }

    /// Sends a frame after the blocks that are already due to this client.
    pub fn send_plain(&mut self, to: Link, frame: &[u8], out: &mut dyn Outlet) {
        self.flush(to, out);
        out.send(to, frame);
    }

    fn flush(&mut self, to: Link, out: &mut dyn Outlet) {
        let Some(Pending { blocks, .. }) = self.pending.remove(&to) else { return };
        self.packers.entry(to).or_default().pack_blocks(&self.world, &blocks, &mut self.frame);
        out.send(to, &self.frame);
    }

    pub fn flush_all(&mut self, out: &mut dyn Outlet) {
        while let Some((&to, _)) = self.pending.first_key_value() {
            self.flush(to, out);
        }
        self.frame.clear();
        self.frame.shrink_to(BULK_ROOM_BYTES);
    }

    pub fn forget(&mut self, link: Link) {
        self.packers.remove(&link);
        self.pending.remove(&link);
    }
}
