//! Which ticks a replica means when it refuses to send blocks.
//!
//! A refusal names only the next tick that the replica has, and its history may have holes. So it speaks
//! of nothing before the place that its stream had reached. Nor does it name its request, and a stream
//! that we have left may have been refused already.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use baton_protocol::{Header, ServerId, Tick, Unavailable};

/// More requests than go to one replica in a round trip.
const REMEMBERED: usize = 8;

/// By replica, the next tick of each stream that may still be heard from, the oldest request first.
#[derive(Default)]
pub(super) struct Streams(BTreeMap<ServerId, VecDeque<Tick>>);

impl Streams {
    pub fn on_request(&mut self, server: ServerId, from: Option<Tick>) {
        let places = self.0.entry(server).or_default();
        places.drain(..(places.len() + 1).saturating_sub(REMEMBERED));
        places.push_back(from.unwrap_or(Tick::NEVER));
    }

    pub fn on_block(&mut self, server: ServerId, header: &Header) {
        let Some(places) = self.0.get_mut(&server) else { return };
        let ticks = header.first_tick..=header.last_tick;
        // It is of the first stream that was there, or of a later one. Earlier streams are over.
        places.drain(..places.iter().position(|it| ticks.contains(it)).unwrap_or(0));
        for (index, place) in places.iter_mut().enumerate() {
            if index == 0 || ticks.contains(place) {
                *place = header.last_tick.next();
            }
        }
    }

    /// The ticks that the replica has said are gone, whichever of its streams it has refused.
    pub fn on_refusal(&mut self, server: ServerId, why: Unavailable) -> Range<Tick> {
        let places = self.0.entry(server).or_default();
        let Unavailable::Trimmed { oldest } = why else {
            places.pop_front();
            return Range::default();
        };
        let from = places.iter().copied().filter(|it| *it < oldest).max();
        places.drain(..places.iter().position(|it| *it < oldest).map_or(0, |first| first + 1));
        // Only a liar refuses what it was not asked for, and it could as well have refused any tick.
        from.unwrap_or_default()..oldest
    }
}
