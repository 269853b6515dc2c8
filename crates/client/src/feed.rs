//! Subscribing to regions: any number of readers, each at its own place, fed by as few replicas as
//! will keep them punctual.
//!
//! A connection carries one stream for a region, and blocks do not say which request they answer.
//! So a block, whoever sent it, goes to every reader for which it is the next (P4). A block that no
//! reader wants is dropped unchecked, and a replica that sends only those simply looks late.
//!
//! The readers that are furthest ahead are fed by one [`Subscription`](subscription::Subscription), the
//! head, which hedges. Readers that are behind it take turns on another, the back, until they have
//! caught up. So reading old blocks delays new ones only by what it takes of the link.
//!
//! A region's summaries are read in place of its blocks, for as long as no reader needs more.

mod alarms;
mod cuts;
mod doubts;
mod hedge_budget;
mod inquiry;
mod lag;
mod pace;
mod position;
mod recent;
mod region;
mod source;
mod streams;
mod subscription;
mod trace;

use std::collections::BTreeMap;

use alarms::Alarms;
use baton_protocol::*;
pub(crate) use position::Owner;
use region::Feed;
pub(crate) use region::is_recent;

use crate::{Options, present::RollCall, servers::Servers};

pub(crate) struct Feeds {
    whole_receipts: bool,
    tries_every_server: bool,
    feeds: BTreeMap<RegionId, Feed>,
    alarms: Alarms,
    /// What has come of the long block that each server is sending.
    partial: BTreeMap<ServerId, PartialBlock>,
    /// [`Servers::changes`] at the last step.
    peer_changes: u64,
}

impl Feeds {
    pub fn new(&Options { whole_receipts, tries_every_server, .. }: &Options) -> Self {
        let (feeds, alarms, partial) = Default::default();
        Self { whole_receipts, tries_every_server, feeds, alarms, partial, peer_changes: 0 }
    }

    pub fn add(&mut self, region: RegionId, owner: Owner, from: Option<Tick>) {
        let needs_whole = match owner {
            Owner::Stream(_) | Owner::Snapshot(_) => true,
            Owner::Commands => self.whole_receipts,
            Owner::Tracker => false,
        };
        let new = || Feed::new(region, self.tries_every_server);
        self.feeds.entry(region).or_insert_with(new).add(owner, needs_whole, from);
        self.alarms.touch(region);
    }

    pub fn remove(&mut self, region: RegionId, owner: Owner) {
        if let Some(feed) = self.of(region) {
            feed.remove(owner);
        }
    }

    pub fn pause(&mut self, region: RegionId, owner: Owner, paused: bool) {
        if let Some(feed) = self.of(region) {
            feed.pause(owner, paused);
        }
    }

    pub fn read_until(&mut self, region: RegionId, owner: Owner, last: Tick) {
        self.of(region).into_iter().for_each(|feed| feed.read_until(owner, last));
    }

    /// Says whether the region's answers are worth races and previews. They are, unless it is only visited.
    pub fn hurry(&mut self, region: RegionId, is_hurried: bool) {
        self.of(region).into_iter().for_each(|feed| feed.are_answers_hurried = is_hurried);
    }

    pub fn places(&self) -> impl Iterator<Item = (RegionId, Tick)> {
        self.feeds.iter().filter_map(|(region, feed)| Some((*region, feed.oldest_wanted()?)))
    }

    /// `None` if nobody has ever read the region.
    pub fn of(&mut self, region: RegionId) -> Option<&mut Feed> {
        self.feeds.get_mut(&region).inspect(|_| self.alarms.touch(region))
    }

    /// The forks that are shown by what these feeds and another session's have verified. Each is told once.
    pub fn compare_with(&mut self, other: &Self) -> impl Iterator<Item = Evidence> {
        let feeds = self.feeds.iter_mut();
        feeds.filter_map(|(region, feed)| feed.compare_with(other.feeds.get(region)?))
    }

    /// Returns a long block once it is whole.
    pub fn on_piece(
        &mut self,
        now: Now,
        server: ServerId,
        piece: &Piece,
        servers: &mut Servers,
    ) -> Option<CertifiedBlock> {
        let region = piece.commit.header.region;
        if !self.of(region)?.may_hold(now, server, piece, servers) {
            return None;
        }
        let added = self.partial.entry(server).or_default().add(piece, servers.verifier());
        added.inspect_err(|error| servers.refuse(now, server, *error)).ok()?
    }

    pub fn step(&mut self, now: Now, roll_call: &mut RollCall, servers: &mut Servers) -> Moment {
        let peers_changed = self.peer_changes != servers.changes();
        self.peer_changes = servers.changes();
        if peers_changed {
            self.partial.retain(|server, _| servers.connection(*server).is_some());
            self.feeds.keys().for_each(|region| self.alarms.touch(*region));
        }
        self.alarms.ring(now.steady, |region| {
            let feed = self.feeds.get_mut(&region).expect("a feed is never removed");
            feed.step(now, peers_changed, roll_call, servers)
        })
    }
}
