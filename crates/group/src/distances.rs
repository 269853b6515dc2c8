//! The round trip that a leader plans for, where the members of a group are not equally far apart.
//!
//! A leader proposes one round trip before a tick is due, and its mates judge it by that. But each
//! replica measures a round trip of its own: a distant one's is long, and a liar can lengthen another's
//! by being slow to it. So they tell each other theirs. The leader plans for what f+1 mates have, and a
//! mate holds it only to what f+1 honest ones must have told it. `docs/design/protocol.md` has the argument.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::*;
use smallvec::SmallVec;

use crate::{
    message::Message,
    tuning::{
        ALIKE_WITHIN, JITTER, ROUND_TRIP_COUNTS_FOR, ROUND_TRIP_MAX, ROUND_TRIP_TOLD_EVERY,
        STEP_TIMEOUT_LEAST,
    },
    turn::{Timetable, Turn},
};

type RoundTrips = SmallVec<[Duration; 6]>;

#[derive(Default)]
pub(crate) struct Distances {
    /// The round trip that each member has last told the group, and when. We are among them.
    told: BTreeMap<ServerId, (Duration, Moment)>,
}

impl Distances {
    /// Tells the group our round trip, unless each mate can measure that for itself.
    pub fn advance(&mut self, turn: &mut Turn) {
        let (me, ours) = (turn.me.server, turn.timeouts.round_trip());
        let is_due = self.told.get(&me).is_none_or(|it| turn.now - it.1 >= ROUND_TRIP_TOLD_EVERY);
        if is_due && !measured(turn).all(|theirs| are_alike(ours, theirs)) {
            self.told.insert(me, (ours, turn.now));
            turn.outbox.tell_group(Message::RoundTrip { micros: ours.as_micros() as u32 });
        }
    }

    pub fn on_told(&mut self, now: Moment, mate: ServerId, micros: u32) {
        self.told.insert(mate, (Duration::from_micros(micros.into()).min(ROUND_TRIP_MAX), now));
    }

    /// The timetable by which we propose and prevote. Its round trip is ours, as we have it or have told
    /// it, unless f+1 mates have a longer one. It is then no longer than one that we measure ourselves.
    pub fn plan<'a>(&self, turn: &Turn<'a>) -> Timetable<'a> {
        let theirs = self.of_all_but(turn, turn.me.seat)[2 * turn.me.world.f() - 1];
        let needed = theirs.min(measured(turn).max().unwrap_or_default());
        let longest = unless_alike(turn, needed.max(self.of(turn, turn.me.seat)));
        turn.timetable.planned_for(longest.max(turn.timeouts.round_trip())).with_head_start()
    }

    /// The latest timetable that this proposer keeps to, if it is honest, and how much longer than it
    /// reckons its messages and ours may take. It plans for the round trip that it has told us, and for one
    /// that 2f+1 of its mates have, since f+1 of those have told it so. If it lies, the other liars are too
    /// few to bring that below some honest member's.
    pub fn latest_plan<'a>(&self, turn: &Turn<'a>, proposer: Seat) -> (Timetable<'a>, Duration) {
        let theirs = self.of_all_but(turn, proposer)[turn.me.world.f() - 1];
        let ours = turn.timeouts.round_trip();
        let least = unless_alike(turn, theirs.max(self.of(turn, proposer))).min(ours);
        (turn.timetable.planned_for(least), (ours - least) / 2)
    }

    /// The earliest timetable that we allow this proposer. If it lies, the other liars are too few to
    /// raise its round trip above some honest member's.
    pub fn earliest_plan<'a>(&self, turn: &Turn<'a>, proposer: Seat) -> Timetable<'a> {
        let theirs = self.of_all_but(turn, proposer)[2 * turn.me.world.f()];
        let longest = unless_alike(turn, theirs).max(turn.timeouts.round_trip());
        turn.timetable.planned_for(longest).with_head_start()
    }

    /// This member's round trip. One that tells none is as far from all its mates as from us.
    fn of(&self, turn: &Turn, seat: Seat) -> Duration {
        let server = turn.me.server_at(seat);
        let told = self.told.get(&server).filter(|it| turn.now - it.1 < ROUND_TRIP_COUNTS_FOR);
        let told = told.map(|(round_trip, _)| *round_trip);
        told.or_else(|| round_trip_to(turn, server)).unwrap_or(turn.timeouts.round_trip())
    }

    /// The round trips of the 3f other seats, shortest first.
    fn of_all_but(&self, turn: &Turn, left_out: Seat) -> RoundTrips {
        let seats = (0..turn.me.world.group_size() as u8).map(Seat).filter(|it| *it != left_out);
        let mut all = RoundTrips::from_iter(seats.map(|seat| self.of(turn, seat)));
        all.sort();
        all
    }
}

/// How much longer than ours the round trip is to the furthest mate that a leader may need. It leaves out
/// the leader and f-1 others, so a leader that lies and its accomplices cannot raise it.
pub(crate) fn beyond_ours(turn: &Turn, leader: Seat) -> Duration {
    let helpers = turn.me.mates.iter().filter(|mate| **mate != turn.me.server_at(leader));
    let mut all = RoundTrips::from_iter(helpers.filter_map(|mate| round_trip_to(turn, *mate)));
    all.sort();
    let furthest = all.iter().nth_back(turn.me.world.f() - 1).copied().unwrap_or_default();
    unless_alike(turn, furthest).saturating_sub(turn.timeouts.round_trip())
}

/// Whether this mate is clearly further off than another.
pub(crate) fn is_beyond_nearest(turn: &Turn, mate: ServerId) -> bool {
    let near = measured(turn).min().map(|nearest| nearest * 5 / 4 + STEP_TIMEOUT_LEAST);
    round_trip_to(turn, mate) > near
}

fn round_trip_to(turn: &Turn, mate: ServerId) -> Option<Duration> {
    turn.peers.round_trip(mate).filter(|_| turn.timeouts.is_reachable(mate))
}

fn measured(turn: &Turn) -> impl Iterator<Item = Duration> {
    turn.me.mates.iter().filter_map(|mate| round_trip_to(turn, *mate))
}

/// Whether the allowance for jitter covers the difference.
fn are_alike(one: Duration, other: Duration) -> bool {
    one.abs_diff(other) <= JITTER + one.min(other) / ALIKE_WITHIN
}

/// Our own round trip, unless this one really differs. So a group of equals goes by its own measures alone.
fn unless_alike(turn: &Turn, other: Duration) -> Duration {
    let ours = turn.timeouts.round_trip();
    if are_alike(ours, other) { ours } else { other }
}
