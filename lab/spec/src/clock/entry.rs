//! An entry of the council's log, and the rules that make the next.

use super::{
    Clock, Flaw,
    schedule::{Schedule, Tick, Time},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Pause,
    Resume,
    Faster,
    CatchUp,
}

impl Change {
    pub(super) const ALL: [Self; 4] = [Self::Pause, Self::Resume, Self::Faster, Self::CatchUp];

    pub(super) fn speed(self) -> Option<u8> {
        match self {
            Self::Pause => Some(0),
            Self::Resume => Some(1),
            Self::Faster => Some(super::FASTEST),
            Self::CatchUp => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Motion {
    pub number: u8,
    pub change: Change,
    pub at: Time,
    /// Whether its signers took the world for interrupted.
    pub follows_outage: bool,
}

/// What a proposer puts before the council.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agenda {
    pub time: Time,
    pub frontier: Option<Tick>,
    pub sighted: Time,
    pub motion: Option<Motion>,
    /// Whether the council has sat for long enough to obey a standing order.
    pub has_sat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub schedule: Schedule,
    pub catch_up: Time,
    pub furthest: Tick,
    pub reached: Tick,
    pub leased: Tick,
    pub mark: Tick,
    pub motions: u8,
    /// How often the standing order has been obeyed.
    pub resumes: u8,
    /// When a lease was last given under this schedule. Only the invariants read it.
    pub renewed: Option<Time>,
}

/// The next entry, and what was done to make it.
pub(super) struct Outcome {
    pub entry: Entry,
    /// How far the clock has leapt, and to which frontier.
    pub leap: u8,
    pub frontier: Tick,
    pub is_carried: bool,
    pub has_resumed: bool,
    pub has_moved: bool,
}

impl Entry {
    pub fn first(model: &Clock) -> Self {
        let (schedule, leased) = (Schedule::running(), model.lease);
        Self {
            schedule,
            catch_up: 0,
            furthest: 0,
            reached: 0,
            leased,
            mark: 0,
            motions: 0,
            resumes: 0,
            renewed: Some(0),
        }
    }

    pub fn changes(&self) -> u8 {
        self.motions + self.resumes
    }

    /// Without what only the council reads, so that the search has fewer states.
    pub fn as_held(self) -> Self {
        Self { furthest: self.reached, ..self }
    }

    /// K4. The tick that was due when a crew was seen to play counts as reached, if it was leased.
    pub fn having_seen(self, sighted: Time) -> Self {
        Self { reached: self.reached.max(self.schedule.tick_at(sighted).min(self.leased)), ..self }
    }

    pub fn next(mut self, model: &Clock, agenda: Agenda) -> Outcome {
        let Agenda { time, frontier, sighted, motion, has_sat } = agenda;
        let seen = self.having_seen(sighted.min(time));
        let is_sighted = seen != self && !model.has(Flaw::CouncilIgnoresSightings);
        if is_sighted {
            self = seen;
        }
        let before = self.furthest;
        let leap = frontier.map_or(0, |tick| self.level(model, tick, time));
        let has_moved = self.furthest > before;
        if self.lapse(model, self.reached, time).is_none() || model.has(Flaw::NoLapse) {
            self.count_as_reached(model, time, has_moved);
        }
        let is_carried = motion.is_some_and(|motion| self.decide(model, motion, time));
        let has_resumed = has_sat && self.obey_order(model, time);
        match self.lapse(model, self.reached, time).filter(|_| !model.has(Flaw::NoLapse)) {
            None => self.renew(model, time, is_carried || has_resumed),
            Some(stop) if model.has(Flaw::InterruptionStored) => {
                self.schedule = self.schedule.stopped_at(stop);
            }
            Some(_) => {}
        }
        let has_moved = has_moved || is_sighted;
        let frontier = frontier.unwrap_or(0);
        Outcome { entry: self, leap, frontier, is_carried, has_resumed, has_moved }
    }

    /// Returns whether the standing order has resumed the world.
    fn obey_order(&mut self, model: &Clock, time: Time) -> bool {
        let Some(stop) = self.lapse(model, self.reached, time) else { return false };
        if (self.schedule.pauses_after(stop) && !model.has(Flaw::OrderIgnoresPauses))
            || (self.catch_up > time && !model.has(Flaw::OrderIgnoresCatchUp))
        {
            return false;
        }
        (self.schedule, self.catch_up) = (self.schedule.resumed(stop, time), 0);
        self.mark =
            if model.has(Flaw::OrderLeavesMark) { self.mark } else { self.mark.max(self.leased) };
        self.resumes += 1;
        true
    }

    /// Whether an honest crew could have reached this tick by now.
    pub fn allows(&self, model: &Clock, tick: Tick, time: Time) -> bool {
        let is_leased = tick <= self.leased || model.has(Flaw::FrontierPastLease);
        let is_due = tick <= self.schedule.tick_at(time);
        tick <= self.mark || (is_leased && is_due) || model.has(Flaw::NoMark)
    }

    /// K1. Returns how far the clock has leapt.
    fn level(&mut self, model: &Clock, tick: Tick, time: Time) -> u8 {
        let leap = tick.saturating_sub(self.schedule.tick_at(time));
        if !self.allows(model, tick, time) || (leap > 0 && model.has(Flaw::NoLevelling)) {
            return 0;
        }
        if leap > 0 {
            self.schedule = self.schedule.levelled(tick, time);
        }
        (self.furthest, self.reached) = (self.furthest.max(tick), self.reached.max(tick));
        leap
    }

    /// K2. Returns whether the motion is carried.
    fn decide(&mut self, model: &Clock, motion: Motion, time: Time) -> bool {
        if motion.number != self.motions + 1 && !model.has(Flaw::NoNumbers) {
            return false;
        }
        let carried = self.carrying(model, motion, time);
        if carried.is_some() || !model.has(Flaw::RefusalNotCounted) {
            *self = Self { motions: self.motions.max(motion.number), ..carried.unwrap_or(*self) };
        }
        carried.is_some()
    }

    fn carrying(&self, model: &Clock, motion: Motion, time: Time) -> Option<Self> {
        let at = motion.at.max(time);
        let may_give_up = motion.follows_outage || model.has(Flaw::OutageNotSigned);
        let stop = self.lapse(model, self.reached, time).filter(|_| may_give_up);
        let mark = match model.flaw {
            Some(Flaw::MotionsLeaveMark) => self.mark,
            Some(Flaw::MarkMayFall) => self.leased,
            _ => self.mark.max(self.leased),
        };
        let Some(speed) = motion.change.speed() else {
            let may_be_overtaken =
                model.has_order && self.lapse(model, self.reached, time).is_none();
            let fits = !may_be_overtaken || model.has(Flaw::CatchUpAfterOrder);
            return fits.then_some(Self { catch_up: at, mark, ..*self });
        };
        let stopped = stop.map_or(self.schedule, |stop| self.schedule.stopped_at(stop));
        let fits = match motion.change {
            Change::Pause => stop.is_some() || stopped != stopped.turned(at, 0),
            Change::Resume => stopped.speed_after(at) == 0,
            _ => stopped.speed_after(at) > 0,
        };
        let from = if model.has(Flaw::MissedTimeKept) { self.schedule } else { stopped };
        let schedule = from.turned(at, speed);
        fits.then_some(Self { schedule, catch_up: 0, mark, renewed: None, ..*self })
    }

    /// K3. `outage_s` is a little less than one step: a tick is overdue in the step after its own.
    pub fn lapse(&self, model: &Clock, furthest: Tick, time: Time) -> Option<Tick> {
        let reached = self.reached.max(furthest);
        let is_overdue = self.schedule.tick_at(time.saturating_sub(1)) > reached;
        let is_excused = match model.flaw {
            Some(Flaw::CatchUpExcusesNothing) => false,
            Some(Flaw::CatchUpExcusesEarly) => time <= self.catch_up,
            _ => time == self.catch_up,
        };
        (is_overdue && !is_excused).then_some(reached)
    }

    /// K4. Neither a renewal nor a frontier shows that a crew is moving now.
    fn count_as_reached(&mut self, model: &Clock, time: Time, has_moved: bool) {
        if (has_moved && model.has(Flaw::FrontiersCountAsMovement))
            || model.has(Flaw::RenewalsCountAsMovement)
        {
            self.reached = self.schedule.tick_at(time);
        } else if self.catch_up <= time {
            self.reached = self.reached.max(self.schedule.tick_at(self.catch_up));
        }
    }

    /// K4. Only a motion may shorten a lease, since only a motion puts the old one under the mark.
    fn renew(&mut self, model: &Clock, time: Time, is_changed: bool) {
        if model.has(Flaw::RenewalsRaiseMark) {
            self.mark = self.mark.max(self.leased);
        }
        let least = if is_changed || model.has(Flaw::LeaseMayFall) { 0 } else { self.leased };
        // A step is long, so here a catch-up can begin in the entry that carries it.
        self.count_as_reached(model, time, false);
        self.leased = self.schedule.tick_at(time + model.lease).max(least);
        self.renewed = Some(time);
    }

    /// How far a server that holds this entry, and knows of this frontier, lets its regions play.
    pub fn playable(&self, model: &Clock, frontier: Tick, time: Time) -> Tick {
        let counts = self.allows(model, frontier, time) && !model.has(Flaw::ServersIgnoreFrontiers);
        let stop = self.lapse(model, if counts { frontier } else { 0 }, time);
        let leased = if model.has(Flaw::NoLease) { Tick::MAX } else { self.leased };
        let last = stop.filter(|_| !model.has(Flaw::ServersIgnoreLapse)).unwrap_or(leased);
        self.schedule.tick_at(time).min(last)
    }
}
