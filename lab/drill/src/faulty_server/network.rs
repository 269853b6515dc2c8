//! A slow or split network, as one server's inbox sees it.
//!
//! Harm is done on arrival, so what a server has sent is beyond its reach, as on a real network:
//! it still arrives if the sender dies, and the sender cannot tell that it was lost.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{AgencyId, Link, LinkEvent, Moment, ServerId, World};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{faults::Orders, seed::Purpose};

pub(super) struct Network {
    world: Arc<World>,
    agency: AgencyId,
    rng: ChaCha8Rng,
    /// By time of arrival, and then by order of coming.
    in_flight: BTreeMap<(Moment, u64), LinkEvent>,
    count: u64,
    /// Nothing from a peer may pass what it sent before.
    last_arrival: BTreeMap<ServerId, Moment>,
}

impl Network {
    pub fn new(world: Arc<World>, me: ServerId) -> Self {
        Self {
            agency: world.edition().agency_of(me),
            rng: Purpose::Jitter.rng(world.start_unix_ms().unwrap_or(0), me.index()),
            in_flight: BTreeMap::new(),
            count: 0,
            last_arrival: BTreeMap::new(),
            world,
        }
    }

    /// Gives the event back if it arrives at once.
    pub fn carry(&mut self, now: Moment, event: LinkEvent, orders: &Orders) -> Option<LinkEvent> {
        let (LinkEvent::Up(link) | LinkEvent::Down(link) | LinkEvent::Frame(link, _)) = &event;
        let Link::Server(peer) = *link else { return Some(event) };
        if orders.deaf_to.contains(&peer) && matches!(event, LinkEvent::Frame(..)) {
            return None;
        }
        let near = self.world.edition().agency_of(peer) == self.agency;
        if near || (orders.delay + orders.jitter).is_zero() {
            return Some(event);
        }
        let last = self.last_arrival.entry(peer).or_default();
        *last = (*last).max(now + orders.delay + orders.jitter.mul_f64(self.rng.random()));
        self.count += 1;
        self.in_flight.insert((*last, self.count), event);
        None
    }

    pub fn next_arrival(&self) -> Moment {
        self.in_flight.first_key_value().map_or(Moment::NEVER, |((at, _), _)| *at)
    }

    pub fn take_arrived(&mut self, now: Moment) -> Option<LinkEvent> {
        self.in_flight
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, time::Duration};

    use baton_protocol::testing::Fixture;

    use super::*;

    fn frame(from: u16, byte: u8) -> LinkEvent {
        LinkEvent::Frame(Link::Server(ServerId(from)), vec![byte].into())
    }

    #[test]
    fn jitter_keeps_each_link_in_order_and_within_its_bounds() {
        let mut network = Network::new(Fixture::grid(1, 1, 1).world, ServerId(0));
        let [delay, jitter] = [15, 2].map(Duration::from_millis);
        let orders = Orders { delay, jitter, ..Orders::default() };
        let sent: Vec<_> = (0..100).map(|n| frame(1, n)).collect();
        for event in &sent {
            assert_eq!(network.carry(Moment(0), event.clone(), &orders), None);
        }
        assert_eq!(network.take_arrived(Moment(14_999)), None);
        assert_eq!(Vec::from_iter(iter::from_fn(|| network.take_arrived(Moment(17_000)))), sent);
    }

    #[test]
    fn a_split_drops_frames_from_the_other_side_only() {
        let mut network = Network::new(Fixture::grid(1, 1, 1).world, ServerId(0));
        let orders = Orders { deaf_to: [ServerId(1)].into(), ..Orders::default() };
        assert_eq!(network.carry(Moment(0), frame(1, 0), &orders), None);
        assert_eq!(network.carry(Moment(0), frame(2, 0), &orders), Some(frame(2, 0)));
        assert_eq!(network.next_arrival(), Moment::NEVER);
    }
}
