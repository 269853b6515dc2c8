//! The frames between a client and a server. Commands and blocks are packed. All else is rare, and
//! is one [`Request`] or [`Response`] in Borsh.

use crate::{service::ResponseKind, *};

/// The most fields that a client's plain frame may have. No command has more than one for every
/// three bytes.
const REQUEST_FIELDS_MAX: usize = CLIENT_FRAME_BYTES_MAX / 3;

/// No entry of the clock is longer, with its amendment and its proof. Servers pass on none that is.
const ENTRY_FRAME_BYTES_MAX: usize = 1 << 20;
const _: () = assert!(
    2 * (BILL_BYTES_MAX + RECORDERS_BYTES_MAX + CONVICTIONS_BYTES_MAX) <= ENTRY_FRAME_BYTES_MAX
);

/// The most that blocks may take in Borsh, if they take this many bytes when packed. It follows the
/// packed length because a client has no shares: a server must spend its link to spend a client's time.
pub fn unpacked_blocks_max(packed_bytes: usize) -> usize {
    ((16 << 10) + 32 * packed_bytes).min(16 << 20)
}

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error(transparent)]
    Plain(#[from] DecodeError),
    #[error(transparent)]
    Packed(#[from] UnpackError),
}

impl Request {
    /// A frame that stands alone. Commands have little in common with those sent before, and so a
    /// server need remember nothing for each of its clients.
    pub fn packed(&self, world: &World) -> Vec<u8> {
        let Self::Commands(all) = self else { return encode(self) };
        let mut frame = Vec::new();
        FramePacker::without_memory().pack(world, &mut frame, |to| all.pack(to));
        frame
    }

    /// Reads an untrusted frame, and returns the work that it took, whether or not it succeeds.
    pub fn read(world: &World, frame: &[u8]) -> (Result<Self, FrameError>, Work) {
        if !is_packed(frame) {
            let (request, work) = decode_metered(frame, REQUEST_FIELDS_MAX);
            return (request.map_err(Into::into), work);
        }
        let (all, work) = FrameUnpacker::default().unpack(world, frame, CLIENT_FRAME_BYTES_MAX);
        let all = all.and_then(|all| all.ok_or(UnpackError::OutOfStep));
        (all.map(Self::Commands).map_err(Into::into), work)
    }
}

impl Response {
    /// One byte can take a hundred in memory, so it gives up on what no honest server sends.
    fn read_plain(world: &World, frame: &[u8]) -> Result<Self, DecodeError> {
        use ResponseKind::{Block, Clock, Editions, Preview, Summary};
        let fields_max = match frame.first().and_then(|tag| ResponseKind::from_repr((*tag).into()))
        {
            // These have no small field that is large in memory, and their certificates are short.
            Some(Block | Summary | Preview)
                if frame.len() <= WHOLE_BLOCK_BYTES_MAX + CHUNK_BYTES_MAX =>
            {
                return decode(frame);
            }
            Some(Clock | Editions) if frame.len() <= ENTRY_FRAME_BYTES_MAX => ENTRY_FRAME_BYTES_MAX,
            Some(Block | Summary | Preview | Clock | Editions) => 0,
            // Enough for the status of every region, or for the petitions of every agency.
            _ => {
                let (regions, agencies) =
                    (world.region_ids().count(), world.edition().agencies().len());
                (512 << 10) + 256 * regions + BILL_BYTES_MAX * agencies
            }
        };
        decode_metered(frame, fields_max).0
    }
}

impl FramePacker {
    /// Packs blocks that are together within [`unpacked_blocks_max`] of their events.
    pub fn pack_blocks(&mut self, world: &World, blocks: &[PackedBlock], frame: &mut Vec<u8>) {
        self.pack(world, frame, |to| PackedBlock::deliver(blocks, to));
    }
}

impl PackedBlock {
    /// A frame of only this block, which stands alone.
    pub fn frame(&self, world: &World) -> Vec<u8> {
        let mut frame = Vec::new();
        FramePacker::without_memory().pack_blocks(world, std::slice::from_ref(self), &mut frame);
        frame
    }
}

impl FrameUnpacker {
    /// Reads a server's next frame, whether it is packed or plain.
    pub fn responses(&mut self, world: &World, frame: &[u8]) -> Result<Vec<Response>, FrameError> {
        if !is_packed(frame) {
            return Ok(vec![Response::read_plain(world, frame)?]);
        }
        let bytes_max = size_of::<u32>() + unpacked_blocks_max(frame.len());
        let blocks = self.unpack::<Deliveries>(world, frame, bytes_max).0?;
        Ok(blocks.into_iter().flat_map(|it| it.0).map(Response::from).collect())
    }
}
