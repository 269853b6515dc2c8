//! Sends certified blocks to the clients that subscribe to regions. For each subscriber we keep
//! only the next tick that it is owed. One that reads slowly is later served from the log, so it
//! costs no memory and misses nothing.

use std::{collections::BTreeMap, ops::Bound};

use baton_protocol::*;

use crate::{
    rate_limits::RateLimits,
    store::Store,
    tuning::{
        BACKLOG_BYTES_MAX, BLOCKED_RETRY, RECENT_TICKS, SPURT_BLOCKS, SPURT_EVERY,
        time_slices::SLICE,
    },
};

type Subscriber = (Link, RegionId);

/// What a subscriber is still to be sent: all blocks from the one that holds a tick, or only that
/// one.
#[derive(Clone, Copy)]
pub(crate) enum Owed {
    AllFrom(Tick),
    One(Tick),
}

#[derive(Clone, Copy)]
struct Subscription {
    owed: Owed,
    /// The region's newest tick when the subscription was made. Later blocks do not count as bulk
    /// even when they are sent late. Otherwise a subscriber that fell behind a busy region could
    /// never catch up.
    began: Tick,
}

impl Subscription {
    fn next(self) -> Tick {
        let (Owed::AllFrom(tick) | Owed::One(tick)) = self.owed;
        // Tick 0 is genesis, which has no block.
        tick.max(Tick(1))
    }

    /// What is left once the block that ends with this tick has been sent.
    fn after(self, last_tick: Tick) -> Option<Self> {
        let owed = Owed::AllFrom(last_tick.next());
        matches!(self.owed, Owed::AllFrom(_)).then_some(Self { owed, ..self })
    }
}

/// Each subscriber is in one of the two maps.
#[derive(Default)]
pub(crate) struct Subscribers {
    /// The subscribers that are up to date, and wait for a new block.
    level: BTreeMap<RegionId, BTreeMap<Link, Subscription>>,
    /// The subscribers that are owed a block which is already committed. One agency's are adjacent
    /// in this map, so all of them can be skipped at once while it is over its rate limit.
    behind: BTreeMap<Subscriber, Subscription>,
    /// The last one served in the previous spurt, so that all get their turn.
    served: Option<Subscriber>,
    next_spurt: Moment,
}

impl Subscribers {
    /// `tip` is the region's newest tick.
    pub fn subscribe(&mut self, link: Link, region: RegionId, owed: Owed, tip: Tick) {
        self.place((link, region), Some(Subscription { owed, began: tip }), tip);
        self.next_spurt = Moment(0);
    }

    fn place(&mut self, (link, region): Subscriber, owed: Option<Subscription>, tip: Tick) {
        self.unsubscribe(link, region);
        let Some(owed) = owed else { return };
        if owed.next() > tip {
            self.level.entry(region).or_default().insert(link, owed);
        } else {
            self.behind.insert((link, region), owed);
        }
    }

    pub fn unsubscribe(&mut self, link: Link, region: RegionId) {
        self.level.get_mut(&region).and_then(|level| level.remove(&link));
        self.behind.remove(&(link, region));
    }

    pub fn forget(&mut self, link: Link) {
        self.level.values_mut().for_each(|level| _ = level.remove(&link));
        let all = (link, RegionId(0))..=(link, RegionId(u16::MAX));
        self.behind.extract_if(all, |_, _| true).for_each(drop);
    }

    pub fn on_block(
        &mut self,
        now: Moment,
        block: CertifiedBlock,
        limits: &mut RateLimits,
        out: &mut dyn Outlet,
    ) {
        let Header { region, first_tick, last_tick, .. } = **block.header();
        let Some(level) = self.level.get_mut(&region).filter(|level| !level.is_empty()) else {
            return;
        };
        let frame = encode(&Response::Block(block));
        level.retain(|link, owed| {
            if (first_tick..=last_tick).contains(&owed.next())
                && out.backlog(*link) < BACKLOG_BYTES_MAX
                && limits.allows(*link, now)
            {
                limits.charge(*link, now, Work::micros(3) + Work::bytes(frame.len()));
                out.send(*link, &frame);
                let Some(left) = owed.after(last_tick) else { return false };
                *owed = left;
            }
            if owed.next() <= last_tick {
                self.behind.insert((*link, region), *owed);
            }
            owed.next() > last_tick
        });
    }

    /// Sends a spurt of old blocks to the subscribers that are behind, and returns when to call
    /// again. `tip` gives each region's newest tick.
    pub fn advance(
        &mut self,
        now: Moment,
        tip: impl Fn(RegionId) -> Tick,
        store: &Store,
        limits: &mut RateLimits,
        out: &mut dyn Outlet,
    ) -> Moment {
        if now >= self.next_spurt && !self.behind.is_empty() {
            let (mut blocks, until) = (0, limits.charged() + SLICE);
            // Serve the subscribers after the last one served, and then wrap round to the rest.
            let laps = [(self.served, None), (None, self.served)];
            for (mut after, last) in laps.into_iter().take(1 + usize::from(self.served.is_some())) {
                while blocks < SPURT_BLOCKS
                    && (blocks == 0 || limits.charged() < until)
                    && let Some(subscriber @ (link, region)) = self.first_behind(after)
                    && last.is_none_or(|last| subscriber <= last)
                {
                    if !limits.allows_bulk(link, now) {
                        after = Some(last_of_agency(link));
                    } else if self.serve(now, subscriber, tip(region), store, limits, out) {
                        (blocks, self.served) = (blocks + 1, Some(subscriber));
                    } else {
                        after = Some(subscriber);
                    }
                }
            }
            self.next_spurt = now + if blocks > 0 { SPURT_EVERY } else { BLOCKED_RETRY };
        }
        if self.behind.is_empty() { Moment::NEVER } else { self.next_spurt }
    }

    fn first_behind(&self, after: Option<Subscriber>) -> Option<Subscriber> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.behind.range((start, Bound::Unbounded)).next().map(|(subscriber, _)| *subscriber)
    }

    /// Sends one subscriber that is behind its next block, and returns whether it did.
    fn serve(
        &mut self,
        now: Moment,
        subscriber @ (link, region): Subscriber,
        tip: Tick,
        store: &Store,
        limits: &mut RateLimits,
        out: &mut dyn Outlet,
    ) -> bool {
        let (owed, sender) = (self.behind[&subscriber], limits.sender(link));
        let is_bulk = owed.next() <= owed.began;
        let is_affordable = match owed.next().plus(RECENT_TICKS) > owed.began {
            true => !is_bulk || limits.allows_bytes(sender, now),
            false => limits.has_spare_bytes(sender, now),
        };
        if out.backlog(link) >= BACKLOG_BYTES_MAX || !is_affordable {
            limits.charge(link, now, Work::micros(1));
            return false;
        }
        match store.block_at(region, owed.next()) {
            Ok(block) => {
                self.place(subscriber, owed.after(block.header().last_tick), tip);
                let frame = encode(&Response::Block(block));
                limits.charge(link, now, Work::micros(10) + Work::bytes(2 * frame.len()));
                limits.charge_bytes(sender, now, if is_bulk { frame.len() } else { 0 });
                out.send(link, &frame);
                true
            }
            Err(why) => {
                out.send(
                    link,
                    &encode(&Response::Unavailable { region, topic: Topic::Blocks, why }),
                );
                self.unsubscribe(link, region);
                false
            }
        }
    }
}

/// No subscriber of the link's agency sorts after this.
fn last_of_agency(link: Link) -> Subscriber {
    let link = match link {
        Link::Client { agency, .. } => Link::Client { agency, connection: u64::MAX },
        Link::Server(_) => link,
    };
    (link, RegionId(u16::MAX))
}
