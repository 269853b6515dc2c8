//! Which seats want the leader to hand over.
//!
//! Complaints are not signed, so they spread as in Bracha's broadcast. f+1 include an honest one, so
//! whoever hears that many joins in, and the leader hands over. Whoever hears 2f+1 knows that the leader
//! gets f+1, and may hold it to that.

use std::collections::BTreeMap;

use baton_protocol::{Height, Moment, Seat};

use crate::{
    message::Complaint,
    tuning::{COMPLAINT_COUNTS_FOR, HEIGHTS_TO_HAND_OVER},
};

struct Lodged {
    leader: Seat,
    /// The height that the seat first named, and when.
    first: (Height, Moment),
    last: (Height, Moment),
}

pub(super) struct Complaints {
    /// The present leader, and the height that gave it the lead.
    term: (Seat, Height),
    /// Some may be about a later term, from a mate that is ahead of us.
    lodged: BTreeMap<Seat, Lodged>,
}

impl Complaints {
    pub fn new(leader: Seat, since: Height) -> Self {
        Self { term: (leader, since), lodged: BTreeMap::new() }
    }

    pub fn begin_term(&mut self, leader: Seat, since: Height) {
        self.term = (leader, since);
        self.lodged.retain(|_, it| it.leader == leader && it.first.0 > since);
    }

    pub fn lodge(&mut self, now: Moment, from: Seat, Complaint { leader, height }: Complaint) {
        if height <= self.term.1 {
            return;
        }
        let before = self.lodged.get(&from).filter(|it| it.leader == leader && it.counts(now));
        let first = before.map_or((height, now), |it| it.first);
        self.lodged.insert(from, Lodged { leader, first, last: (height, now) });
    }

    /// The height that this seat has last named in a complaint about the present leader.
    pub fn last_by(&self, seat: Seat) -> Option<Height> {
        self.lodged.get(&seat).filter(|it| it.leader == self.term.0).map(|it| it.last.0)
    }

    pub fn seats(&self, now: Moment) -> impl Iterator<Item = Seat> {
        self.standing(now).map(|(seat, _)| *seat)
    }

    /// How many the leader had before it built its block for this height, if we had them `by` then.
    pub fn count_heeded_at(&self, now: Moment, height: Height, by: Moment) -> usize {
        let is_old = |(_, it): &(_, &Lodged)| {
            height.since(it.first.0) >= HEIGHTS_TO_HAND_OVER && it.first.1 <= by
        };
        self.standing(now).filter(is_old).count()
    }

    fn standing(&self, now: Moment) -> impl Iterator<Item = (&Seat, &Lodged)> {
        self.lodged.iter().filter(move |(_, it)| it.leader == self.term.0 && it.counts(now))
    }
}

impl Lodged {
    fn counts(&self, now: Moment) -> bool {
        now - self.last.1 < COMPLAINT_COUNTS_FOR
    }
}
