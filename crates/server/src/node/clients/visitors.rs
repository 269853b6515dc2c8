//! The clients that are connected, and those among them whose key an amendment has retired.
//!
//! Such a client is served nothing more. Its link stays up for a moment, so that it can be told why.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{Edition, EditionId, Link, Moment};

const FAREWELL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::node) struct Visitors {
    /// The edition by which the links that come up before the next step have proven their keys. The world
    /// may be further by the time that we hear of one, since an amendment may be in the same poll.
    admitting: EditionId,
    /// With the edition in which each has proven its key.
    welcome: BTreeMap<Link, EditionId>,
    /// With the time at which to close each.
    dismissed: BTreeMap<Link, Moment>,
}

impl Visitors {
    pub fn before_poll(&mut self, edition: EditionId) {
        self.admitting = edition;
    }

    pub fn on_up(&mut self, link: Link) {
        self.welcome.insert(link, self.admitting);
    }

    pub fn on_down(&mut self, link: Link) {
        self.welcome.remove(&link);
        self.dismissed.remove(&link);
    }

    pub fn welcome(&self) -> impl Iterator<Item = Link> {
        self.welcome.keys().copied()
    }

    pub fn is_dismissed(&self, link: Link) -> bool {
        self.dismissed.contains_key(&link)
    }

    /// Dismisses those whose key is no longer good, and returns each with the edition in which it was.
    pub fn dismiss(&mut self, now: Moment, edition: &Edition) -> Vec<(Link, EditionId)> {
        let is_retired = |link: &Link, proven: &mut _| edition.key_since(link.party()) > *proven;
        let links = Vec::from_iter(self.welcome.extract_if(.., is_retired));
        self.dismissed.extend(links.iter().map(|(link, _)| (*link, now + FAREWELL)));
        links
    }

    pub fn to_close(&self, now: Moment) -> impl Iterator<Item = Link> {
        self.dismissed.iter().filter(move |(_, at)| **at <= now).map(|(link, _)| *link)
    }
}
