//! The client's estimate of the time. The rest of the client, and the gateway, use no other.
//!
//! Ticks are due by the groups' clocks, and this machine's may be wrong by any amount. So the
//! client asks each server that it is connected to, and works out [`Bounds`] that no f servers of a
//! group can move. It reads its own wall clock and clamps the reading to those bounds, so a clock
//! that is right is left alone. The bounds run on the steady clock, so a step of the wall clock
//! does not move them.

mod agreement;
mod bounds;
mod standstill;

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use agreement::Agreement;
use baton_protocol::*;
use bounds::Bounds;

use crate::{
    Error,
    connection::Connection,
    tuning::{
        POLL, RESUMING_US, SAMPLE_LIFETIME, STEP_US, TOLERANCE_US, UNCERTAINTY_MAX, WARN_EVERY,
    },
};

/// The groups' time, as well as the client knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Time {
    /// The newest tick that is due, and never earlier than an answer that this client has had.
    pub tick: Tick,
    pub unix_us: i64,
    pub phase: Phase,
    /// How wrong this machine's clock is. It is `None` until the servers have confirmed the time,
    /// since the client started or its clock was last stepped. Until then the rest is a guess.
    pub clock_error: Option<ClockError>,
}

impl Time {
    pub fn is_confirmed(&self) -> bool {
        self.clock_error.is_some()
    }

    /// Fails if a command sent now would have to wait for somebody to set the clock going.
    pub fn check_running(&self) -> Result<(), Error> {
        let is_soon = |at_us: i64| at_us.saturating_sub(self.unix_us) <= RESUMING_US;
        let will_run = self.phase.is_running() || self.phase.ends_us().is_some_and(is_soon);
        will_run.then_some(()).ok_or(Error::NotRunning(self.phase))
    }

    /// Fails if no tick up to `last` is still to come.
    pub(crate) fn check_before(&self, last: Tick) -> Result<(), Error> {
        let has_passed = self.is_confirmed() && last <= self.tick;
        if has_passed { Err(Error::TooLate { last, now: self.tick }) } else { Ok(()) }
    }

    /// What to tell an operator, if the clock is far enough off to need putting right.
    pub fn clock_warning(&self) -> Option<String> {
        let seconds = self.clock_error.filter(|error| error.is_large())?.seconds();
        let side = if seconds < 0.0 { "behind" } else { "ahead of" };
        Some(format!("the clock is {:.1} s {side} the servers' time", seconds.abs()))
    }

    /// The time a while ago, by what is known now.
    pub fn earlier(self, schedule: &Schedule, by: Duration) -> Self {
        let unix_us = self.unix_us.saturating_sub_unsigned(by.as_micros() as u64);
        Self { tick: schedule.tick_at(unix_us), unix_us, ..self }
    }

    /// How long it is until a tick is due: zero if it is already.
    pub fn until(&self, schedule: &Schedule, tick: Tick) -> Duration {
        Duration::from_micros(schedule.due_us(tick).saturating_sub(self.unix_us).max(0) as u64)
    }
}

/// How far this machine's clock is ahead of the groups'. Negative if it is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockError {
    pub ahead_us: i64,
}

impl ClockError {
    pub fn seconds(self) -> f64 {
        self.ahead_us as f64 / 1e6
    }

    fn is_large(self) -> bool {
        self.ahead_us.unsigned_abs() > TOLERANCE_US
    }
}

#[derive(Clone, Default)]
struct Source {
    /// On which connection it was last asked, and when.
    asked: Option<(Connection, Moment)>,
    /// One answer is taken for each question, so that a liar cannot keep the client calculating.
    owes_answer: bool,
    /// When the newest question that it has answered was asked.
    answered: Moment,
    sample: Option<Bounds>,
}

pub(crate) struct Clock {
    world: Arc<World>,
    pub agreement: Agreement,
    pub entry_sources: EntrySources,
    /// No server's question is due before this.
    pub next_poll: Moment,
    /// Each set of servers that runs a region, once.
    groups: BTreeSet<Vec<ServerId>>,
    sources: Vec<Source>,
    has_new_samples: bool,
    /// The last bounds that the servers agreed on. They are kept while no server can be reached.
    bounds: Option<Bounds>,
    is_confirmed: bool,
    /// The wall clock less the steady clock at the last reading. `stepped_at` is when that last
    /// jumped.
    own_epoch_us: Option<i64>,
    stepped_at: Moment,
    warned_at: Option<Moment>,
    /// The last moment that has been [dated](Self::date), and its date.
    dated: (Moment, i64),
}

impl Clock {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            groups: world.edition().groups().map(<[_]>::to_vec).collect(),
            sources: vec![Source::default(); world.edition().servers().len()],
            agreement: Agreement::new(world.clone()),
            entry_sources: EntrySources::default(),
            next_poll: Moment(0),
            has_new_samples: false,
            bounds: None,
            is_confirmed: false,
            own_epoch_us: None,
            stepped_at: Moment(0),
            warned_at: None,
            dated: (Moment(0), i64::MIN),
            world,
        }
    }

    /// Takes the groups of the world's newest edition.
    pub fn regroup(&mut self) {
        let edition = self.world.edition();
        self.groups = edition.groups().map(<[_]>::to_vec).collect();
        self.sources.resize(edition.servers().len(), Source::default());
    }

    /// Forgets what the groups were taken to agree on, and works it out again from their answers.
    pub fn reconsider(&mut self) {
        (self.bounds, self.is_confirmed, self.has_new_samples) = (None, false, true);
    }

    /// Notices when the wall clock has jumped against the steady clock. Call it with each reading
    /// of the machine's clocks, before anything else.
    pub fn watch_for_step(&mut self, machine: Now) {
        let epoch_us = machine.unix_us.saturating_sub_unsigned(machine.steady.0);
        let before = self.own_epoch_us.replace(epoch_us);
        if before.is_some_and(|before| before.abs_diff(epoch_us) > STEP_US) {
            // Either the wall clock was set, or the machine slept and the steady clock stopped.
            // Only the servers can tell which, and what they said before does not count.
            self.sources.fill(Source::default());
            self.next_poll = Moment(0);
            (self.is_confirmed, self.stepped_at) = (false, machine.steady);
        }
    }

    /// A reading, which may be an old one, with the groups' time in place of the wall clock's.
    pub fn correct(&self, now: Now) -> Now {
        self.bounds.map_or(now, |bounds| bounds.hold(now))
    }

    /// The latest that the groups' time can have been a while ago, as in Spanner. The bounds narrow when
    /// a queue on the link clears, but a later moment never gets an earlier date for that.
    pub fn date(&mut self, machine: Now, ago: Duration) -> i64 {
        let now_us = self.bounds.map_or(machine.unix_us, |it| it.latest_at(machine.steady));
        let latest_us = now_us.saturating_sub_unsigned(ago.as_micros() as u64);
        let (moment, (last, last_us)) = (machine.steady - ago, self.dated);
        if moment < last {
            return latest_us.min(last_us);
        }
        // No bounds are so wide, so the servers' clocks have been set back.
        let is_void = last_us > latest_us.saturating_add(UNCERTAINTY_MAX.as_micros() as i64);
        self.dated = (moment, if is_void { latest_us } else { latest_us.max(last_us) });
        self.dated.1
    }

    /// Whether servers have vouched for the time since the start, or since the last step.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed && self.agreement.is_known()
    }

    pub fn schedule(&self) -> &Arc<Schedule> {
        self.agreement.in_force()
    }

    /// About how many whole ticks a frame takes to reach the servers. The time is uncertain by the
    /// quickest round trip of late, so a queue on the way does not count.
    pub fn distance_ticks(&self, now: Now) -> u32 {
        let one_way = self.bounds.map_or(Duration::ZERO, |bounds| bounds.width() / 2);
        let speed = self.schedule().speed_at(self.schedule().tick_at(now.unix_us));
        (one_way * self.world.tick_hz()).mul_f64(speed.as_f64()).as_secs() as u32
    }

    pub fn time(&self, machine: Now) -> Time {
        let unix_us = self.correct(machine).unix_us;
        let error = ClockError { ahead_us: machine.unix_us.saturating_sub(unix_us) };
        let clock_error = self.is_confirmed().then_some(error);
        let phase = self.agreement.phase_at(unix_us);
        Time { tick: self.schedule().tick_at(unix_us), unix_us, phase, clock_error }
    }

    /// The question to send to a connected server, if one is due, and when the next will be.
    pub fn poll(
        &mut self,
        now: Moment,
        server: ServerId,
        connection: Connection,
    ) -> (Option<Request>, Moment) {
        let source = &mut self.sources[server.index()];
        match source.asked {
            Some((on, at)) if on == connection && now < at + POLL => (None, at + POLL),
            _ => {
                (source.asked, source.owes_answer) = (Some((connection, now)), true);
                (Some(Request::Time { asked_us: now.0 }), now + POLL)
            }
        }
    }

    /// Makes a server's next question due at once, unless it has yet to answer the last.
    pub fn hurry(&mut self, server: ServerId) {
        let source = &mut self.sources[server.index()];
        if source.asked.take_if(|_| !source.owes_answer).is_some() {
            self.next_poll = Moment(0);
        }
    }

    pub fn has_answered(&self, server: ServerId) -> bool {
        self.sources[server.index()].sample.is_some()
    }

    /// Whether more than f of some group have answered a question from this moment or since. A server
    /// tells of each change of the clock before it answers, so we have the schedule of that moment.
    pub fn is_fresh(&self, since: Moment) -> bool {
        let is_fresh = |it: &&ServerId| self.newest_answered(**it) >= since;
        self.groups.iter().any(|group| group.iter().filter(is_fresh).count() > self.world.f())
    }

    pub fn newest_answered(&self, server: ServerId) -> Moment {
        self.sources[server.index()].answered
    }

    /// Takes a server's answer about the time. `asked` is echoed by the server and may be a lie,
    /// but that spoils only the server's own sample.
    /// Says whether it was taken.
    pub fn on_answer(
        &mut self,
        now: Moment,
        server: ServerId,
        asked: Moment,
        unix_us: i64,
    ) -> bool {
        let source = &mut self.sources[server.index()];
        let is_taken =
            (self.stepped_at..=now).contains(&asked) && mem::take(&mut source.owes_answer);
        if is_taken {
            source.answered = asked;
            let sample = Bounds::measured(asked, now, unix_us);
            source.sample = Some(source.sample.map_or(sample, |older| sample.narrowed_by(older)));
            self.has_new_samples = true;
        }
        is_taken
    }

    /// Takes in the answers that have come. Returns whether the time has just been confirmed, or
    /// has moved so far that the waits which were worked out from it are wrong.
    pub fn update(&mut self, machine: Now) -> bool {
        if !mem::take(&mut self.has_new_samples) {
            return false;
        }
        let now = machine.steady;
        let of_group = |group: &Vec<ServerId>| self.bounds_of(now, group, self.world.f());
        let Some(bounds) = Bounds::median(self.groups.iter().filter_map(of_group).collect()) else {
            return false;
        };
        let moved_us = self.correct(machine).unix_us.abs_diff(bounds.hold(machine).unix_us);
        self.bounds = Some(bounds);
        let was_confirmed = mem::replace(&mut self.is_confirmed, true);
        self.warn(machine);
        !was_confirmed || moved_us > STEP_US
    }

    fn bounds_of(&self, now: Moment, servers: &[ServerId], faults: usize) -> Option<Bounds> {
        let samples = servers.iter().filter_map(|it| self.sources.get(it.index())?.sample);
        let fresh = samples.filter(|sample| sample.age(now) < SAMPLE_LIFETIME);
        Bounds::of_group(fresh.map(|sample| sample.at(now)).collect(), faults)
            .filter(|bounds| bounds.width() <= UNCERTAINTY_MAX)
    }

    /// The groups' time, or the council's if that is later.
    pub fn council_us(&self, machine: Now) -> i64 {
        let (now, council) = (self.correct(machine), self.agreement.entry().council(&self.world));
        let bounds = self.bounds_of(now.steady, council.servers(), council.faults());
        bounds.map_or(now.unix_us, |bounds| bounds.hold(now).unix_us.max(now.unix_us))
    }

    fn warn(&mut self, machine: Now) {
        match self.time(machine).clock_warning() {
            Some(warning) if self.warned_at.is_none_or(|at| machine.steady - at >= WARN_EVERY) => {
                tracing::warn!("on this machine {warning}, which is used instead");
                self.warned_at = Some(machine.steady);
            }
            None if self.warned_at.take().is_some() => {
                tracing::info!("this machine's clock agrees with the servers' again");
            }
            _ => {}
        }
    }
}
