//! What lives in the world. An entity stores how it moves, so a tick costs only what changed.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AgencyId, Attributes, EntityId, Extras, Point, Rect, RegionId, Tick, Velocity};

pub const ATTRIBUTE_BYTES_MAX: usize = 4_096;
pub const WAYPOINTS_MAX: usize = 1_024;
pub const RIDERS_MAX: usize = 128;
/// Millimetres a second.
pub const SPEED_MAX: u32 = 10_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entity {
    pub id: EntityId,
    pub kind: Kind,
    /// Who commands it, whichever region owns it, unless it is lent. If that agency is expelled, its heir does.
    pub agency: AgencyId,
    /// The one other agency whose people may board it now.
    pub invited: Option<AgencyId>,
    pub born: Tick,
    /// Handoffs so far. It tells a newer copy from an older, frozen one.
    pub hops: u32,
    /// Millimetres a second, whenever it moves.
    pub speed: u32,
    pub plan: Plan,
    pub motion: Motion,
    pub status: Status,
    pub attributes: Attributes,
    pub extras: Extras,
}

/// Set in the byte of an entity's kind if its extras follow its attributes. So an entity with none
/// has the bytes that it had in format 8.
const HAS_EXTRAS: u8 = 0x80;

impl BorshSerialize for Entity {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, kind, agency, invited, born, hops, speed, .. } = self;
        let Self { plan, motion, status, attributes, extras, .. } = self;
        let kind = *kind as u8 | if extras.is_empty() { 0 } else { HAS_EXTRAS };
        BorshSerialize::serialize(&(id, kind, agency, invited, born, hops, speed), writer)?;
        BorshSerialize::serialize(&(plan, motion, status, attributes), writer)?;
        if extras.is_empty() { Ok(()) } else { extras.serialize(writer) }
    }
}

impl BorshDeserialize for Entity {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let (id, kind) = (read(reader)?, read::<u8>(reader)?);
        let entity = Self {
            id,
            kind: read(&mut &[kind & !HAS_EXTRAS][..])?,
            agency: read(reader)?,
            invited: read(reader)?,
            born: read(reader)?,
            hops: read(reader)?,
            speed: read(reader)?,
            plan: read(reader)?,
            motion: read(reader)?,
            status: read(reader)?,
            attributes: read(reader)?,
            extras: if kind & HAS_EXTRAS == 0 { Extras::default() } else { read(reader)? },
        };
        // A value must have only one encoding.
        if kind & HAS_EXTRAS != 0 && entity.extras.is_empty() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an entity's extras are empty"));
        }
        Ok(entity)
    }
}

impl Entity {
    /// An entity that has stood at `at` since genesis, with no plan. Its id is still to be set.
    pub fn still(kind: Kind, agency: AgencyId, at: Point) -> Self {
        Self {
            id: EntityId::default(),
            kind,
            agency,
            invited: None,
            born: Tick(0),
            hops: 0,
            speed: 0,
            plan: Plan::Stop,
            motion: Motion::still(at, Tick(0)),
            status: Status::Free,
            attributes: Attributes::default(),
            extras: Extras::default(),
        }
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Person,
    Vehicle,
    Aircraft,
    Fire,
}

/// A set of kinds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Kinds(u8);

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Person, Kind::Vehicle, Kind::Aircraft, Kind::Fire];
}

impl Kinds {
    pub fn contains(self, kind: Kind) -> bool {
        self.0 & (1 << kind as u8) != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Kind> {
        Kind::ALL.into_iter().filter(move |kind| self.contains(*kind))
    }
}

impl FromIterator<Kind> for Kinds {
    fn from_iter<I: IntoIterator<Item = Kind>>(kinds: I) -> Self {
        Self(kinds.into_iter().fold(0, |bits, kind| bits | 1 << kind as u8))
    }
}

/// What an entity does next when its motion runs out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Plan {
    Stop,
    /// Straight on in this direction, for good.
    Coast(Velocity),
    /// Straight lines, with a new heading every `turn_ticks` on average.
    Wander {
        turn_ticks: u32,
    },
    /// To the point, then stop.
    Goto(Point),
    /// Through each waypoint, then stop.
    Route(Arc<Vec<Point>>),
    /// To and fro between two points.
    Patrol(Point, Point),
    Orbit {
        centre: Point,
        radius: u32,
    },
}

/// One straight leg: at `from` until `since`, moving until `until`, when the entity turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize)]
pub struct Motion {
    pub from: Point,
    pub velocity: Velocity,
    pub since: Tick,
    pub until: Tick,
    /// How far through its plan the entity is, such as the waypoint that it is heading for.
    pub leg: u16,
}

/// The bytes that would be derived, in one write. Nearly every event has a motion.
impl BorshSerialize for Motion {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = [0; Self::BYTES];
        self.write_to(&mut bytes);
        writer.write_all(&bytes)
    }
}

impl Motion {
    /// Its length in Borsh.
    pub(crate) const BYTES: usize = 26;

    #[inline(always)]
    pub(crate) fn write_to(&self, bytes: &mut [u8; Self::BYTES]) {
        let Self { from, velocity, since, until, leg } = *self;
        let (words, rest) = bytes.as_chunks_mut();
        let numbers = [from.x, from.y, velocity.x, velocity.y, since.0 as i32, until.0 as i32];
        words.iter_mut().zip(numbers).for_each(|(word, number)| *word = number.to_le_bytes());
        rest.copy_from_slice(&leg.to_le_bytes());
    }

    #[inline(always)]
    pub(crate) fn read_from(bytes: &[u8; Self::BYTES]) -> Self {
        let number = |place: usize| i32::from_le_bytes(bytes.as_chunks().0[place]);
        Self {
            from: Point { x: number(0), y: number(1) },
            velocity: Velocity { x: number(2), y: number(3) },
            since: Tick(number(4) as u32),
            until: Tick(number(5) as u32),
            leg: u16::from_le_bytes([bytes[24], bytes[25]]),
        }
    }

    pub fn still(at: Point, since: Tick) -> Self {
        Self { from: at, velocity: Velocity::default(), since, until: Tick::NEVER, leg: 0 }
    }

    #[inline]
    pub fn position(&self, tick: Tick, tick_hz: u32) -> Point {
        let ticks = u64::from(tick.min(self.until).since(self.since));
        let along = |from: i32, speed: i32| {
            // A signed division would branch on the direction, which the processor cannot foresee.
            let distance = u64::from(speed.unsigned_abs()) * ticks / u64::from(tick_hz);
            let moved = distance as i64 * i64::from(speed.signum());
            moved.saturating_add(from.into()).clamp(i32::MIN.into(), i32::MAX.into()) as i32
        };
        Point { x: along(self.from.x, self.velocity.x), y: along(self.from.y, self.velocity.y) }
    }

    /// H1: the tick at which an entity that was released from `bounds` with this motion reaches
    /// the border. That is the tick of its release, or the next if it was released ahead.
    pub fn reached(&self, released: Tick, bounds: Rect, tick_hz: u32) -> Tick {
        released.plus(bounds.contains(self.position(released, tick_hz)).into())
    }

    /// The same path, travelled `ticks` later.
    pub fn delayed(self, ticks: u32) -> Self {
        Self { since: self.since.plus(ticks), until: self.until.plus(ticks), ..self }
    }
}

/// Whether an entity is free to move. One that is held or refused stands at the point of its region
/// nearest `motion.from`, live and commandable, with its motion paused at `motion.since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    Free,
    /// H5: it reached the border at tick `reached`, and the border has no room.
    Held {
        to: RegionId,
        reached: Tick,
    },
    /// The neighbour refused it, and it waits its turn to ask again, which is not before tick `retry`.
    Refused {
        to: RegionId,
        retry: Tick,
    },
    /// It is wherever this vehicle is.
    Aboard(EntityId),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_rounds_towards_the_start_and_stops_at_the_ends_of_the_numbers() {
        let numbers = [i32::MIN, -2_001, -19, -1, 0, 1, 19, 2_001, i32::MAX];
        for (from, speed) in numbers.into_iter().flat_map(|it| numbers.map(|speed| (it, speed))) {
            for (ticks, tick_hz) in [(0, 20), (1, 20), (7, 3), (u32::MAX, 1), (u32::MAX, 60)] {
                let velocity = Velocity { x: speed, y: 0 };
                let motion = Motion { velocity, ..Motion::still(Point { x: from, y: 0 }, Tick(0)) };
                let moved = i128::from(speed) * i128::from(ticks) / i128::from(tick_hz);
                let x = (i128::from(from) + moved).clamp(i32::MIN.into(), i32::MAX.into()) as i32;
                assert_eq!(motion.position(Tick(ticks), tick_hz), Point { x, y: 0 });
            }
        }
    }
}
