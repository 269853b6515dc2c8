//! Clients that follow regions. Each is only a position: one that reads slowly is later served
//! from the log, so it costs no memory and misses nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_protocol::*;

use crate::{
    budget::{Budgets, Work},
    store::Store,
};

/// Nothing more is queued for a client that has this much unread.
pub(crate) const BACKLOG_BYTES_MAX: usize = 512 << 10;
/// Old blocks are read in spurts this large and this far apart, so that new ones are not delayed.
const SPURT_BLOCKS: usize = 48;
const SPURT_EVERY: Duration = Duration::from_millis(2);
const BLOCKED_RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Followers {
    /// The next tick that each is owed.
    positions: BTreeMap<RegionId, BTreeMap<Link, Tick>>,
    /// Those that may be owed a tick that is already committed.
    behind: BTreeSet<(RegionId, Link)>,
    /// The last one served in the previous spurt, so that all get their turn.
    served: Option<(RegionId, Link)>,
    next_spurt: Moment,
}

impl Followers {
    pub fn follow(&mut self, link: Link, region: RegionId, from: Tick) {
        self.positions.entry(region).or_default().insert(link, from.max(Tick(1)));
        self.behind.insert((region, link));
        self.next_spurt = Moment(0);
    }

    pub fn unfollow(&mut self, link: Link, region: RegionId) {
        self.positions.get_mut(&region).and_then(|positions| positions.remove(&link));
        self.behind.remove(&(region, link));
    }

    pub fn forget(&mut self, link: Link) {
        self.positions.values_mut().for_each(|positions| positions.retain(|held, _| *held != link));
        self.behind.retain(|(_, held)| *held != link);
    }

    pub fn on_block(
        &mut self,
        now: Moment,
        block: CertifiedBlock,
        budgets: &mut Budgets,
        out: &mut dyn Outlet,
    ) {
        let Header { region, first_tick, last_tick, .. } = **block.header();
        let Some(positions) =
            self.positions.get_mut(&region).filter(|positions| !positions.is_empty())
        else {
            return;
        };
        let frame = encode(&Response::Block(block));
        for (link, next) in positions.iter_mut().filter(|(_, next)| **next <= last_tick) {
            if *next >= first_tick
                && out.backlog(*link) < BACKLOG_BYTES_MAX
                && budgets.allows(*link, now)
            {
                budgets.charge(*link, now, Work::of(3, frame.len(), 0));
                out.send(*link, &frame);
                *next = last_tick.next();
            } else {
                self.behind.insert((region, *link));
            }
        }
    }

    /// Serves those that are behind the tick that `tip` gives, and returns when to do so again.
    pub fn advance(
        &mut self,
        now: Moment,
        tip: impl Fn(RegionId) -> Tick,
        store: &Store,
        budgets: &mut Budgets,
        out: &mut dyn Outlet,
    ) -> Moment {
        if now >= self.next_spurt && !self.behind.is_empty() {
            let mut queue: Vec<_> = self.behind.iter().copied().collect();
            let first = queue.partition_point(|follower| Some(*follower) <= self.served);
            queue.rotate_left(first);
            let mut blocks = 0;
            for (region, link) in queue {
                while blocks < SPURT_BLOCKS
                    && self.serve(now, (region, link), tip(region), store, budgets, out)
                {
                    (blocks, self.served) = (blocks + 1, Some((region, link)));
                }
            }
            self.next_spurt = now + if blocks > 0 { SPURT_EVERY } else { BLOCKED_RETRY };
        }
        if self.behind.is_empty() { Moment::NEVER } else { self.next_spurt }
    }

    /// Sends one follower its next block, and returns whether it did.
    fn serve(
        &mut self,
        now: Moment,
        (region, link): (RegionId, Link),
        tip: Tick,
        store: &Store,
        budgets: &mut Budgets,
        out: &mut dyn Outlet,
    ) -> bool {
        let position =
            self.positions.get_mut(&region).and_then(|positions| positions.get_mut(&link));
        let Some(next) = position.filter(|next| **next <= tip) else {
            self.behind.remove(&(region, link));
            return false;
        };
        if out.backlog(link) >= BACKLOG_BYTES_MAX || !budgets.allows_bulk(link, now) {
            return false;
        }
        match store.block_at(region, *next) {
            Ok(block) => {
                *next = block.header().last_tick.next();
                let frame = encode(&Response::Block(block));
                budgets.charge(link, now, Work::of(10, 2 * frame.len(), 0));
                out.send(link, &frame);
                true
            }
            Err(why) => {
                out.send(
                    link,
                    &encode(&Response::Unavailable { region, topic: Topic::Blocks, why }),
                );
                self.unfollow(link, region);
                false
            }
        }
    }
}
