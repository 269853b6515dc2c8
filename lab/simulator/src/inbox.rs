//! What is on its way to one host, and what has come and is not being read.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Class, Link, LinkEvent, Moment};
use bytes::Bytes;

#[derive(Clone, Default)]
pub struct Inbox {
    /// By time of arrival, and then by order of sending.
    coming: BTreeMap<(Moment, u64), LinkEvent>,
    count: u64,
    /// The connections that the host asked, in its last turn, not to have read.
    pub paused: BTreeSet<(Link, Class)>,
    unread: BTreeMap<(Link, Class), Vec<Bytes>>,
}

impl Inbox {
    pub fn push(&mut self, at: Moment, event: LinkEvent) {
        self.count += 1;
        self.coming.insert((at, self.count), event);
    }

    /// Has all that is on its way on these links arrive by then, in the order in which it was sent.
    pub fn hasten(&mut self, by: Moment, is_hastened: impl Fn(Link) -> bool) {
        let is_late = |(at, _): &(Moment, u64), event: &mut LinkEvent| {
            let (LinkEvent::Up(link) | LinkEvent::Down(link) | LinkEvent::Frame(link, _)) = event;
            *at > by && is_hastened(*link)
        };
        let late = Vec::from_iter(self.coming.extract_if(.., is_late));
        self.coming.extend(late.into_iter().map(|((_, count), event)| ((by, count), event)));
    }

    pub fn next_arrival(&self) -> Moment {
        if self.unread.keys().any(|connection| !self.paused.contains(connection)) {
            return Moment(0);
        }
        self.coming.first_key_value().map_or(Moment::NEVER, |((at, _), _)| *at)
    }

    pub fn receive(&mut self, now: Moment) -> Vec<LinkEvent> {
        let mut events = Vec::new();
        for ((link, _), frames) in self.unread.extract_if(.., |it, _| !self.paused.contains(it)) {
            events.extend(frames.into_iter().map(|frame| LinkEvent::Frame(link, frame)));
        }
        while let Some(first) = self.coming.first_entry().filter(|it| it.key().0 <= now) {
            match first.remove() {
                LinkEvent::Frame(link, frame)
                    if self.paused.contains(&(link, Class::of(link, &frame))) =>
                {
                    self.unread.entry((link, Class::of(link, &frame))).or_default().push(frame);
                }
                event => {
                    if let LinkEvent::Down(link) = event {
                        self.unread.retain(|(unread, _), _| *unread != link);
                    }
                    events.push(event);
                }
            }
        }
        events
    }
}
