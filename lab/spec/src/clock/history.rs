//! What has really happened, which no server knows. Only the invariants read it.

use super::{
    entry::{Change, Entry, Motion, Outcome},
    schedule::{Schedule, Tick, Time},
};

/// A motion that the council has decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Verdict {
    pub motion: Motion,
    pub is_carried: bool,
    /// The tick that its signers expected the world to reach before it takes effect.
    pub after: Tick,
}

impl Verdict {
    fn is_catch_up(&self) -> bool {
        self.is_carried && self.motion.change == Change::CatchUp
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    pub verdicts: smallvec::SmallVec<[Verdict; 3]>,
    pub has_carried_refused: bool,
    /// Whether a change that was to end an interruption has been carried, and has not ended it.
    pub has_stayed_interrupted: bool,
    /// Whether the standing order has resumed since the last motion, so that one from before may yet come.
    pub is_racing: bool,
    /// Whether it has given up the ticks of a catch-up that was confirmed, before or afterwards.
    pub has_lost_catch_up: bool,
    /// The most motions of any entry that the crew has held.
    pub motions_heard: u8,
    /// The last time at which the crew played, or colluders made it seem that theirs had.
    pub last_alive: Time,
    /// The tick at which a total outage began, until the world goes on.
    pub outage: Option<Tick>,
    /// How many ticks of that outage have been played unasked.
    pub unasked: u8,
    /// The furthest that the crew has played before it heard of a change.
    pub unaware: Tick,
    /// How far the clock has leapt beyond that since the last change.
    pub raced: u8,
}

impl History {
    /// Whether the entry's schedule does, from `now` on, what the last confirmed change asked for.
    pub fn is_kept_by(&self, entry: &Entry, now: Time) -> bool {
        let mut carried = self.verdicts.iter().rev().filter(|it| it.is_carried);
        let Some((Verdict { motion, after, .. }, speed)) =
            carried.find_map(|it| Some((it, it.motion.change.speed()?)))
        else {
            return (now..Schedule::END).all(|time| entry.schedule.speed_after(time) == 1);
        };
        let from = motion.at.max(now);
        entry.schedule.tick_at(from) >= *after
            && (from..Schedule::END).all(|time| entry.schedule.speed_after(time) == speed)
    }

    /// When the missed time is to be played, if the last confirmed change asks for that.
    pub fn catch_up(&self) -> Option<Time> {
        let last = self.verdicts.iter().rfind(|it| it.is_carried)?;
        last.is_catch_up().then_some(last.motion.at)
    }

    /// Time has passed. The outage is long once a tick that nobody was there for is overdue.
    ///
    /// A crew can only go by the entry that it holds. If it has missed a change or a leap, it may take
    /// the outage for a shorter one, or play a catch-up that has been called off.
    pub fn on_wait(&mut self, now: Time, newest: &Entry, held: &Entry, crew_tick: Tick) {
        let began = newest.schedule.tick_at(self.last_alive).max(crew_tick);
        let is_long = [newest, held].iter().all(|it| it.schedule.tick_at(now - 1) > began);
        if self.verdicts.iter().any(|it| it.is_catch_up() && it.motion.at == now) {
            (self.outage, self.last_alive) = (None, now);
        } else if is_long && held.changes() == newest.changes() {
            self.outage.get_or_insert(began);
        }
    }

    /// The standing order gives up time, as a resume does. That may put off a planned speed, and no pause.
    pub fn on_resume(&mut self, now: Time) {
        self.has_lost_catch_up |= self.catch_up() > Some(now);
        self.is_racing = true;
        let goes_on = |it: &&mut Verdict| it.motion.change != Change::Pause;
        self.verdicts.iter_mut().filter(goes_on).for_each(|it| it.after = 0);
    }

    pub fn on_play(&mut self, now: Time, tick: Tick, is_unaware: bool) {
        self.last_alive = now;
        self.note_played(tick);
        if is_unaware {
            self.unaware = tick;
        }
    }

    /// `is_asked` says whether the agencies have just had a new motion carried.
    pub fn on_entry(
        &mut self,
        now: Time,
        outcome: &Outcome,
        crew_tick: Tick,
        is_asked: bool,
        may_be_forged: bool,
    ) {
        let Outcome { entry, leap, frontier, has_moved, .. } = outcome;
        if *has_moved && may_be_forged {
            self.last_alive = now;
        }
        if is_asked && self.catch_up() == Some(now) {
            (self.outage, self.last_alive) = (None, now);
        }
        self.note_played(entry.reached);
        if entry.renewed == Some(now) && (*has_moved || is_asked) {
            self.outage = None;
        }
        self.raced += frontier.saturating_sub(self.unaware).min(*leap);
        if is_asked {
            self.unaware = crew_tick;
        }
    }

    fn note_played(&mut self, tick: Tick) {
        self.unasked = self.outage.map_or(0, |began| tick.saturating_sub(began));
    }
}
