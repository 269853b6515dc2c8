//! Whom to ask for something that several servers have, and when to ask another. Some of them may
//! lie or stall, or the link to them may be full. It does no IO.
//!
//! A source has at most one request at a time, so repeats cannot pile up on its link. A request that
//! is overdue lets the next source be asked, but its answer is still welcome. A source that fails
//! is left alone for longer each time, and otherwise the one that last answered fastest is asked.
//!
//! Each call is given the `timeout`: how long an honest source should need, as things are now. No
//! deadline is stored, so one that was set in an overload does not outlast it.

use std::time::Duration;

use crate::*;

/// Each failure doubles the time until a source is asked again, up to this many times.
const DOUBLINGS_MAX: u32 = 6;

struct Source<Q> {
    server: ServerId,
    reachable: bool,
    /// What we await from this source, and when we asked for it.
    asked: Option<(Q, Moment)>,
    /// How long its last answer took. It starts at zero, so that every source gets a try.
    latency: Duration,
    /// When it last failed, if it has not answered since.
    failed: Option<Moment>,
    failures: u32,
}

impl<Q> Source<Q> {
    fn fail(&mut self, now: Moment) {
        (self.asked, self.failed) = (None, Some(now));
        self.failures = (self.failures + 1).min(DOUBLINGS_MAX);
    }

    /// When its request is given up for lost or, if it has none, when it may have the next.
    fn busy_until(&self, timeout: Duration) -> Moment {
        let backoff = timeout * (1 << self.failures);
        match (&self.asked, self.failed) {
            (Some((_, at)), _) => *at + 2 * backoff,
            (None, Some(at)) if self.failures > 0 => at + backoff / 2,
            (None, _) => Moment(0),
        }
    }
}

/// `Q` says what a request is for, where several things are asked for at once.
pub struct Requester<Q = ()> {
    sources: Vec<Source<Q>>,
}

impl<Q: Copy + PartialEq> Requester<Q> {
    /// The sources are tried in the order given.
    pub fn new(sources: impl IntoIterator<Item = ServerId>) -> Self {
        let source = |server| Source {
            server,
            reachable: true,
            asked: None,
            latency: Duration::ZERO,
            failed: None,
            failures: 0,
        };
        Self { sources: sources.into_iter().map(source).collect() }
    }

    /// Gives up the requests that are lost. Call it before [`ask`](Self::ask).
    pub fn review(
        &mut self,
        now: Moment,
        timeout: Duration,
        is_reachable: impl Fn(ServerId) -> bool,
    ) {
        for source in &mut self.sources {
            source.reachable = is_reachable(source.server);
            source.asked.take_if(|_| !source.reachable);
            if source.asked.is_some() && now >= source.busy_until(timeout) {
                source.fail(now);
            }
        }
    }

    /// What has been asked for, and is neither answered nor given up.
    pub fn asked(&self) -> impl Iterator<Item = Q> {
        self.sources.iter().filter_map(|source| Some(source.asked?.0))
    }

    /// Those of them that are not yet overdue.
    pub fn awaited(&self, now: Moment, timeout: Duration) -> impl Iterator<Item = Q> {
        let asked = self.sources.iter().filter_map(|source| source.asked);
        asked.filter(move |(_, at)| now < *at + timeout).map(|(what, _)| what)
    }

    /// The source to send this request to, if any is free.
    pub fn ask(&mut self, now: Moment, timeout: Duration, what: Q) -> Option<ServerId> {
        let free =
            self.sources.iter_mut().filter(|it| it.reachable && now >= it.busy_until(timeout));
        let source = free.min_by_key(|source| (source.failed, source.latency))?;
        source.asked = Some((what, now));
        Some(source.server)
    }

    /// When there may next be a request to send, if no answer comes.
    pub fn alarm(&self, now: Moment, timeout: Duration) -> Moment {
        let overdue = self.sources.iter().filter_map(|source| Some(source.asked?.1 + timeout));
        let free = self.sources.iter().map(|source| source.busy_until(timeout));
        overdue.chain(free).filter(|at| *at > now).fold(Moment::NEVER, Moment::min)
    }

    pub fn has_source(&self, server: ServerId) -> bool {
        self.sources.iter().any(|source| source.server == server)
    }

    /// Whether an answer from this source is still welcome.
    pub fn has_asked(&self, server: ServerId) -> bool {
        self.sources.iter().any(|source| source.server == server && source.asked.is_some())
    }

    /// How many sources can be reached, and have not failed since they last answered.
    pub fn sound_sources(&self) -> usize {
        self.sources.iter().filter(|it| it.reachable && it.failed.is_none()).count()
    }

    /// A good answer has come. It counts only if this source was asked for this.
    pub fn on_answer(&mut self, now: Moment, from: ServerId, what: Q) {
        if let Some(source) = self.source(from)
            && let Some((_, at)) = source.asked.take_if(|(asked, _)| *asked == what)
        {
            (source.latency, source.failed) = (now - at, None);
        }
    }

    /// The source has answered with nothing, or with too little.
    pub fn on_refusal(&mut self, now: Moment, from: ServerId) {
        if let Some(source) = self.source(from).filter(|source| source.asked.is_some()) {
            source.fail(now);
        }
    }

    pub fn on_lie(&mut self, now: Moment, from: ServerId) {
        if let Some(source) = self.source(from) {
            source.failures = DOUBLINGS_MAX;
            source.fail(now);
        }
    }

    /// The source says that it has what we lack, which ends its back-off. So a liar that has had us
    /// ask everyone for nothing cannot delay a real need. Nor does a liar gain by saying this
    /// itself, since those that have failed are still asked in the order in which they did.
    pub fn on_offer(&mut self, from: ServerId) {
        if let Some(source) = self.source(from) {
            source.failures = 0;
        }
    }

    fn source(&mut self, server: ServerId) -> Option<&mut Source<Q>> {
        self.sources.iter_mut().find(|source| source.server == server)
    }
}

impl Requester {
    /// For one request at a time: the source to ask now, if none is awaited.
    pub fn next(
        &mut self,
        now: Moment,
        timeout: Duration,
        is_reachable: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        self.review(now, timeout, is_reachable);
        let is_idle = self.awaited(now, timeout).next().is_none();
        is_idle.then(|| self.ask(now, timeout, ()))?
    }
}

#[cfg(test)]
mod tests;
