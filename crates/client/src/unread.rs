//! The events that wait for a client on a real network, and how its time is divided among them.
//!
//! Agencies take turns, so that a flood from one delays the others only by its turn. And reading goes before
//! writing. A client that reads late sends commands to where their entities no longer are, and its windows stay
//! shut. One that writes late only makes longer lists, which cost less for each command.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use baton_protocol::{AgencyId, Link, LinkEvent, Moment, World};

use crate::tuning::{READING_MAX, READING_SHARE, READING_TURN};

#[derive(Default)]
pub(crate) struct Unread {
    waiting: BTreeMap<AgencyId, VecDeque<LinkEvent>>,
    /// When reading last ended, and how long the caller and the next step then took.
    read_at: Option<Moment>,
    other_work: Duration,
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn agencies(&self) -> usize {
        self.waiting.len()
    }

    pub fn has(&self, agency: AgencyId) -> bool {
        self.waiting.contains_key(&agency)
    }

    pub fn events(&self) -> impl Iterator<Item = &LinkEvent> {
        self.waiting.values().flatten()
    }

    pub fn push(&mut self, world: &World, event: LinkEvent) {
        let (LinkEvent::Up(link) | LinkEvent::Down(link) | LinkEvent::Frame(link, _)) = event;
        let Link::Server(server) = link else { return };
        let waiting = self.waiting.entry(world.edition().agency_of(server)).or_default();
        if let LinkEvent::Down(_) = event {
            waiting.retain(|it| !matches!(it, LinkEvent::Frame(from, _) if *from == link));
        }
        waiting.push_back(event);
    }

    pub fn on_acted(&mut self, now: Moment) {
        self.other_work = self.read_at.map_or(Duration::ZERO, |read_at| now - read_at);
    }

    /// Gives each agency a turn, and further turns while reading has had less than its share. Up to `f` agencies
    /// may be flooding us, so they alone get none. `handle` takes some events, and returns the time afterwards.
    pub fn read(
        &mut self,
        mut now: Moment,
        f: usize,
        mut handle: impl FnMut(&mut VecDeque<LinkEvent>) -> Moment,
    ) {
        let share_ends = now + (mem::take(&mut self.other_work) * READING_SHARE).min(READING_MAX);
        loop {
            self.waiting.retain(|_, waiting| {
                let turn_ends = now + READING_TURN;
                while !waiting.is_empty() && now < turn_ends {
                    now = handle(waiting);
                }
                !waiting.is_empty()
            });
            if self.agencies() <= f || now >= share_ends {
                break;
            }
        }
        self.read_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{ServerId, testing::Fixture};

    use super::*;

    /// Each of so many agencies has sent a second's work while the client did something else. Returns the
    /// milliseconds that each is then read for.
    fn read_ms(agencies: u16, other_work_ms: u64) -> Vec<usize> {
        let (world, mut unread) = (Fixture::grid(1, 1, 1).world, Unread::default());
        unread.read(Moment(0), 1, |_| unreachable!());
        let mut now = Moment(0) + Duration::from_millis(other_work_ms);
        unread.on_acted(now);
        for server in (0..agencies).flat_map(|it| [ServerId(it); 1_000]) {
            unread.push(&world, LinkEvent::Frame(Link::Server(server), Default::default()));
        }
        unread.read(now, 1, |waiting| {
            waiting.pop_front();
            now = now + Duration::from_millis(1);
            now
        });
        unread.waiting.values().map(|left| 1_000 - left.len()).collect()
    }

    #[test]
    fn a_long_step_does_not_starve_reading_and_reading_does_not_starve_the_links() {
        assert_eq!(read_ms(4, 1), [10; 4]);
        assert_eq!(read_ms(4, 100), [100; 4]);
        assert_eq!(read_ms(3, 5_000), [250; 3]);
    }

    #[test]
    fn one_agencys_flood_gets_a_single_turn() {
        assert_eq!(read_ms(1, 100), [10]);
    }
}
