//! How old each part of the log is, counted in the time that its server has run.
//!
//! Blocks are kept for a time so that clients can read them, and nobody can read from a server that
//! is down. So an outage ages nothing. But the time must add up over restarts, or a server that
//! restarts often would never trim its disk. So flushes say how long the disk has been in use.
//!
//! A restart also cuts every client off. So what a run has written, and was not overdue at its end, is
//! taken to be as young as that end. That gives clients the whole time again, but only once.

use std::{collections::VecDeque, time::Duration};

use baton_protocol::*;

use crate::store::log::{
    Log,
    entry::{Ages, Entry},
    segment_files::Place,
};

/// Where the log ended a fixed time ago.
#[derive(Clone, Default)]
pub(crate) struct Horizon {
    pub place: Place,
    /// The later ends of the log, each with the uptime at which it was the end.
    since: VecDeque<(Duration, Place)>,
}

impl Horizon {
    fn advance(&mut self, uptime: Duration, span: Duration) {
        while let Some((_, place)) = self.since.pop_front_if(|(at, _)| *at + span <= uptime) {
            self.place = place;
        }
    }

    /// Of the ends that came after this uptime, only the last is kept.
    fn renew(&mut self, after: Duration) {
        let last = self.since.pop_back();
        self.since.truncate(self.since.partition_point(|(at, _)| *at <= after));
        self.since.extend(last);
    }
}

#[derive(Default)]
pub(crate) struct Horizons {
    /// The end of the log `keep_ticks` ago. What came after is kept for clients.
    pub kept: Horizon,
    /// Segments before this point are older than any running region needs, and are compacted.
    pub overdue: Horizon,
    /// For how long this server has run on this disk, in all.
    uptime: Duration,
    logged_uptime: Duration,
    /// The uptime at which the newest run began.
    run_began: Duration,
    /// When `uptime` was last brought up to date, by this incarnation.
    counted: Option<Moment>,
}

impl Horizons {
    /// Takes an [`Entry::Uptime`] that a start has found here.
    pub fn recall(&mut self, world: &World, run_began: Duration, uptime: Duration, place: Place) {
        if run_began != self.run_began {
            self.renew();
        }
        (self.run_began, self.uptime, self.logged_uptime) = (run_began, uptime, uptime);
        let [_, overdue] = spans(world);
        self.note_end(place, [overdue; 2]);
    }

    /// What a start needs in place of the uptimes in the segments so far. One end of each is enough.
    pub fn ages(&self) -> Ages {
        let ends = self.overdue.since.iter().map(|(at, end)| (at.as_micros() as u64, *end));
        let mut ends = Vec::from_iter(ends.rev());
        ends.dedup_by_key(|(_, end)| end.segment);
        ends.reverse();
        Ages { run_began_us: self.run_began.as_micros() as u64, overdue: self.overdue.place, ends }
    }

    /// Takes the ages that a start has found in the first segment that it reads.
    pub fn recall_ages(&mut self, Ages { run_began_us, overdue, ends }: Ages) {
        let since = ends.into_iter().map(|(at, end)| (Duration::from_micros(at), end)).collect();
        self.overdue = Horizon { place: overdue, since };
        self.kept = self.overdue.clone();
        self.run_began = Duration::from_micros(run_began_us);
        self.uptime =
            self.kept.since.back().map_or(self.run_began, |(at, _)| self.run_began.max(*at));
        self.logged_uptime = self.uptime;
    }

    pub fn uptime(&self) -> Duration {
        self.uptime
    }

    /// For how long the newest run has lasted. Until this one is counted, that is the one before.
    pub fn run_length(&self) -> Duration {
        self.uptime - self.run_began
    }

    fn note_end(&mut self, end: Place, [kept, overdue]: [Duration; 2]) {
        self.kept.since.push_back((self.uptime, end));
        self.overdue.since.push_back((self.uptime, end));
        self.kept.advance(self.uptime, kept);
        self.overdue.advance(self.uptime, overdue);
    }

    /// Call it at the end of each run that a start recalls.
    pub fn renew(&mut self) {
        self.kept.renew(self.run_began);
        self.overdue.renew(self.run_began);
    }

    /// Moves the horizons on. Blocks are kept for `keep_ticks` by the clock as well as by count.
    /// After an outage a region commits that many ticks in a moment, and its clients must have time
    /// to read them.
    pub fn advance(&mut self, world: &World, log: &Log) {
        self.note_end(log.end(), spans(world));
    }

    /// Call it before each flush, so that even a run which is shorter than a heartbeat counts.
    pub fn count_uptime(&mut self, now: Moment) {
        if self.counted.is_none() {
            self.run_began = self.uptime;
        }
        self.uptime += now - self.counted.replace(now).unwrap_or(now);
    }

    /// Adds the uptime to a flush that is about to be written, if it has grown.
    pub fn log_uptime(&mut self, log: &mut Log) {
        let Self { uptime, logged_uptime, run_began, .. } = self;
        if uptime > logged_uptime {
            *logged_uptime = *uptime;
            let [run_began_us, now_us] = [run_began, uptime].map(|it| it.as_micros() as u64);
            log.append(&Entry::Uptime { run_began_us, now_us });
        }
    }
}

/// How far back the two horizons lie.
fn spans(world: &World) -> [Duration; 2] {
    let Limits { keep_ticks, checkpoint_ticks, .. } = *world.limits();
    let time = |ticks: u32| Duration::from_secs(ticks.into()) / world.tick_hz();
    // A running region needs a block until the next checkpoint is `keep_ticks` old. One more
    // interval leaves room for a region that lags.
    [time(keep_ticks), time(keep_ticks) + 2 * time(checkpoint_ticks)]
}
