//! A summary's notices. Like events, they are packed alone, so that one packing serves every subscriber.

use super::{Memory, Packer, Unpacked, Unpacker};
use crate::*;

const APPLIED: u64 = 0;
const RELEASED: u64 = 1;
const HERE: u64 = 2;
const PLAIN: u64 = 3;
const TAG_BITS: u32 = 2;

pub(super) fn pack_notices(world: &World, region: RegionId, notices: &Notices) -> Vec<u8> {
    let (mut memory, mut packed) = (Memory::default(), Vec::new());
    let mut to = Packer::new(world, &mut memory);
    to.guess.enter(world, region);
    to.list(notices, |to, tick| to.list(tick, Packer::notice));
    to.out.finish(&mut packed);
    packed
}

/// Fails if they take more than `bytes_max` in Borsh.
pub(super) fn unpack_notices(
    world: &World,
    region: RegionId,
    packed: &[u8],
    bytes_max: usize,
) -> Unpacked<Notices> {
    let mut memory = Memory::default();
    let mut from = Unpacker::new(world, &mut memory, packed, bytes_max);
    from.guess.enter(world, region);
    let notices = from.list(|from| from.list(Unpacker::notice))?;
    from.input.finish().map(|()| notices)
}

impl Packer<'_> {
    fn notice(&mut self, notice: &Notice) {
        match *notice {
            Notice::Answered { command, outcome: Outcome::Applied(Some(id)) } => {
                self.out.bits(APPLIED, TAG_BITS);
                self.applied(command, id);
            }
            Notice::Released { id, to } => {
                self.out.bits(RELEASED, TAG_BITS);
                self.id(id);
                self.neighbour(to);
            }
            Notice::Here(id) => {
                self.out.bits(HERE, TAG_BITS);
                self.id(id);
            }
            _ => {
                self.out.bits(PLAIN, TAG_BITS);
                self.plain(notice);
            }
        }
    }
}

impl Unpacker<'_> {
    fn notice(&mut self) -> Unpacked<Notice> {
        let notice = match self.input.bits(TAG_BITS)? {
            APPLIED => {
                let (command, outcome) = self.applied()?;
                Notice::Answered { command, outcome }
            }
            RELEASED => Notice::Released { id: self.id()?, to: self.neighbour()? },
            HERE => Notice::Here(self.id()?),
            _ => return self.plain(),
        };
        self.charge(encoded_len(&notice)).map(|()| notice)
    }
}
