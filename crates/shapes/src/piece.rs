//! Pieces: the entities in whose attributes shapes are kept.

use baton_protocol::{
    ATTRIBUTE_BYTES_MAX, Entity, Kind, Order, Plan, Point, RegionId, Spawn, Tick, Velocity, World,
    encode,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// It is not text, so no piece has a name. The last byte is the version of what follows.
const MARK: &[u8] = b"\xffbaton shape\x01";
/// The world's south-west corner.
const PLACE: Point = Point { x: 0, y: 0 };
const KIND: Kind = Kind::Fire;
const HEADER_BYTES_MAX: usize = 32;
pub(crate) const PART_BYTES: usize = ATTRIBUTE_BYTES_MAX - MARK.len() - HEADER_BYTES_MAX;

/// The one region that keeps all shapes.
pub fn home(world: &World) -> RegionId {
    world.region_at(PLACE).expect("the regions tile the world")
}

/// Readers of entities leave these out. Only what stands still in the world's corner can be one, so no
/// agency can hide anything else by this. And it must never have crossed a border, so that a neighbour's
/// colluders cannot forge one.
#[inline]
pub fn is_piece(entity: &Entity) -> bool {
    entity.kind == KIND
        && (entity.motion.from, entity.motion.velocity) == (PLACE, Velocity::default())
        && (entity.hops, entity.speed) == (0, 0)
        && entity.attributes.starts_with(MARK)
}

/// One attempt at a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attempt {
    pub nonce: u128,
    /// A later commit is void. So parts that have none by then can be retired without a race.
    pub deadline: Tick,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Header {
    /// One of the `count` parts of a revision's entry. Its bytes follow.
    Part {
        attempt: Attempt,
        entry: u32,
        index: u16,
        count: u16,
    },
    Commit(Attempt),
}

impl Header {
    /// A piece's header, and the bytes after it.
    pub fn read(attributes: &[u8]) -> Option<(Self, &[u8])> {
        let mut rest = attributes.strip_prefix(MARK)?;
        Some((Self::deserialize(&mut rest).ok()?, rest))
    }

    pub fn spawn(self, bytes: &[u8]) -> Order {
        let attributes = [MARK, &encode(&self), bytes].concat();
        Order::Spawn(Spawn::unlabelled(KIND, PLACE, 0, Plan::Stop, attributes[..].into()).into())
    }
}

/// Whether this is a commit that has had no effect, though it was applied at that tick.
pub fn is_late_commit(order: &Order, applied: Tick) -> bool {
    let Order::Spawn(spawn) = order else { return false };
    matches!(Header::read(&spawn.attributes), Some((Header::Commit(it), _)) if it.deadline < applied)
}
