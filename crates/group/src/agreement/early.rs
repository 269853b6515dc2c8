//! Holds messages for heights that this replica has yet to reach, up to a limit for each sender.
//!
//! Only small messages are held: votes, polkas and outlines, and never whole blocks. Dropping one
//! is safe, because replicas send their votes again when a height is overdue.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_protocol::*;

use crate::{
    member::Member,
    message::{CrewOutline, Message},
    tuning::{EARLY_MESSAGES_MAX, HEIGHTS_AHEAD},
    turn::Turn,
};

/// The most that a checked message takes in memory beyond its contents, with its place in a queue.
const OVERHEAD_BYTES: usize = 512;
const _: () = assert!(size_of::<Waiting>() <= OVERHEAD_BYTES);

struct Waiting {
    height: Height,
    bytes: usize,
    arrived: Moment,
    message: Message,
}

#[derive(Default)]
pub(crate) struct Early {
    queues: BTreeMap<ServerId, VecDeque<Waiting>>,
    /// Of all the queues together. It is usually zero, and then no turn need look at them.
    count: usize,
}

impl Early {
    pub fn keep(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        current: Height,
        message: Message,
    ) -> Result<(), ProofError> {
        let Some(height) = message.height().filter(|height| height.since(current) <= HEIGHTS_AHEAD)
        else {
            return Ok(());
        };
        let queue = self.queues.entry(from).or_default();
        let bytes = footprint(&message);
        let siblings = turn.me.world.edition().siblings(turn.me.region).len();
        let room = siblings * turn.me.world.limits().early_bytes as usize;
        if queue.len() < EARLY_MESSAGES_MAX && bytes + bytes_of(queue) <= room {
            check(turn, &message)?;
            queue.push_back(Waiting { height, bytes, arrived: turn.now, message });
            self.count += 1;
        }
        Ok(())
    }

    /// The next message that is no longer early.
    pub fn take(&mut self, current: Height) -> Option<(Moment, Message)> {
        if self.is_empty() {
            return None;
        }
        let waiting = self.queues.values_mut().find_map(|queue| {
            let index = queue.iter().position(|held| held.height <= current)?;
            queue.remove(index)
        })?;
        self.count -= 1;
        Some((waiting.arrived, waiting.message))
    }

    /// The first block that a seat has itself sent as its proposal for this slot, and when both the
    /// proposal and its outline had come.
    pub fn proposal(
        &self,
        me: &Member,
        seat: Seat,
        slot: Vote,
    ) -> Option<(&Arc<CrewOutline>, Moment)> {
        let queue = self.queues.get(&me.server_at(seat))?;
        let (value, signed) = queue.iter().find_map(|held| match &held.message {
            Message::Vote(it) if it.seat == seat && Vote { value: None, ..it.vote } == slot => {
                Some((it.vote.value?, held.arrived))
            }
            _ => None,
        })?;
        queue.iter().find_map(|held| match &held.message {
            Message::Outline(it) if it.header.hash() == value => {
                Some((it, held.arrived.max(signed)))
            }
            _ => None,
        })
    }

    /// The first sketch that a seat has sent for this height, and when it came.
    pub fn sketch(
        &self,
        me: &Member,
        seat: Seat,
        height: Height,
    ) -> Option<(&Arc<CrewOutline>, Moment)> {
        self.queues.get(&me.server_at(seat))?.iter().find_map(|held| match &held.message {
            Message::Sketch(it) if held.height == height => Some((it, held.arrived)),
            _ => None,
        })
    }

    pub fn bytes_at(&self, height: Height) -> usize {
        self.queues
            .values()
            .flatten()
            .filter(|held| held.height == height)
            .map(|held| held.bytes)
            .sum()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn held_bytes(&self) -> usize {
        self.queues.values().map(bytes_of).sum()
    }
}

/// The most memory that a message takes. Each tick of an outline has its lists, even if they are empty,
/// and a clause of one byte takes as much as any other.
fn footprint(message: &Message) -> usize {
    let parts =
        if let Message::Outline(it) | Message::Sketch(it) = message { it.parts() } else { &[] };
    let ticks: usize = parts.iter().map(|part| part.outline.ticks.len()).sum();
    let bills = parts.iter().filter_map(|part| part.bill());
    2 * encoded_len(message)
        + bills.map(|bill| size_of_val(&bill.amendment.clauses[..])).sum::<usize>()
        + ticks * size_of::<TickOutline>()
        + parts.len().max(1) * OVERHEAD_BYTES
}

fn bytes_of(queue: &VecDeque<Waiting>) -> usize {
    queue.iter().map(|held| held.bytes).sum()
}

/// Verifies a message before it is held, while its sender can still be charged for the work. The
/// verifier caches signatures, so the vote set does not pay to check them again.
fn check(turn: &mut Turn, message: &Message) -> Result<(), ProofError> {
    match message {
        Message::Vote(signed) => turn.verifier.vote(signed),
        Message::Polka {
            edition,
            height,
            value,
            certificate: Certificate { round, seals, .. },
        } => {
            let (region, kind) = (turn.me.region, VoteKind::Prevote);
            let edition = *edition;
            let vote =
                Vote { edition, region, height: *height, round: *round, kind, value: Some(*value) };
            turn.verifier.quorum(&vote, seals)
        }
        Message::Outline(proposed) | Message::Sketch(proposed) => proposed.check(&turn.me.world),
        _ => Ok(()),
    }
}
