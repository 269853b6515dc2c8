//! What a tick did. Applied in order to a region's entities, events give its entities after the
//! tick, exactly. `lab/spec/region.md` says when each happens.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The entity has a new motion, and its status is now `Free`. If it was held, it has turned
    /// away.
    Moved {
        id: EntityId,
        motion: Motion,
    },
    /// The entity stands at a border, held or refused.
    Waiting {
        id: EntityId,
        motion: Motion,
        status: Status,
    },
    /// A command changed more than the entity's motion. This is the whole entity as it is now.
    Changed(Box<Entity>),
    Spawned(Box<Entity>),
    Retired(EntityId),
    /// H1: the entity is frozen with this motion and the status `Free`, and so are its riders.
    /// `reached` is the tick at which this attempt first reaches the border: the next tick if it is
    /// released ahead, and an earlier one if it was held.
    Released {
        to: RegionId,
        number: u64,
        id: EntityId,
        reached: Tick,
        motion: Motion,
    },
    /// H2: accepted, and owned here from this tick on.
    Arrived {
        from: RegionId,
        number: u64,
        entity: Box<Entity>,
        riders: Vec<Entity>,
    },
    /// H2: refused.
    Refused {
        from: RegionId,
        number: u64,
        id: EntityId,
        reason: Refusal,
    },
    /// H3: an accepted entity is forgotten here. A refused one is live again with its riders, and a
    /// `Waiting` event follows. But any of them whose id is live here by now is set aside.
    Settled {
        to: RegionId,
        number: u64,
        id: EntityId,
        verdict: Verdict,
    },
    /// The events that the command caused, if any, come directly after this one.
    Answered {
        command: CommandId,
        outcome: Outcome,
    },
    /// The kinds that the region refuses from now on.
    Closed(Kinds),
    /// This neighbour has forked. Nothing crosses that border again.
    BorderSevered(RegionId),
    /// The agency ends this tick with one of its budgets used up, so its commands or its entities
    /// may be waiting. These come last in a tick.
    Throttled {
        agency: AgencyId,
        budget: Budget,
    },
    /// One of the agency's budgets gains this much in this tick, besides its own rate, from the
    /// agency's allowance for the patch. These come first in a tick.
    Lent {
        agency: AgencyId,
        budget: Budget,
        bytes: u32,
    },
    /// An entity that was set aside is live again, as it is given here.
    Restored(Box<Entity>),
    /// Directly after a `Released` or an `Arrived`, one for each member in turn who has dedup
    /// counters that count as its agency's records. With these a reader can check `TooManyRecords`.
    Carried {
        agency: AgencyId,
        records: u8,
    },
    /// A report was applied. This and `Replied` follow the `Answered` of their bulletin.
    Reported(Reported),
    Replied {
        row: u32,
        reply: RowReply,
    },
    /// A report from this tick was left out. It follows the `Answered` of its bulletin.
    Renewed {
        id: EntityId,
        tick: Tick,
    },
    /// Directly after the `Retired` of a command, if that entity had a key of its sender.
    HadKey {
        id: EntityId,
        key: KeyDigest,
    },
    /// A row of a bulletin has put off a key's `revives_from` to a tick that is yet to come.
    Barred {
        key: KeyDigest,
        revives_from: Tick,
    },
    /// The region has kept an [`Upload`] with this hash. It changes no shape.
    Uploaded(Hash),
    /// Some of this agency's shapes have been drawn or erased.
    Revised(AgencyId, Arc<ShapeChange>),
    /// The tick is counted, and this neighbour has yet to acknowledge so many of the newest refusals of its
    /// releases. Events show no acknowledgement, so without this nobody could check [`SquareCounts`].
    Unacknowledged {
        by: RegionId,
        refusals: u32,
    },
}

/// The tag of [`Event::Moved`] in Borsh.
const MOVED: u8 = 0;

impl Event {
    /// Encodes an [`Event::Arrived`] from its parts, which spares each arrival a copy and an allocation.
    pub fn encode_arrival(
        (from, number): (RegionId, u64),
        (entity, riders): (&Entity, &[Entity]),
        bytes: &mut Vec<u8>,
    ) {
        const ARRIVED: u8 = 6;
        encode_into(&(ARRIVED, from, number, entity, riders), bytes);
    }

    /// Encodes an [`Event::Moved`] in its place. Copying it there would read it before it is written out,
    /// and so wait for every cache miss of the writes before.
    #[inline]
    pub fn encode_move(id: EntityId, motion: &Motion, bytes: &mut Vec<u8>) {
        bytes.push(MOVED);
        bytes.extend_from_slice(&id.0.to_le_bytes());
        bytes.extend_from_slice(&[0; Motion::BYTES]);
        motion.write_to(bytes.last_chunk_mut().expect("it has just been added"));
    }

    /// Takes the next event off encoded ones, if it is an [`Event::Moved`]. Most are, and their fixed
    /// length spares a check of the bounds for each field.
    #[inline(always)]
    pub(crate) fn take_move(bytes: &mut &[u8]) -> Option<(EntityId, Motion)> {
        let (id, rest) = bytes.strip_prefix(&[MOVED])?.split_first_chunk()?;
        let (motion, rest) = rest.split_first_chunk()?;
        *bytes = rest;
        Some((EntityId(u64::from_le_bytes(*id)), Motion::read_from(motion)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_is_written_and_read_as_borsh_would() {
        let (from, velocity) = (Point { x: -1, y: 2 }, Velocity { x: 3, y: i32::MIN });
        let motion = Motion { from, velocity, since: Tick(5), until: Tick::NEVER, leg: 0x0708 };
        let (id, mut bytes) = (EntityId(u64::MAX - 9), Vec::new());
        Event::encode_move(id, &motion, &mut bytes);
        assert_eq!(decode::<Event>(&bytes).unwrap(), Event::Moved { id, motion });
        let mut rest = &bytes[..];
        assert_eq!((Event::take_move(&mut rest), rest.len()), (Some((id, motion)), 0));
        let other = encode(&Event::Waiting { id, motion, status: Status::Free });
        for whole in [&other, &bytes[..bytes.len() - 1]] {
            let mut rest = whole;
            assert_eq!((Event::take_move(&mut rest), rest), (None, whole));
        }
    }

    #[test]
    fn an_arrival_has_the_same_bytes_when_it_is_encoded_from_its_parts() {
        let [entity, rider] = [Kind::Vehicle, Kind::Person]
            .map(|it| Entity::still(it, AgencyId(1), Point::default()));
        let (from, number, riders, mut bytes) = (RegionId(2), 3, vec![rider], Vec::new());
        Event::encode_arrival((from, number), (&entity, &riders), &mut bytes);
        assert_eq!(bytes, encode(&Event::Arrived { from, number, entity: entity.into(), riders }));
    }
}
