//! What is remembered of one thing's TAK events, which is also its record on disk.
//!
//! **Events count in the order of their coming, and one that is repeated is no new event.** Only a
//! machine's report, which is soon followed by another, and a stale event can be overtaken.
//!
//! An event does not name its clock, and one that was held up has the same bytes as one from a slow
//! phone. So where the stamps disagree with that order, the thing cannot be vouched for.
//! `journal/tak-order.md` has the proof.

use std::time::Duration;

use baton_protocol::{Kind, Label, LabelParts};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Act, EventStamp, Sighting,
    owed::{Owed, Sent},
};

/// Stamps that are further apart may be from two clocks, or from one that has begun again.
pub const NEAR_US: i64 = 5_000_000;
/// The delays of a sound link differ by less.
const JITTER_US: i64 = 1_000_000;
/// A server has greeted a new link by then.
const GREETING_US: i64 = 5_000_000;
/// A machine whose stamps stay behind an earlier one for so long has had its clock set back.
const SET_BACK_US: i64 = 60_000_000;
/// A server repeats a thing's last event, and a few late ones may have followed that.
const DIGESTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    Repeated,
    Overtaken,
}

/// How an event came that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    Live,
    /// Its server may have kept it for any time, and the thing may have been deleted since.
    Greeting,
    /// An event that came before it is stamped later.
    OutOfOrder,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Events {
    in_force: Option<EventStamp>,
    /// `None` if that event leaves the thing out of the world.
    place: Option<Place>,
    /// The latest stamp, and when that came.
    newest_us: Option<(i64, i64)>,
    /// By how much the clock of the event in force is slow.
    slow_us: i64,
    /// Those of deletions and stale events, and then those of live ones, which they must not push out.
    digests: [[u64; DIGESTS]; 2],
    /// Format 11 lacks it, so it is stored beside the record.
    #[borsh(skip)]
    pub owed: Owed,
}

/// A [`Sighting`] without its motion.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Place {
    at: [f64; 2],
    altitude_m: Option<f64>,
    heading_deg: Option<f64>,
    kind: Kind,
    label: LabelParts,
    /// When it would be stale, if the clock ran all the while.
    stale_us: i64,
    /// A branch has its parent's memory, but not the parent's clock. So a place from there ages in wall time.
    #[borsh(skip)]
    is_of_this_world: bool,
}

/// For how long the exercise's clock has run from one Unix time to a later one.
pub type RunBetween = dyn Fn(i64, i64) -> Duration + Send;

impl Events {
    pub fn lateness(&self, event: EventStamp) -> Option<Lateness> {
        if self.digests.as_flattened().contains(&event.digest) {
            return Some(Lateness::Repeated);
        }
        self.in_force.filter(|last| overtakes(*last, event)).map(|_| Lateness::Overtaken)
    }

    /// A clock is taken to be right until two events show that it is slow.
    pub fn take(&mut self, event: EventStamp, seen: Option<&Sighting>) -> Arrival {
        let EventStamp { sent_us, came_us, linked_us, act, .. } = event;
        self.remember(event);
        (self.owed.place, self.owed.had) = (Sent::No, None);
        self.put(seen, came_us);
        let is_out_of_order = self.newest_us.is_some_and(|(newest_us, since_us)| {
            sent_us < newest_us && (act != Act::Report || came_us < since_us + SET_BACK_US)
        });
        if !is_out_of_order {
            self.newest_us = Some((sent_us, came_us));
        }
        let (last, delay_us) = (self.in_force.replace(event), came_us - sent_us);
        let is_first = last.is_none_or(|it| it.linked_us != linked_us);
        let made_us = sent_us + self.slow_us;
        // A stamp that is ahead tells nothing of when its event was made.
        let is_undated = made_us > came_us + JITTER_US && came_us < linked_us + GREETING_US;
        if is_first && (made_us < linked_us || is_undated) {
            return Arrival::Greeting;
        }
        if delay_us < self.slow_us || last.is_some_and(|last| keeps_pace(last, event)) {
            self.slow_us = delay_us;
        }
        if is_out_of_order { Arrival::OutOfOrder } else { Arrival::Live }
    }

    /// With no event in force, as for a DIS thing, only its kind and label are ever recalled.
    pub fn put(&mut self, seen: Option<&Sighting>, came_us: i64) {
        self.place = seen.cloned().map(|seen| {
            let Sighting { at, altitude_m, heading_deg, kind, label, lifetime, .. } = seen;
            let stale_us = came_us + lifetime.as_micros() as i64;
            let (label, is_of_this_world) = (LabelParts::clone(&label), true);
            Place { at, altitude_m, heading_deg, kind, label, stale_us, is_of_this_world }
        });
    }

    pub fn is_deleted(&self) -> bool {
        self.in_force.is_some_and(|it| it.act == Act::Removal)
    }

    pub fn has_a_place(&self) -> bool {
        self.place.is_some()
    }

    pub fn is_of_this_world(&self) -> bool {
        self.place.as_ref().is_some_and(|it| it.is_of_this_world)
    }

    pub fn heard_in_this_world(mut self, was: bool) -> Self {
        self.place.iter_mut().for_each(|it| it.is_of_this_world = was);
        self
    }

    /// The thing, standing where the event in force put it, unless that is stale by now. As in a bridge that
    /// has run on, it has not aged while the clock stood still.
    pub fn recall(&self, now_us: i64, run_between: &RunBetween) -> Option<Sighting> {
        let (place, came_us) = self.place.clone().zip(self.came_us())?;
        let Place { at, altitude_m, heading_deg, kind, label, stale_us, is_of_this_world } = place;
        let run_until_us = came_us + run_between(came_us, now_us).as_micros() as i64;
        let left_us = stale_us - if is_of_this_world { run_until_us.min(now_us) } else { now_us };
        let lifetime = Duration::from_micros(left_us.try_into().ok().filter(|us| *us > 0)?);
        let (label, age) = (label.into(), Duration::ZERO);
        Some(Sighting { at, a_second_on: at, altitude_m, heading_deg, kind, label, lifetime, age })
    }

    pub fn kind_and_label(&self) -> Option<(Kind, Label)> {
        self.place.as_ref().map(|it| (it.kind, it.label.clone().into()))
    }

    pub fn came_us(&self) -> Option<i64> {
        self.in_force.map(|it| it.came_us)
    }

    /// How long after its link was made the event in force came.
    pub fn since_its_link(&self) -> Duration {
        let us = self.in_force.map_or(0, |it| it.came_us.saturating_sub(it.linked_us));
        Duration::from_micros(us.try_into().unwrap_or(0))
    }

    /// When the event in force should have come, by the servers' clocks.
    pub fn expected_us(&self) -> Option<i64> {
        self.in_force.map(|it| it.sent_us + self.slow_us)
    }

    pub fn remember(&mut self, event: EventStamp) {
        let digests = &mut self.digests[usize::from(matches!(event.act, Act::Report | Act::Mark))];
        if !digests.contains(&event.digest) {
            digests.rotate_right(1);
            digests[0] = event.digest;
        }
    }
}

/// A slow clock's events come as far apart as they are stamped. Those that were held up do not.
fn keeps_pace(last: EventStamp, event: EventStamp) -> bool {
    let apart_us = event.came_us - last.came_us;
    (event.sent_us - last.sent_us - apart_us).abs() < JITTER_US.min(apart_us / 2)
}

/// Whether `event` is taken to have been made before `last`, which came before it.
fn overtakes(last: EventStamp, event: EventStamp) -> bool {
    let (before_us, after_us) = (last.sent_us - event.sent_us, event.came_us - last.came_us);
    let is_near = before_us < NEAR_US;
    before_us > 0
        && match (last.act, event.act) {
            (_, Act::Mark | Act::Removal) => false,
            // If it is from a slow phone, that did not mean to remove the thing.
            (_, Act::Lapsed) => true,
            // One machine sends both, but its clock may be set back.
            (Act::Report, Act::Report) => {
                is_near || after_us < NEAR_US && event.sent_us < last.came_us
            }
            (_, Act::Report) => is_near,
        }
}

#[cfg(test)]
mod tests;
