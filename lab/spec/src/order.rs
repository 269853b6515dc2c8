//! Regions keep the order of one key's writes, whoever gives a call up or is killed.
//!
//! - **W1.** A write that applies leaves a *mark* on each part of the entity that it writes: its
//!   tick, its caller and that caller's generation.
//! - **W2.** A write carries `since`, a certified tick of the entity's own history that its caller
//!   knew before the write left. It is *overtaken* if a part that it writes has a later mark,
//!   unless its own caller left that in the same generation or an earlier one.
//! - **W3.** Marks go wherever the entity or its freed key goes, and arrive at a later tick than
//!   they left. A free key whose marks have been dropped counts as written just before the oldest
//!   tick that is still remembered.
//! - **W4.** Only the caller asks again, only after a certified refusal, and for all the rest of
//!   its batch. It raises its generation whenever it gives a call up.
//!
//! A gateway keeps nothing that matters here, so it is only a delay of any length. The fifth rule,
//! which only ever refuses writes, is in [`turns`].

mod marks;
pub mod turns;

pub use marks::Deed;
use marks::{Guard, Marks, Writer};
use stateright::{Model, Property};

pub const NEVER_UNDONE: &str = "no write that was given up undoes one that took effect after that";
pub const ONCE: &str = "a write takes effect at most once";
pub const IN_ORDER: &str = "a batch takes effect in its order";
pub const NO_TAG_LOST: &str = "a list that is written back is the one that it replaces";

pub const LATE_REFUSED: &str = "a write that was given up is refused";
pub const ASKED_AGAIN: &str = "a write applies when it is asked for again";
pub const UNREAD: &str = "a caller that has read nothing writes over its own mark";
pub const FORGOTTEN: &str = "a key whose marks were dropped is written with no refusal";

/// The region in which the key is registered.
const HOME: usize = 0;
const CALLS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// `since` is any region's certified tick, and the write applies only after it.
    SinceFromAnyRegion,
    /// `since` is the tick that is due, and the write applies only after it.
    SinceFromClock,
    /// `since` may be the present tick of a region that has released the entity.
    SinceFromSource,
    BorderDropsMarks,
    RiderDropsMarks,
    RemovalDropsMarks,
    /// A freed key may come home at an earlier tick than that of its removal.
    KeyComesHomeEarly,
    /// A key's next entity may be born at an earlier tick than that of its binding.
    BornEarly,
    BindingDropsMarks,
    /// Marks that have been dropped overtake nothing.
    ForgottenIsUnwritten,
    /// The same, but a write lasts no longer than a mark, counted from the tick that is due.
    AgeByClock,
    /// A mark does not overtake a write that came through the same gateway.
    ExemptsGateway,
    KeepsGeneration,
    /// A call is asked for again in the generation that it first had.
    AsksAgainInOldGeneration,
    /// A removal looks only at the mark for motion.
    RemovalChecksOnePart,
    UseLeavesNoMark,
    /// A use, which nothing overtakes, leaves a mark in its caller's name.
    UseSignsItsMark,
    BareLeavesNoMark,
    GatewayAsksAgain,
    AsksAgainAfterUnknown,
    /// The rest of a batch goes on after one of its writes is overtaken.
    BatchGoesOn,
    /// A list is written back with the refusal's tick, and is not read again.
    RetagsUnread,
}

/// One thread's calls follow each other, and all others overlap in any way.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub caller: u8,
    pub thread: u8,
    pub gateway: u8,
    pub deeds: &'static [Deed],
    /// It names no caller. It is never overtaken, and is given up only if the model says so.
    pub is_bare: bool,
}

/// How the tick that is due stands to the regions. No sound rule reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    /// It is that of the leading region.
    Kept,
    RunsAhead,
    /// It runs ahead, and an outage then takes it back to the leading region.
    IsSetBack,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub calls: &'static [Call],
    pub regions: usize,
    pub ticks: u8,
    /// For how many ticks a free key keeps its marks.
    pub kept_ticks: u8,
    pub clock: Clock,
    pub gives_up_bare_calls: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Place {
    Live(usize),
    Released {
        source: usize,
        tick: u8,
    },
    /// The key has no entity, and its marks are in this region. Only its home judges writes for it.
    Free(usize),
    /// The key is bound to an id that this region has reserved, and any report can create.
    Unborn(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unsent,
    Sent(Sent),
    Refused(u8),
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sent {
    since: u8,
    /// A tick of the key's home that was certified before the call left. It counts while the key
    /// has no entity, and spares a new key its refusal.
    home_tick: u8,
    /// The tick that was due, under a flaw that goes by the clock.
    due: u8,
    /// The place in the batch of the write that is next.
    next: usize,
    is_again: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    stage: Stage,
    is_given_up: bool,
    /// Which of its writes have been answered for good, as bits.
    answered: u8,
    generation: u8,
    witnessed: Witnessed,
}

/// What only the checker knows of a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Witnessed {
    /// The calls that its own caller had given up when it was last sent, as bits.
    follows: u8,
    /// The deeds that it must not undo, as bits.
    later_deeds: u8,
    has_stale_list: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Each region's last certified tick.
    ticks: [u8; 2],
    due: u8,
    place: Place,
    marks: Marks,
    calls: [Progress; CALLS_MAX],
    /// The property that the last step broke or reached.
    shown: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick(usize),
    ClockRuns,
    Outage,
    Release,
    Enter {
        region: usize,
        is_riding: bool,
    },
    KeyComesHome,
    Bind(usize),
    /// The caller knows nothing of the entity, or only what its refusal said.
    Send(usize),
    ReadAndSend(usize),
    /// Its caller hangs up or is killed, and what it has sent goes on.
    GiveUp(usize),
    Judge(usize),
    LoseAnswer(usize),
}

impl Order {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn tick(&self, state: &mut State, region: usize) -> Option<u8> {
        state.ticks[region] += 1;
        let now = state.ticks[region];
        state.due = state.due.max(now);
        (now <= self.ticks).then_some(now)
    }

    fn enter(&self, state: &mut State, region: usize, is_riding: bool) -> Option<()> {
        let Place::Released { tick, .. } = state.place else { return None };
        if self.has(if is_riding { Flaw::RiderDropsMarks } else { Flaw::BorderDropsMarks }) {
            state.marks = Marks::default();
        }
        state.place = Place::Live(region);
        (self.tick(state, region)? > tick).then_some(())
    }

    fn bring_key_home(&self, state: &mut State) -> Option<()> {
        let now = self.tick(state, HOME)?;
        let is_later = now > state.marks.newest() || self.has(Flaw::KeyComesHomeEarly);
        state.marks.date(now);
        state.place = Place::Free(HOME);
        is_later.then_some(())
    }

    /// The marks as they stand in the home's next tick.
    fn remembered(&self, state: &State) -> Marks {
        let oldest = (state.ticks[HOME] + 1).saturating_sub(self.kept_ticks);
        if state.place != Place::Free(HOME) || state.marks.newest() >= oldest {
            return state.marks;
        }
        let mut marks = Marks::default();
        if !matches!(self.flaw, Some(Flaw::ForgottenIsUnwritten | Flaw::AgeByClock)) {
            marks.date(oldest - 1);
        }
        marks
    }

    fn bind(&self, state: &mut State, region: usize) -> Option<()> {
        let is_kept = !self.has(Flaw::BindingDropsMarks);
        state.marks = if is_kept { self.remembered(state) } else { Marks::default() };
        state.place = Place::Unborn(region);
        (state.ticks[region] >= state.ticks[HOME] || self.has(Flaw::BornEarly)).then_some(())
    }

    fn read(&self, state: &State) -> u8 {
        match state.place {
            Place::Live(region) | Place::Unborn(region) | Place::Free(region @ HOME) => {
                state.ticks[region]
            }
            Place::Released { source, .. } if self.has(Flaw::SinceFromSource) => {
                state.ticks[source]
            }
            Place::Released { tick, .. } => tick,
            Place::Free(_) => state.marks.newest(),
        }
    }

    fn send(&self, state: &mut State, call: usize, has_read: bool) -> Option<()> {
        let Call { caller, thread, .. } = self.calls[call];
        let own = || (0..self.calls.len()).filter(|it| self.calls[*it].caller == caller);
        let is_over = |it: Progress| it.is_given_up || it.stage == Stage::Ended;
        let mut earlier = own().filter(|it| *it < call && self.calls[*it].thread == thread);
        earlier.all(|it| is_over(state.calls[it])).then_some(())?;
        let follows: u8 = own().filter(|it| state.calls[*it].is_given_up).map(|it| 1 << it).sum();
        let Progress { stage, is_given_up, answered, .. } = state.calls[call];
        let told = match stage {
            Stage::Unsent => 0,
            Stage::Refused(tick) if !is_given_up || self.has(Flaw::GatewayAsksAgain) => tick,
            _ => return None,
        };
        let may_skip_reading = !self.calls[call].deeds.contains(&Deed::Retag)
            || self.has(Flaw::RetagsUnread) && stage != Stage::Unsent;
        let (since, due) = match self.flaw {
            _ if !has_read && !may_skip_reading => return None,
            Some(Flaw::SinceFromAnyRegion) if has_read => (state.ticks[self.regions - 1], 0),
            Some(Flaw::SinceFromClock) => (state.due, state.due),
            Some(Flaw::AgeByClock) => (told, state.due),
            _ => (if has_read { self.read(state) } else { told }, 0),
        };
        let home_tick = if has_read { state.ticks[HOME] } else { 0 };
        let progress = &mut state.calls[call];
        if stage == Stage::Unsent || !self.has(Flaw::AsksAgainInOldGeneration) {
            progress.generation = follows.count_ones() as u8;
        }
        progress.witnessed.follows = follows;
        progress.witnessed.has_stale_list &= !has_read;
        let next = answered.trailing_ones() as usize % self.calls[call].deeds.len();
        progress.stage =
            Stage::Sent(Sent { since, home_tick, due, next, is_again: stage != Stage::Unsent });
        Some(())
    }

    fn writer(&self, state: &State, call: usize) -> Writer {
        let Call { caller, gateway, .. } = self.calls[call];
        match self.flaw {
            Some(Flaw::ExemptsGateway) => Writer { caller: gateway, generation: 0 },
            Some(Flaw::KeepsGeneration) => Writer { caller, generation: 0 },
            _ => Writer { caller, generation: state.calls[call].generation },
        }
    }

    fn judge(&self, state: &mut State, call: usize) -> Option<()> {
        let Stage::Sent(sent) = state.calls[call].stage else { return None };
        let Call { deeds, is_bare, .. } = self.calls[call];
        let (mut marks, deed) = (self.remembered(state), deeds[sent.next]);
        let (region, is_live) = match state.place {
            Place::Live(region) => (region, true),
            Place::Unborn(region) => (region, false),
            Place::Free(HOME) if deed != Deed::Report => (HOME, false),
            _ => return None,
        };
        let now = state.ticks[region] + 1;
        let is_early = now <= sent.due || self.has(Flaw::SinceFromAnyRegion) && now <= sent.since;
        let is_expired = self.has(Flaw::AgeByClock) && now > sent.due + self.kept_ticks;
        (!is_early && !is_expired).then_some(())?;

        let since = if is_live { sent.since } else { sent.since.max(sent.home_tick) };
        let guard = (!is_bare).then(|| Guard { writer: self.writer(state, call), since });
        if guard.is_some_and(|it| marks.overtake(deed, it, self.flaw)) {
            let progress = &mut state.calls[call];
            state.shown = progress.is_given_up.then_some(LATE_REFUSED);
            progress.stage = match sent.next + 1 {
                next if next < deeds.len() && self.has(Flaw::BatchGoesOn) => {
                    Stage::Sent(Sent { next, ..sent })
                }
                _ => Stage::Refused(now - 1),
            };
            return Some(());
        }
        self.tick(state, region)?;
        if !is_live && !sent.is_again && marks.are_nameless() && marks.are_newer(deed, 0) {
            state.shown = Some(FORGOTTEN);
        } else if guard.is_some() && marks.are_newer(deed, since) {
            state.shown = Some(UNREAD);
        } else if sent.is_again {
            state.shown = Some(ASKED_AGAIN);
        }
        if is_live || deed.is_by_key() {
            marks.leave(deed, now, guard.map(|it| it.writer), self.flaw);
            state.marks = marks;
            state.place =
                if deed == Deed::Remove { Place::Free(region) } else { Place::Live(region) };
            self.witness(state, call, deed);
        }
        self.answer(state, call, sent);
        Some(())
    }

    /// Checks a write that has taken effect against what no region or caller can see.
    fn witness(&self, state: &mut State, call: usize, deed: Deed) {
        let own = state.calls[call];
        if own.witnessed.later_deeds & deed.could_undo() != 0 {
            state.shown = Some(NEVER_UNDONE);
        } else if deed == Deed::Retag && own.witnessed.has_stale_list {
            state.shown = Some(NO_TAG_LOST);
        }
        for (other, progress) in state.calls.iter_mut().enumerate().take(self.calls.len()) {
            if other != call && !matches!(progress.stage, Stage::Unsent | Stage::Ended) {
                let retags = self.calls[other].deeds.contains(&Deed::Retag);
                progress.witnessed.has_stale_list |=
                    retags && matches!(deed, Deed::Set | Deed::Retag);
                // Two calls that one caller had open together may apply in either order.
                let overlaps = self.calls[other].caller == self.calls[call].caller
                    && own.witnessed.follows & 1 << other == 0;
                if progress.is_given_up && !own.is_given_up && !overlaps {
                    progress.witnessed.later_deeds |= deed.bit();
                }
            }
        }
    }

    fn answer(&self, state: &mut State, call: usize, sent: Sent) {
        let (progress, next) = (&mut state.calls[call], sent.next + 1);
        match progress.answered.trailing_ones() as usize {
            place if place < sent.next => state.shown = Some(IN_ORDER),
            place if place > sent.next => state.shown = Some(ONCE),
            _ => {}
        }
        progress.answered |= 1 << sent.next;
        progress.stage = Stage::Sent(Sent { next, ..sent });
        if next == self.calls[call].deeds.len() {
            (progress.stage, progress.generation) = (Stage::Ended, 0);
            progress.witnessed = Witnessed::default();
        }
    }
}

impl Model for Order {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (ticks, due, marks, calls, shown) = Default::default();
        let has_key = self.calls.iter().flat_map(|it| it.deeds).any(|it| it.is_by_key());
        let places = (0..self.regions).map(Place::Live).chain(has_key.then_some(Place::Free(HOME)));
        places.map(|place| State { ticks, due, place, marks, calls, shown }).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..self.regions).map(Step::Tick));
        steps.extend((self.clock != Clock::Kept).then_some(Step::ClockRuns));
        steps.extend((self.clock == Clock::IsSetBack).then_some(Step::Outage));
        match state.place {
            Place::Live(_) if self.regions > 1 => steps.push(Step::Release),
            Place::Released { .. } => {
                // To enter its source is to come back from a refusal.
                for region in 0..self.regions {
                    steps.extend([false, true].map(|is_riding| Step::Enter { region, is_riding }));
                }
            }
            Place::Free(HOME) => steps.extend((0..self.regions).map(Step::Bind)),
            Place::Free(_) => steps.push(Step::KeyComesHome),
            _ => {}
        }
        for (call, progress) in state.calls.iter().enumerate().take(self.calls.len()) {
            steps.extend([Step::Send(call), Step::ReadAndSend(call), Step::Judge(call)]);
            match progress.stage {
                _ if progress.is_given_up => {}
                Stage::Sent(_) if self.gives_up_bare_calls || !self.calls[call].is_bare => {
                    steps.push(Step::GiveUp(call))
                }
                Stage::Ended if self.has(Flaw::AsksAgainAfterUnknown) => {
                    steps.push(Step::LoseAnswer(call))
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = State { shown: None, ..*before };
        match step {
            Step::Tick(region) => _ = self.tick(&mut state, region)?,
            Step::ClockRuns => state.due = self.ticks.min(state.due + 1),
            Step::Outage => state.due = state.ticks[0].max(state.ticks[1]),
            Step::Release => {
                let Place::Live(source) = state.place else { return None };
                state.place = Place::Released { source, tick: self.tick(&mut state, source)? };
            }
            Step::Enter { region, is_riding } => self.enter(&mut state, region, is_riding)?,
            Step::KeyComesHome => self.bring_key_home(&mut state)?,
            Step::Bind(region) => self.bind(&mut state, region)?,
            Step::Send(call) => self.send(&mut state, call, false)?,
            Step::ReadAndSend(call) => self.send(&mut state, call, true)?,
            Step::GiveUp(call) => state.calls[call].is_given_up = true,
            Step::Judge(call) => self.judge(&mut state, call)?,
            Step::LoseAnswer(call) => state.calls[call].stage = Stage::Unsent,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_UNDONE, |_, it| it.shown != Some(NEVER_UNDONE)),
            Property::<Self>::always(ONCE, |_, it| it.shown != Some(ONCE)),
            Property::<Self>::always(IN_ORDER, |_, it| it.shown != Some(IN_ORDER)),
            Property::<Self>::always(NO_TAG_LOST, |_, it| it.shown != Some(NO_TAG_LOST)),
            Property::<Self>::sometimes(LATE_REFUSED, |_, it| it.shown == Some(LATE_REFUSED)),
            Property::<Self>::sometimes(ASKED_AGAIN, |_, it| it.shown == Some(ASKED_AGAIN)),
            Property::<Self>::sometimes(UNREAD, |_, it| it.shown == Some(UNREAD)),
            Property::<Self>::sometimes(FORGOTTEN, |_, it| it.shown == Some(FORGOTTEN)),
        ]
    }
}
