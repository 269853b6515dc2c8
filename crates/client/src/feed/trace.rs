//! Proves the blocks of an outlived roster that too few replicas still have to bear each other out.
//!
//! One replica's headers are followed from the block that a reader waits for, up to one whose parent is
//! certain. If each names the one before, all of them are true, and the reader can then read them.

use std::{collections::BTreeSet, ops::Range};

use baton_protocol::*;

use super::{
    source::{Needs, Source},
    streams::Streams,
};
use crate::{
    servers::Servers,
    tuning::{TRACE_AFTER, TRACE_AGAIN_AFTER, TRACE_LAP, TRACE_SPEEDUP, TRACED_MAX},
};

/// The hashes of headers that follow one another.
#[derive(Default)]
struct Chain {
    hashes: Vec<(Height, Hash)>,
    ticks: Range<Tick>,
}

struct Trace {
    source: Source,
    chain: Chain,
    /// When its present lap began, and at which tick.
    lap: (Moment, Tick),
}

/// Of one region.
#[derive(Default)]
pub(super) struct Tracer {
    /// The tick that a reader is stuck at, and when a trace from there may begin or was last under way.
    stuck: Option<(Tick, Moment)>,
    tried: BTreeSet<ServerId>,
    trace: Option<Trace>,
    proven: Chain,
}

impl Tracer {
    /// The replica whose stream it is using.
    pub fn source(&self) -> Option<ServerId> {
        self.trace.as_ref().map(|it| it.source.server)
    }

    pub fn has_proven(&self, header: &Hashed<Header>) -> bool {
        let hashes = &self.proven.hashes;
        let index = hashes.binary_search_by_key(&header.height, |(height, _)| *height);
        index.is_ok_and(|it| hashes[it].1 == header.hash())
    }

    /// Takes any header that a replica has sent. Returns whether that has proven a chain.
    pub fn on_header(
        &mut self,
        now: Now,
        by: ServerId,
        commit: &Commit,
        servers: &mut Servers,
    ) -> bool {
        let header = &commit.header;
        let Some(Trace { source, chain, .. }) =
            self.trace.as_mut().filter(|it| it.source.server == by)
        else {
            return false;
        };
        source.on_block(now, header, servers);
        let follows = chain.hashes.last().is_none_or(|(_, last)| *last == header.parent);
        if !follows || !(header.first_tick..=header.last_tick).contains(&chain.ticks.end) {
            return false;
        }
        if servers.world().edition().roster_age(header.region, header.edition)
            == RosterAge::Outlived
        {
            chain.hashes.push((header.height, header.hash()));
            chain.ticks.end = header.last_tick.next();
            return false;
        }
        // An honest replica has precommitted this block, so its parent is true.
        let is_proven = !chain.hashes.is_empty() && servers.verifier().commit(commit).is_ok();
        if let Some(chain) = self.end(servers).filter(|_| is_proven) {
            self.proven = chain;
        }
        is_proven
    }

    /// `holders` have sent the block that a reader wants, and are `None` unless f+1 have refused it.
    /// Returns when to call again.
    pub fn step(
        &mut self,
        now: Now,
        (region, wanted): (RegionId, Tick),
        holders: Option<Vec<ServerId>>,
        servers: &mut Servers,
    ) -> Moment {
        if !self.proven.ticks.contains(&wanted) {
            self.proven = Chain::default();
        }
        let Some(holders) = holders.filter(|_| self.proven.hashes.is_empty()) else {
            self.end(servers);
            self.stuck = None;
            return Moment::NEVER;
        };
        let is_stale = |since| self.trace.is_none() && now.steady > since + TRACE_AGAIN_AFTER;
        if self.stuck.is_none_or(|(tick, since)| tick != wanted || is_stale(since)) {
            self.end(servers);
            self.tried.clear();
            self.stuck = Some((wanted, now.steady + TRACE_AFTER));
        }
        if let Some(trace) = &mut self.trace {
            self.stuck = Some((wanted, now.steady));
            if !trace.keeps_pace(now, servers.world()) {
                self.end(servers);
            }
        }
        let begins = self.stuck.map_or(Moment::NEVER, |(_, at)| at);
        if self.trace.is_none()
            && now.steady >= begins
            && let Some(holder) = holders.into_iter().find(|it| self.tried.insert(*it))
        {
            let chain = Chain { ticks: wanted..wanted, ..Chain::default() };
            let source = Source::open(holder, region, servers);
            self.trace = Some(Trace { source, chain, lap: (now.steady, wanted) });
        }
        self.trace.as_ref().map_or(now.steady + TRACE_AFTER, |it| it.lap.0 + TRACE_LAP)
    }

    /// Sends the request, if it has not gone yet. Summaries have the headers.
    pub fn ask(&mut self, now: Now, streams: &mut Streams, servers: &mut Servers) {
        if let Some(Trace { source, chain, .. }) = &mut self.trace {
            let needs = Needs { is_whole: false, last: Tick::NEVER };
            source.ask(now, Some(chain.ticks.end), needs, streams, servers);
        }
    }

    fn end(&mut self, servers: &mut Servers) -> Option<Chain> {
        let Trace { source, chain, .. } = self.trace.take()?;
        source.close(servers);
        Some(chain)
    }
}

impl Trace {
    /// Retired keys can make a chain without end, and a liar can dole one out.
    fn keeps_pace(&mut self, now: Now, world: &World) -> bool {
        if now.steady >= self.lap.0 + TRACE_LAP {
            let least = TRACE_SPEEDUP * TRACE_LAP.as_secs() as u32 * world.tick_hz();
            if self.chain.ticks.end.since(self.lap.1) < least {
                return false;
            }
            self.lap = (now.steady, self.chain.ticks.end);
        }
        self.chain.hashes.len() < TRACED_MAX
    }
}
