//! What lets a region refuse a write whose caller may have died before the last one that it would replace.
//! `lab/spec/region.md` has the rules, under "The order of writes".

use std::{collections::BTreeMap, io, num::NonZeroU64};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AgencyId, Order, Tick};

/// No turn lasts longer. At ten times real time that is 6 s, in which two round trips and a pause must fit.
pub const TURN_TICKS_MAX: u32 = 1_200;
/// An entity takes its marks across a border for so long after the newest was left.
pub const MARKS_TRAVEL_TICKS: u32 = 1_200;

/// A program whose writes do not overtake each other. It takes a new id whenever it gives a write up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct WriterId(pub NonZeroU64);

impl From<u64> for WriterId {
    fn from(number: u64) -> Self {
        Self(NonZeroU64::new(number).unwrap_or(NonZeroU64::MIN))
    }
}

/// What had been certified when a write's caller was last known to be waiting for it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Guard {
    pub writer: Option<WriterId>,
    /// A tick of the region that gets the copy. It says nothing of an entity that has come in later.
    pub here: Tick,
    /// A tick in which the entity was live, in whichever region, or tick 0.
    pub since: Tick,
    /// The tick that first refused the write, if one has.
    pub first_refused: Option<Tick>,
}

/// A copy or a bulletin with its guard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Guarded {
    pub guard: Guard,
    pub order: Order,
}

impl Guarded {
    /// The first byte of an [`Order::Guarded`].
    const TAG: u8 = 8;
}

/// It holds no second guard, or a long chain of them would overflow the reader's stack.
impl BorshDeserialize for Guarded {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (guard, tag) = BorshDeserialize::deserialize_reader(reader)?;
        if tag == Self::TAG {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an order has two guards"));
        }
        let tag = [tag];
        let mut rest: &mut dyn io::Read = &mut io::Read::chain(&tag[..], reader);
        Ok(Self { guard, order: Order::deserialize_reader(&mut rest)? })
    }
}

/// The last write to one part of an entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub tick: Tick,
    pub writer: Option<WriterId>,
}

/// While it lasts, only writes that were first refused by tick `rank` are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteTurn {
    pub rank: Tick,
    pub until: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Marks {
    pub motion: Mark,
    pub rest: Mark,
    pub turn: Option<WriteTurn>,
}

impl Marks {
    /// The most that they take, encoded.
    pub const BYTES_MAX: usize = 35;

    pub fn all(mark: Mark) -> Self {
        Self { motion: mark, rest: mark, turn: None }
    }

    pub fn could_be_left_before(&self, tick: Tick) -> bool {
        self.newest() < tick && self.turn.is_none_or(|it| it.until < tick.plus(TURN_TICKS_MAX))
    }

    pub fn newest(&self) -> Tick {
        self.motion.tick.max(self.rest.tick)
    }
}

/// What has marks in a region, besides its entities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Furnishing {
    Closure,
    ShapesOf(AgencyId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegionMarks {
    /// The last tick in which anything that has no marks was written.
    pub unmarked: Tick,
    pub furnishings: BTreeMap<Furnishing, Marks>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntityId, decode, encode};

    #[test]
    fn an_order_decodes_with_one_guard_and_not_with_two() {
        let guarded = |order| Order::Guarded(Guarded { guard: Guard::default(), order }.into());
        let once = guarded(Order::StopWaiting(EntityId(7)));
        assert_eq!(decode::<Order>(&encode(&once)).unwrap(), once);
        assert!(decode::<Order>(&encode(&guarded(once))).is_err());
    }

    #[test]
    fn marks_take_no_more_than_the_audit_allows_for() {
        let marks = Marks::all(Mark { tick: Tick(1), writer: Some(1.into()) });
        let turn = Some(WriteTurn { rank: Tick(1), until: Tick(2) });
        assert_eq!(encode(&Marks { turn, ..marks }).len(), Marks::BYTES_MAX);
    }
}
