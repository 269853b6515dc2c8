//! The world's clock: the rules K1 to K4 of the council's log, and what a server makes of an entry.
//!
//! The council's consensus is taken as given. It makes an entry whenever it likes, or never, and a
//! crew hears of one at any later time, or never. That covers splits, power cuts, and entries that
//! are locked now and committed much later. A proposer may leave out any frontier, and may put any
//! signed motion before the council again. Crews affect each other only through entries and
//! frontiers, so one stands for all.

mod entry;
mod history;
mod schedule;

use std::ops::RangeInclusive;

use stateright::{Model, Property};

pub use self::entry::{Agenda, Change, Motion};
use self::{
    entry::Entry,
    history::{History, Verdict},
    schedule::{Tick, Time},
};

pub const KEPT: &str = "a confirmed change is never lost or undone";
pub const REFUSED: &str = "a refused change never takes effect";
pub const NEAR: &str = "no crew gets over a lease and `outage_s` ahead";
pub const LEVEL: &str = "a crew that is ahead can always be levelled";
pub const OUTAGE: &str = "a total outage is not played unasked, or by colluders over a lease of it";
pub const RACE: &str =
    "the clock leaps only for a missed change, or for colluders a lease for each";
pub const PLAYS: &str = "a crew with a lease that has kept playing is never stopped";
pub const RENEWS: &str = "a crew that has kept playing can have its lease renewed";

pub const LEVELLED: &str = "a crew runs past a pause, and the clock leaps to it";
pub const PLAYED_ON: &str = "a crew plays on while the council takes the world for interrupted";
pub const INTERRUPTED: &str = "a total outage is long";
pub const RACED: &str =
    "a pause that was signed in an outage is carried after the standing order has resumed";
pub const OVERRULED: &str = "a motion is refused";

/// In ticks a step.
const FASTEST: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoLevelling,
    /// Any frontier counts.
    NoMark,
    MotionsLeaveMark,
    RenewalsRaiseMark,
    MarkMayFall,
    /// The clock leaps to a crew that is not ahead by its own time.
    AnyoneAsksForLeap,
    /// A frontier that is due counts, though no lease has allowed it.
    FrontierPastLease,
    /// A motion of any number is decided.
    NoNumbers,
    RefusalNotCounted,
    /// A motion does not say whether its signers took the world for interrupted.
    OutageNotSigned,
    /// A change in an interrupted world goes on from the tick that is due.
    MissedTimeKept,
    NoLapse,
    /// The council pauses the schedule when it finds the world interrupted.
    InterruptionStored,
    CatchUpExcusesNothing,
    /// A catch-up that is planned for later counts already.
    CatchUpExcusesEarly,
    NoLease,
    /// Each renewal counts the tick that is due as reached, though no crew has moved.
    RenewalsCountAsMovement,
    /// So does each frontier that is new to the council, however old it is.
    FrontiersCountAsMovement,
    /// An entry with an earlier time takes back part of a lease.
    LeaseMayFall,
    ServersIgnoreLapse,
    ServersIgnoreFrontiers,
    ServersTakeOlderEntries,
    ServersIgnoreSightings,
    CouncilIgnoresSightings,
    /// A crew that plays up to an interruption says that the world moves.
    SightingsWhileInterrupted,
    OrderIgnoresPauses,
    OrderIgnoresCatchUp,
    OrderLeavesMark,
    /// A catch-up is carried though the standing order may have ended its outage.
    CatchUpAfterOrder,
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// How long the search runs, and how long a lease is.
    pub steps: Time,
    pub lease: Time,
    pub motions: u8,
    /// How far ahead a change may be planned.
    pub plans: Time,
    /// Whether the crew may hear of an entry that is no longer the newest.
    pub delays: bool,
    /// Whether the crew may be slower than the clock, and so fall behind while it plays.
    pub slow: bool,
    /// Whether some other crew has over f liars, and so a frontier for every tick.
    pub colluders: bool,
    /// Whether the agencies have ordered that the world resume by itself after an outage.
    pub has_order: bool,
    /// What the crew's clock adds to the time, and what the council's may add for any entry.
    pub crew_error: i8,
    pub council_errors: &'static [i8],
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    now: Time,
    newest: Entry,
    on_its_way: Option<Entry>,
    crew: Crew,
    history: History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Crew {
    entry: Entry,
    tick: Tick,
    /// The last tick at which it has found itself ahead, and asked to be levelled.
    asked: Tick,
    /// When a slow crew last played in a world that was not interrupted.
    sighted: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    Commit(Agenda),
    Hear,
    /// The newest entry is held up on its way to the crew.
    Delay,
    HearDelayed,
    /// The crew plays as far as it may, knowing of this frontier.
    Play(Tick),
    /// The same, but only one tick.
    Crawl(Tick),
}

impl Clock {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn crew_time(&self, state: &State) -> Time {
        state.now.saturating_add_signed(self.crew_error)
    }

    /// How far apart two clocks can be.
    fn skew(&self) -> Time {
        let errors = || self.council_errors.iter().copied().chain([0, self.crew_error]);
        errors().max().unwrap_or(0).abs_diff(errors().min().unwrap_or(0))
    }

    /// The most ticks that one lease can hold.
    fn lease_ticks(&self) -> u8 {
        (self.lease + self.skew()) * FASTEST
    }

    /// The frontiers that could move this entry, of those that a server could be shown.
    fn frontiers(&self, state: &State, entry: &Entry, time: Time) -> impl Iterator<Item = Tick> {
        let (crew, due) = (state.crew, entry.schedule.tick_at(time));
        let last =
            if self.colluders { due.max(entry.mark) + self.lease_ticks() + 1 } else { crew.tick };
        let anyone_asks = self.colluders || self.has(Flaw::AnyoneAsksForLeap);
        // Those that are reached already show only that the crew has moved, so the best stands for all.
        let first = (entry.furthest + 1).max(last.min(entry.reached)).min(due + 1);
        (first..=last).filter(move |it| *it <= due.max(crew.asked) || anyone_asks)
    }

    /// The stop that signers see, who ask the servers and so know how far the crew has got.
    fn seen_stop(&self, state: &State) -> Option<Tick> {
        let entry = state.newest.having_seen(state.crew.sighted);
        entry.lapse(&Self { flaw: None, ..*self }, state.crew.tick, state.now)
    }

    /// The times at which a proposer could prove that some crew was playing.
    fn sightings(&self, state: &State) -> RangeInclusive<Time> {
        0..=if self.slow && self.colluders { state.now } else { state.crew.sighted }
    }

    fn motions(&self, state: &State) -> Vec<Option<Motion>> {
        let decided = &state.history.verdicts;
        let mut motions = Vec::from_iter(decided.iter().map(|it| Some(it.motion)).chain([None]));
        if decided.len() < self.motions.into() {
            let (number, is_seen) = (state.newest.motions + 1, self.seen_stop(state).is_some());
            let outages = std::iter::once(is_seen).chain(state.history.is_racing.then_some(true));
            for follows_outage in outages {
                for at in state.now..=state.now + self.plans {
                    let motion = |change| Some(Motion { number, change, at, follows_outage });
                    motions.extend(Change::ALL.map(motion));
                }
            }
        }
        motions
    }

    fn commit(&self, state: &mut State, agenda: Agenda) {
        let outcome = state.newest.next(self, agenda);
        let is_interrupted = state.newest.lapse(self, 0, agenda.time).is_some();
        let history = &mut state.history;
        let mut is_asked = false;
        if let Some(motion) = agenda.motion {
            let is_carried = outcome.is_carried;
            if let Some(earlier) = history.verdicts.iter().find(|it| it.motion == motion) {
                history.has_carried_refused |= is_carried && !earlier.is_carried;
            } else {
                // A change that is not planned ahead, or follows an outage, may rely on levelling.
                let is_planned = motion.at > agenda.time && !motion.follows_outage;
                let after = if is_planned { state.newest.schedule.tick_at(motion.at) } else { 0 };
                history.verdicts.push(Verdict { motion, is_carried, after });
                is_asked = is_carried;
                let is_to_go_on = motion.follows_outage && motion.change != Change::CatchUp;
                let is_overtaken = std::mem::take(&mut history.is_racing) && !is_interrupted;
                history.has_lost_catch_up |=
                    is_carried && is_overtaken && motion.follows_outage && !is_to_go_on;
                history.has_stayed_interrupted |=
                    is_carried && is_to_go_on && outcome.entry.renewed.is_none();
            }
        }
        if outcome.has_resumed {
            history.on_resume(state.now);
            is_asked = true;
        }
        history.on_entry(state.now, &outcome, state.crew.tick, is_asked, self.colluders);
        state.newest = outcome.entry;
    }

    fn hear(&self, state: &mut State, entry: Entry) {
        let time = self.crew_time(state);
        let crew = &mut state.crew;
        crew.entry = entry.as_held();
        if crew.tick > entry.schedule.tick_at(time) {
            crew.asked = crew.tick;
        }
        state.history.motions_heard = state.history.motions_heard.max(entry.motions);
    }

    fn is_kept(&self, state: &State) -> bool {
        let State { now, newest, crew, history, .. } = state;
        let has_caught_up =
            history.catch_up() != Some(*now) || newest.lapse(self, 0, *now).is_none();
        history.is_kept_by(newest, now + self.skew())
            && !history.has_stayed_interrupted
            && !history.has_lost_catch_up
            && crew.entry.motions == history.motions_heard
            && (has_caught_up || self.skew() > 0)
    }

    /// Once the crew hears of the newest entry, one more must leave it no further ahead than its clock is.
    fn can_level(&self, state: &State) -> bool {
        let mut state = state.clone();
        let newest = state.newest;
        self.hear(&mut state, newest);
        let frontier =
            self.frontiers(&state, &newest, state.now).filter(|it| *it <= state.crew.tick).last();
        let agenda = Agenda { time: state.now, frontier, sighted: 0, motion: None, has_sat: false };
        let next = newest.next(self, agenda).entry;
        let due = next.schedule.tick_at(state.now + self.skew());
        let stop = next.lapse(self, 0, state.now).filter(|_| self.skew() == 0);
        state.crew.tick <= stop.unwrap_or(due)
    }

    fn plays_on(&self, state: &State) -> bool {
        let (Crew { entry, tick, sighted, .. }, time) = (state.crew, self.crew_time(state));
        let has_kept_up = tick >= entry.schedule.tick_at(time.saturating_sub(1));
        let has_kept_playing = has_kept_up || sighted + 1 >= time;
        let has_lease = entry.renewed.is_some_and(|renewed| time <= renewed + self.lease);
        let may_reach = self.held(state.crew).playable(self, tick, time).max(tick);
        !(has_kept_playing && has_lease) || may_reach >= entry.schedule.tick_at(time)
    }

    fn can_renew(&self, State { now, newest, crew, .. }: &State) -> bool {
        let has_lease = newest.renewed.is_some_and(|renewed| *now <= renewed + self.lease);
        let (frontier, sighted) = (Some(crew.tick), crew.sighted);
        let agenda = Agenda { time: *now, frontier, sighted, motion: None, has_sat: false };
        let next = newest.next(self, agenda).entry;
        !(has_lease && sighted + 1 >= *now) || next.renewed == Some(*now)
    }

    /// The entry as the crew's servers read it.
    fn held(&self, crew: Crew) -> Entry {
        crew.entry.having_seen(if self.has(Flaw::ServersIgnoreSightings) {
            0
        } else {
            crew.sighted
        })
    }
}

impl Model for Clock {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let entry = Entry::first(self);
        let (crew, history) = (Crew { entry, tick: 0, asked: 0, sighted: 0 }, History::default());
        vec![State { now: 0, newest: entry, on_its_way: None, crew, history }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.now < self.steps).then_some(Step::Wait));
        steps.extend([Step::Hear, Step::Play(state.crew.tick)]);
        steps.extend(self.delays.then_some(Step::Delay));
        steps.extend(state.on_its_way.map(|_| Step::HearDelayed));
        steps.extend(
            self.frontiers(state, &state.crew.entry, self.crew_time(state)).map(Step::Play),
        );
        steps.extend(self.slow.then_some(Step::Crawl(state.crew.tick)));
        let motions = self.motions(state);
        for time in self.council_errors.iter().map(|it| state.now.saturating_add_signed(*it)) {
            for frontier in self.frontiers(state, &state.newest, time).map(Some).chain([None]) {
                for sighted in self.sightings(state) {
                    for has_sat in std::iter::once(false).chain(self.has_order.then_some(true)) {
                        let agenda =
                            |&motion: &_| Agenda { time, frontier, sighted, motion, has_sat };
                        steps.extend(motions.iter().map(agenda).map(Step::Commit));
                    }
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let State { now, newest, crew, .. } = *before;
        match step {
            Step::Wait => {
                state.now += 1;
                state.history.on_wait(state.now, &newest, &crew.entry, crew.tick);
            }
            Step::Commit(agenda) => self.commit(&mut state, agenda),
            Step::Hear => {
                self.hear(&mut state, newest);
                state.on_its_way.take_if(|_| !self.has(Flaw::ServersTakeOlderEntries));
            }
            Step::Delay => state.on_its_way = Some(newest.as_held()),
            Step::HearDelayed => {
                let entry = state.on_its_way.take()?;
                self.hear(&mut state, entry);
            }
            Step::Play(frontier) | Step::Crawl(frontier) => {
                let (held, time) = (self.held(crew), self.crew_time(before));
                let most = if step == Step::Crawl(frontier) { crew.tick + 1 } else { Tick::MAX };
                let tick = held.playable(self, frontier, time).min(most);
                state.crew.tick = Some(tick).filter(|tick| *tick > crew.tick)?;
                let is_running = held.lapse(self, crew.tick, time).is_none();
                if self.slow && (is_running || self.has(Flaw::SightingsWhileInterrupted)) {
                    state.crew.sighted = time;
                }
                state.history.on_play(now, tick, crew.entry.changes() < newest.changes());
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, Self::is_kept),
            Property::<Self>::always(REFUSED, |_, state| !state.history.has_carried_refused),
            Property::<Self>::always(NEAR, |model, state| {
                // A lease is renewed until the world is interrupted, which takes `outage_s`.
                state.crew.tick <= state.newest.reached + FASTEST + model.lease_ticks()
            }),
            Property::always(LEVEL, Self::can_level),
            Property::<Self>::always(OUTAGE, |model, state| {
                // A lease is renewed for `outage_s`, and only at its end does that begin to count again.
                let with_colluders =
                    if model.colluders { model.lease_ticks() + 2 * FASTEST } else { 0 };
                state.history.unasked <= with_colluders || model.skew() > 0
            }),
            Property::<Self>::always(RACE, |model, state| {
                let carried = state.history.verdicts.iter().filter(|it| it.is_carried);
                let changes = carried.count() as u8 + state.newest.resumes;
                state.history.raced
                    <= if model.colluders { changes * model.lease_ticks() } else { 0 }
            }),
            Property::always(PLAYS, Self::plays_on),
            Property::always(RENEWS, Self::can_renew),
            Property::<Self>::sometimes(LEVELLED, |_, State { now, newest, crew, .. }| {
                crew.asked > 0
                    && crew.asked == newest.reached
                    && newest.schedule.speed_after(*now) == 0
            }),
            Property::<Self>::sometimes(PLAYED_ON, |model, state| {
                state.newest.lapse(model, 0, state.now).is_some()
                    && model.seen_stop(state).is_none()
            }),
            Property::<Self>::sometimes(INTERRUPTED, |_, state| state.history.outage.is_some()),
            Property::<Self>::sometimes(RACED, |_, State { newest, history, .. }| {
                let is_it = |it: &Verdict| {
                    it.is_carried && it.motion.follows_outage && it.motion.change == Change::Pause
                };
                newest.resumes > 0 && history.verdicts.first().is_some_and(is_it)
            }),
            Property::<Self>::sometimes(OVERRULED, |_, state| {
                state.history.verdicts.iter().any(|it| !it.is_carried)
            }),
        ]
    }
}
