//! Whom to ask for something that several servers have, and when to ask another. Some of them may
//! lie or stall, or the link to them may be full. It does no IO.
//!
//! A source has at most one request at a time, so repeats cannot pile up on its link. A request that
//! is overdue lets the next source be asked, but its answer is still welcome. A source that fails
//! is left alone for longer each time, and otherwise the one that last answered fastest is asked.
//!
//! Each call is given the `timeout`: how long an honest source should need, as things are now. No
//! deadline is stored, so one that was set in an overload does not outlast it.
//!
//! When more than f sources are slow, an honest one is, so the cause is probably our own link. Another
//! copy would then only slow those that are on their way. So we wait longer instead.

use std::{mem, time::Duration};

use crate::*;

/// Each failure doubles the time until a source is asked again, up to this many times.
const DOUBLINGS_MAX: u32 = 6;
/// After this many timeouts we no longer reckon with an answer, however slow the link.
const TIMEOUTS_MAX: u32 = 16;
/// Requests that may have been lost are repeated when nothing has been sent for this many timeouts.
const REPEAT_AFTER: u32 = 4;
/// A slow answer is remembered for this many times as long as it took.
const SLOW_COUNTS_FOR: u32 = 8;

/// What a source has yet to answer.
#[derive(Clone, Copy)]
struct Owed<Q> {
    what: Q,
    first_asked: Moment,
    last_asked: Moment,
    /// After how many timeouts it is overdue.
    timeouts: u32,
    /// The source has failed, and may be asked for this again.
    is_given_up: bool,
}

impl<Q> Owed<Q> {
    fn overdue_at(&self, timeout: Duration) -> Moment {
        self.last_asked + timeout * self.timeouts
    }

    fn lost_at(&self, timeout: Duration) -> Moment {
        self.last_asked + timeout * TIMEOUTS_MAX
    }
}

struct Source<Q> {
    server: ServerId,
    reachable: bool,
    owed: Option<Owed<Q>>,
    /// How long its last answer took. It starts at zero, so that every source gets a try.
    latency: Duration,
    answered: Moment,
    /// How long its last slow answer took, and until when that counts. Short answers come quickly on
    /// any link, so they do not displace it.
    slow: (Duration, Moment),
    /// Whether its last answer came just after a repeat.
    followed_repeat: bool,
    /// When it last failed, if it has not answered since.
    failed: Option<Moment>,
    failures: u32,
}

impl<Q: Copy + PartialEq> Source<Q> {
    fn fail(&mut self, now: Moment) {
        self.failed = Some(now);
        self.failures = (self.failures + 1).min(DOUBLINGS_MAX);
    }

    /// Its request, unless that has been given up.
    fn open(&self) -> Option<Owed<Q>> {
        self.owed.filter(|owed| !owed.is_given_up)
    }

    /// When its request is given up or, if it has none, when it may have the next.
    fn busy_until(&self, timeout: Duration) -> Moment {
        let backoff = 1 << self.failures;
        match (self.open(), self.failed) {
            (Some(open), _) => open.last_asked + timeout * (2 * open.timeouts.max(backoff)),
            (None, Some(at)) if self.failures > 0 => at + timeout * backoff / 2,
            (None, _) => Moment(0),
        }
    }

    /// What it may still be sending us.
    fn sending(&self, now: Moment, timeout: Duration) -> Option<Q> {
        self.owed.filter(|owed| now < owed.lost_at(timeout)).map(|owed| owed.what)
    }

    fn slow(&self, now: Moment) -> Duration {
        if now < self.slow.1 { self.slow.0 } else { Duration::ZERO }
    }

    /// The lowest is asked first: the quick by their speed, and then the others in turn. So a liar
    /// gains little from the patience that a slow link has earned it.
    fn rank(&self, timeout: Duration) -> (Option<Moment>, Duration) {
        (self.failed.or((self.latency > timeout).then_some(self.answered)), self.latency)
    }
}

/// `Q` says what a request is for, so that a late answer is not taken for a later request's.
pub struct Requester<Q = ()> {
    sources: Vec<Source<Q>>,
    // This keeps copies off a slow link. Together with asking a mate for one thing at a time, it
    // took the simulator's seeds that recovered from 5 of 16 to 10. It is off because a source that
    // lacks the answer would be waited for ever longer. Turn it on, by `avoiding_copies`, for long
    // answers that the sources are nearly sure to have. See journal/requester.md.
    /// Each honest source that has been asked is taken to be sending its answer.
    avoids_copies: bool,
    /// When a request was last sent, or repeated.
    last_sent: Moment,
    /// An answer that comes before this is taken for a prompt one to the last repeat.
    prompt_until: Moment,
}

impl<Q: Copy + PartialEq> Requester<Q> {
    /// The sources are a group, or all of it but ourselves. They are tried in the order given.
    pub fn new(sources: impl IntoIterator<Item = ServerId>) -> Self {
        let source = |server| Source {
            server,
            reachable: true,
            owed: None,
            latency: Duration::ZERO,
            answered: Moment(0),
            slow: Default::default(),
            followed_repeat: false,
            failed: None,
            failures: 0,
        };
        let sources = sources.into_iter().map(source).collect();
        Self { sources, avoids_copies: false, last_sent: Moment(0), prompt_until: Moment(0) }
    }

    /// For what the sources are nearly sure to have, and may take long to send. Once f of them
    /// are late, each further one is given four times as long as the last.
    pub fn avoiding_copies(sources: impl IntoIterator<Item = ServerId>) -> Self {
        Self { avoids_copies: true, ..Self::new(sources) }
    }

    /// Gives up the requests that are long overdue. Call it before [`ask`](Self::ask).
    pub fn review(
        &mut self,
        now: Moment,
        timeout: Duration,
        is_reachable: impl Fn(ServerId) -> bool,
    ) {
        for source in &mut self.sources {
            source.reachable = is_reachable(source.server);
            source.owed.take_if(|_| !source.reachable);
            if let Some(open) = source.open().filter(|_| now >= source.busy_until(timeout)) {
                source.owed = Some(Owed { is_given_up: true, ..open });
                source.fail(now);
            }
        }
    }

    /// What has been asked for, and is neither answered nor given up.
    pub fn asked(&self) -> impl Iterator<Item = Q> {
        self.sources.iter().filter_map(|source| Some(source.open()?.what))
    }

    /// What has been asked for, and is not yet overdue.
    pub fn awaited(&self, now: Moment, timeout: Duration) -> impl Iterator<Item = Q> {
        let owed = self.sources.iter().filter_map(|source| source.owed);
        owed.filter(move |owed| now < owed.overdue_at(timeout)).map(|owed| owed.what)
    }

    /// The source to send this request to, if any is free.
    pub fn ask(&mut self, now: Moment, timeout: Duration, what: Q) -> Option<ServerId> {
        let is_free = |source: &Source<Q>| {
            source.reachable
                && now >= source.busy_until(timeout)
                && source.sending(now, timeout).is_none_or(|it| it == what)
        };
        let free = self.sources.iter().enumerate().filter(|(_, source)| is_free(source));
        // One that has been silent is not asked again while another gives good answers.
        let is_any_sound = free.clone().any(|(_, source)| source.failed.is_none());
        let free = free.filter(|(_, source)| !is_any_sound || source.owed.is_none());
        let (index, source) = free.min_by_key(|(_, source)| source.rank(timeout))?;
        let server = source.server;
        let first_asked = source.owed.filter(|it| it.what == what).map_or(now, |it| it.first_asked);
        let timeouts = self.patience(now, timeout, server);
        self.sources[index].owed =
            Some(Owed { what, first_asked, last_asked: now, timeouts, is_given_up: false });
        self.last_sent = now;
        Some(server)
    }

    /// The unanswered requests, if it is time to send them again. It is for a caller that cannot
    /// afford to take silence for a slow link, since they may have been lost. A server ignores a
    /// repeat while its answer has yet to leave. But the end of an answer may wait in the queue of a
    /// slow link, so nothing is repeated sooner than answers have lately been coming.
    pub fn repeats(&mut self, now: Moment, timeout: Duration) -> Vec<(ServerId, Q)> {
        if now < self.last_sent + timeout * self.slowness(now, timeout).max(REPEAT_AFTER) {
            return Vec::new();
        }
        let owed = self.sources.iter().filter_map(|it| Some((it.server, it.owed?.what)));
        let repeats = Vec::from_iter(owed);
        self.last_sent = now;
        if !repeats.is_empty() {
            self.prompt_until = now + timeout;
        }
        repeats
    }

    /// How many timeouts to give a request: one, unless more than f sources have lately been slow,
    /// or with this one would be sending us answers that are late.
    fn patience(&self, now: Moment, timeout: Duration, to: ServerId) -> u32 {
        let is_sending = |it: &&Source<Q>| {
            let is_overdue = it.owed.is_some_and(|owed| now >= owed.last_asked + timeout);
            it.server == to || (is_overdue && it.sending(now, timeout).is_some())
        };
        let copies =
            if self.avoids_copies { self.sources.iter().filter(is_sending).count() } else { 0 };
        let for_copies = 4_u32.saturating_pow(copies.saturating_sub(self.f()) as u32);
        self.slowness(now, timeout).max(for_copies).min(TIMEOUTS_MAX)
    }

    /// In timeouts, twice as long as more than f sources have lately taken to answer.
    fn slowness(&self, now: Moment, timeout: Duration) -> u32 {
        let mut slow = Vec::from_iter(self.sources.iter().map(|source| source.slow(now)));
        slow.sort();
        let honest = slow.iter().nth_back(self.f()).copied().unwrap_or_default();
        ((2 * honest).as_micros() / timeout.as_micros().max(1)).try_into().unwrap_or(u32::MAX)
    }

    fn f(&self) -> usize {
        (self.sources.len() / 3).max(1)
    }

    /// For one request at a time: the source to ask now, if none is awaited.
    pub fn next(
        &mut self,
        now: Moment,
        timeout: Duration,
        what: Q,
        is_reachable: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        self.review(now, timeout, is_reachable);
        let is_idle = self.awaited(now, timeout).next().is_none();
        is_idle.then(|| self.ask(now, timeout, what))?
    }

    /// When there may next be a request to send, if no answer comes.
    pub fn alarm(&self, now: Moment, timeout: Duration) -> Moment {
        let owed = self.sources.iter().filter_map(|source| source.owed);
        let overdue = owed.flat_map(|owed| [owed.overdue_at(timeout), owed.lost_at(timeout)]);
        let free = self.sources.iter().map(|source| source.busy_until(timeout));
        overdue.chain(free).filter(|at| *at > now).fold(Moment::NEVER, Moment::min)
    }

    pub fn has_source(&self, server: ServerId) -> bool {
        self.sources.iter().any(|source| source.server == server)
    }

    /// Whether an answer from this source is still welcome.
    pub fn has_asked(&self, server: ServerId) -> bool {
        self.sources.iter().any(|source| source.server == server && source.owed.is_some())
    }

    pub fn reachable_sources(&self) -> impl Iterator<Item = ServerId> {
        self.sources.iter().filter(|it| it.reachable).map(|it| it.server)
    }

    /// The sources that can be reached, and have not failed since they last answered.
    pub fn sound_sources(&self) -> impl Iterator<Item = ServerId> {
        self.sources.iter().filter(|it| it.reachable && it.failed.is_none()).map(|it| it.server)
    }

    /// A good answer has come. It counts only if this source was asked for this.
    pub fn on_answer(&mut self, now: Moment, from: ServerId, what: Q) {
        let follows_repeat = now < self.prompt_until;
        let Some(source) = self.source(from) else { return };
        let Some(owed) = source.owed.take_if(|owed| owed.what == what) else { return };
        let latency = now - owed.first_asked;
        (source.latency, source.answered, source.failed) = (latency, now, None);
        // A slow link whose answers keep step with the repeats looks the same, so it is believed once.
        let was_lost = !mem::replace(&mut source.followed_repeat, follows_repeat) && follows_repeat;
        if !was_lost && latency > source.slow(now) / 2 {
            source.slow = (latency, now + latency * SLOW_COUNTS_FOR);
        }
        if follows_repeat {
            // The first request was probably lost. So those that were asked for the same have no
            // claim to patience.
            let others = self.sources.iter_mut().filter_map(|source| source.owed.as_mut());
            others.filter(|other| other.what == what).for_each(|other| other.timeouts = 1);
        }
    }

    /// The same, but the answer holds less than it should, so the source loses its turn.
    pub fn on_short_answer(&mut self, now: Moment, from: ServerId, what: Q) {
        self.on_answer(now, from, what);
        if let Some(source) = self.source(from).filter(|source| source.owed.is_none()) {
            source.fail(now);
        }
    }

    /// The source has answered with nothing.
    pub fn on_refusal(&mut self, now: Moment, from: ServerId) {
        if let Some(source) = self.source(from).filter(|source| source.owed.is_some()) {
            source.owed = None;
            source.fail(now);
        }
    }

    pub fn on_lie(&mut self, now: Moment, from: ServerId) {
        if let Some(source) = self.source(from) {
            (source.owed, source.failures) = (None, DOUBLINGS_MAX);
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

    /// Gives every source a try again. One that has failed is otherwise not asked while another answers
    /// in time, however slowly.
    pub fn forgive(&mut self, now: Moment, timeout: Duration) {
        for source in &mut self.sources {
            source.owed.take_if(|owed| now >= owed.lost_at(timeout));
            (source.latency, source.failed) = (Duration::ZERO, None);
        }
    }

    fn source(&mut self, server: ServerId) -> Option<&mut Source<Q>> {
        self.sources.iter_mut().find(|source| source.server == server)
    }
}

#[cfg(test)]
mod tests;
