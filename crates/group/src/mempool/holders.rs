//! How much of a neighbour's stream our mates hold.
//!
//! A block is voted on only when its inputs have reached a quorum. On a full link a long batch reaches
//! each server at another time, and all of the region's siblings would wait for it. So replicas say when
//! they have one, and it goes into a block only once 2f mates have. Until then its region ticks on without it.
//!
//! Bytes that come ahead of their certificate are told of at once, which saves a hop. They may be a liar's, so
//! they are named by the hash of the stream that they end, and count only if that stream is certified.

use std::{collections::BTreeMap, mem};

use baton_protocol::{Cursor, Moment, Seat, ServerId, SmallMap};

use crate::{member::Member, tuning::EARLY_BLOCKS_MAX, turn::Turn};

/// The counts are of batches from the start of the stream.
#[derive(Default)]
pub(crate) struct Holders {
    received: SmallMap<Seat, u64, 4>,
    /// The ends of the early bytes that each mate holds.
    early: BTreeMap<Seat, Vec<Cursor>>,
    /// Our own.
    ours: Vec<Early>,
    /// A mate has forwarded so many, and will blame us if we lead and leave them out. A liar may have told
    /// that mate more than it has told us.
    backed: u64,
    /// What we last told our mates, and when to tell them again, in case a link has lost it.
    told: u64,
    has_news: bool,
    next_repeat: Moment,
}

struct Early {
    sender: ServerId,
    start: u64,
    end: Cursor,
}

impl Holders {
    pub fn on_told(&mut self, mate: Seat, received: u64, early: Vec<Cursor>) {
        *self.received.at(mate) = received;
        self.early.insert(mate, early);
    }

    /// Counts the early bytes that end at this place of the certified stream.
    pub fn count_early(&mut self, place: Cursor) {
        for (mate, _) in self.early.iter().filter(|(_, early)| early.contains(&place)) {
            let received = self.received.at(*mate);
            *received = place.count.max(*received);
        }
    }

    /// The certified stream has grown to this place.
    pub fn on_certified(&mut self, place: Cursor) {
        self.count_early(place);
        if self.ours.iter().any(|it| it.end == place) {
            self.told = self.told.max(place.count);
        }
        self.ours.retain(|it| it.start >= place.count);
    }

    /// We hold bytes from `start` to `end`, and the certified stream up to `certified`. Each sender has room
    /// for a few, and gets more only as the stream goes on. So a liar cannot have us flood our mates.
    pub fn on_early(
        &mut self,
        sender: ServerId,
        (start, end): (Cursor, Cursor),
        certified: Cursor,
    ) {
        let is_held = |place| place == certified || self.ours.iter().any(|it| it.end == place);
        if is_held(start)
            && !is_held(end)
            && self.ours.iter().filter(|it| it.sender == sender).count() < EARLY_BLOCKS_MAX
        {
            self.ours.push(Early { sender, start: start.count, end });
            self.has_news = true;
        }
    }

    pub fn our_early(&self) -> Vec<Cursor> {
        self.ours.iter().map(|it| it.end).collect()
    }

    pub fn on_forwarded(&mut self, count: u64) {
        self.backed = self.backed.max(count);
    }

    pub fn told_by(&self, mate: Seat) -> u64 {
        self.received.get(&mate).copied().unwrap_or(0)
    }

    /// How many all our mates but the leader hold. With us, 2f of them are honest and have told it so.
    pub fn held_by_followers(&self, me: &Member, leader: Seat) -> u64 {
        let seats = (0..me.world.group_size() as u8).map(Seat);
        let followers = seats.filter(|seat| ![me.seat, leader].contains(seat));
        followers.map(|seat| self.told_by(seat)).min().unwrap_or(0)
    }

    /// How many would hold no block up.
    pub fn spread(&self, f: usize) -> u64 {
        let counts = || self.received.values().copied();
        let is_held = |count: &u64| counts().filter(|other| other >= count).count() >= 2 * f;
        counts().filter(is_held).fold(self.backed, u64::max)
    }

    /// Whether it is time to tell our mates that we have so many. That is repeated while they `are_long`.
    pub fn is_time_to_tell(&mut self, turn: &mut Turn, received: u64, are_long: bool) -> bool {
        if mem::take(&mut self.has_news) || (are_long && self.told != received) {
            (self.told, self.next_repeat) = (received, turn.now);
        } else if !are_long {
            return false;
        }
        turn.timer.wait_to_retry(&mut self.next_repeat)
    }
}
