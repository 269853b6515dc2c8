//! Regions keep the order of one key's writes, whoever gives a call up or is killed.
//!
//! - **W1.** A write that applies leaves a *mark* on each part of the entity that it writes, with its
//!   tick and its writer. A bare one does so only if the entity has marks. One that has none counts as
//!   written when it came into its region, and whenever anything else there without marks was.
//! - **W2.** A copy is guarded by what was certified when its caller was last *heard* from: its
//!   region's tick, which counts if the entity was there by then, and the tick of its last refusal.
//!   It is *overtaken* if a part that it writes has a later mark of another writer's.
//! - **W3.** A key is bound only by a write whose caller has been heard from since it was last freed,
//!   or since the oldest tick that its home remembers. Its entity is created by the same writer, or by
//!   one that has been heard from since the binding.
//! - **W4.** A gateway asks again only once it has heard from the caller after the refusal. A program
//!   takes a new name as a writer whenever it gives a call up, and gives that whenever it is heard.
//!
//! A gateway may delay a call for any time. The fifth rule, which only ever refuses writes, is in [`turns`].

mod marks;
pub mod turns;

pub use marks::Deed;
use marks::{Marks, Writer};
use stateright::{Model, Property};

pub const NEVER_UNDONE: &str = "no write that was given up undoes one that took effect after that";
pub const NO_TAG_LOST: &str = "a list that is written back is the one that it replaces";

pub const LATE_REFUSED: &str = "a write that was given up is refused";
pub const ASKED_AGAIN: &str = "a write applies when it is asked for again";
pub const OWN_MARK: &str = "a writer passes a mark of its own that it has not heard of";

/// The region in which the key is registered.
const HOME: usize = 0;
const CALLS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The guard has the leading region's tick.
    TickOfAnyRegion,
    /// The region's tick counts for an entity that has come in later.
    TickBeforeArrival,
    ArrivalIsNoWrite,
    UnmarkedIsUnwritten,
    BareLeavesNoMark,
    BindsWhatWasFreed,
    ForgottenIsUnwritten,
    AnyReportCreates,
    /// A mark does not overtake a write that came through the same gateway.
    ExemptsGateway,
    KeepsItsName,
    /// A call that is heard from keeps the writer that it first had.
    AsksAgainUnderOldName,
    /// A removal looks only at the mark for motion.
    RemovalChecksOnePart,
    UseLeavesNoMark,
    /// A use, which nothing overtakes, leaves a mark in its writer's name.
    UseSignsItsMark,
    GatewayAsksUnheard,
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
    /// It has no guard. It is never overtaken, and is given up only if the model says so.
    pub is_bare: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub calls: &'static [Call],
    pub regions: usize,
    pub ticks: u8,
    /// For how many ticks a home remembers that a key was freed.
    pub kept_ticks: u8,
    pub gives_up_bare_calls: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Place {
    Live {
        region: usize,
        since: u8,
    },
    Released {
        tick: u8,
    },
    /// Its entity is gone, and its home has yet to be told.
    Gone,
    Free {
        since: u8,
    },
    /// The key was bound in this tick of its home, to an id that this region has reserved.
    Unborn {
        region: usize,
        bound: u8,
        by: Option<Writer>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unsent,
    Sent,
    /// In this tick, which is 0 if it says nothing of the entity.
    Refused(u8),
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    stage: Stage,
    is_given_up: bool,
    is_again: bool,
    /// The place in the batch of the write that is next.
    next: usize,
    /// Each region's certified tick when its caller was last heard from.
    heard: [u8; 2],
    since: u8,
    writer: Option<Writer>,
    witnessed: Witnessed,
}

/// What only the checker knows of a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Witnessed {
    /// The calls that its own caller had given up when it was last heard from, as bits.
    follows: u8,
    /// The deeds that it must not undo, as bits.
    later_deeds: u8,
    has_stale_list: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Each region's last certified tick.
    ticks: [u8; 2],
    /// The last in which it has written anything that has no marks.
    unmarked: [u8; 2],
    place: Place,
    marks: Option<Marks>,
    calls: [Progress; CALLS_MAX],
    /// The property that the last step broke or reached.
    shown: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick(usize),
    /// Old marks stay behind, and here any may be old.
    Release {
        keeps_marks: bool,
    },
    /// To enter its source is to come back from a refusal.
    Enter(usize),
    Unbind,
    /// The call's greeting, or a later ping.
    Hear(usize),
    /// Its caller hangs up or is killed, and what it has sent goes on.
    GiveUp(usize),
    /// If the write binds the key, the entity is to be born in this region.
    Judge {
        call: usize,
        birthplace: usize,
    },
}

impl Order {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn tick(&self, state: &mut State, region: usize) -> Option<u8> {
        state.ticks[region] += 1;
        Some(state.ticks[region]).filter(|now| *now <= self.ticks)
    }

    fn hear(&self, state: &mut State, call: usize) -> Option<()> {
        let Call { caller, thread, gateway, deeds, is_bare } = self.calls[call];
        let own = || (0..self.calls.len()).filter(|it| self.calls[*it].caller == caller);
        let is_over = |it: Progress| it.is_given_up || it.stage == Stage::Ended;
        let mut earlier = own().filter(|it| *it < call && self.calls[*it].thread == thread);
        earlier.all(|it| is_over(state.calls[it])).then_some(())?;
        let follows: u8 = own().filter(|it| state.calls[*it].is_given_up).map(|it| 1 << it).sum();
        let progress = &mut state.calls[call];
        let is_refused = matches!(progress.stage, Stage::Refused(_));
        (!is_over(*progress) || is_refused && self.has(Flaw::GatewayAsksUnheard)).then_some(())?;
        if let Stage::Refused(tick) = progress.stage {
            (progress.since, progress.is_again) = (tick, true);
        }
        if !deeds.contains(&Deed::Retag) {
            progress.heard = state.ticks;
        } else if !(is_refused && self.has(Flaw::RetagsUnread)) {
            let Place::Live { region, .. } = state.place else { return None };
            (progress.since, progress.witnessed.has_stale_list) = (state.ticks[region], false);
        }
        if progress.stage == Stage::Unsent || !self.has(Flaw::AsksAgainUnderOldName) {
            let writer = match self.flaw {
                Some(Flaw::ExemptsGateway) => Writer { caller: gateway, name: 0 },
                Some(Flaw::KeepsItsName) => Writer { caller, name: 0 },
                _ => Writer { caller, name: follows },
            };
            progress.writer = Some(writer).filter(|_| !is_bare && !deeds.contains(&Deed::Retag));
        }
        (progress.stage, progress.witnessed.follows) = (Stage::Sent, follows);
        Some(())
    }

    fn judge(&self, state: &mut State, call: usize, birthplace: usize) -> Option<()> {
        let Progress { stage: Stage::Sent, next, heard, writer, .. } = state.calls[call] else {
            return None;
        };
        let Call { deeds, is_bare, .. } = self.calls[call];
        match (state.place, deeds[next]) {
            (Place::Free { since }, Deed::Report) => {
                let now = self.tick(state, HOME)?;
                let oldest = now.saturating_sub(self.kept_ticks);
                let is_forgotten = since < oldest && self.has(Flaw::ForgottenIsUnwritten);
                let is_checked = !is_bare && !is_forgotten && !self.has(Flaw::BindsWhatWasFreed);
                if is_checked && since.max(oldest) > heard[HOME] {
                    refuse(state, call, 0);
                } else {
                    state.place = Place::Unborn { region: birthplace, bound: now, by: writer };
                }
            }
            _ if birthplace != 0 => return None,
            (Place::Live { region, since }, deed) => {
                self.write(state, call, deed, (region, since))?
            }
            (Place::Unborn { region, bound, by }, Deed::Report) => {
                let may = is_bare || by == writer || bound <= heard[HOME];
                (may || self.has(Flaw::AnyReportCreates)).then_some(())?;
                let now = self.tick(state, region).filter(|now| *now > bound)?;
                state.place = Place::Live { region, since: now };
                state.marks = (!is_bare).then(|| Marks::all(now, writer));
                // A refusal's tick is kept with the id of the entity that gave it.
                state.calls.iter_mut().for_each(|it| {
                    it.since = 0;
                    it.stage =
                        if let Stage::Refused(_) = it.stage { Stage::Refused(0) } else { it.stage };
                });
                self.take_effect(state, call, Deed::Report, true);
            }
            (Place::Unborn { .. }, Deed::Remove) => {
                state.place = Place::Gone;
                self.take_effect(state, call, Deed::Remove, false);
            }
            (Place::Free { .. }, Deed::Remove) => {
                state.place = Place::Free { since: self.tick(state, HOME)? };
                self.take_effect(state, call, Deed::Remove, false);
            }
            _ => return None,
        }
        Some(())
    }

    /// W1 and W2, for an entity that has been live in this region since that tick.
    fn write(
        &self,
        state: &mut State,
        call: usize,
        deed: Deed,
        (region, came): (usize, u8),
    ) -> Option<()> {
        let (Progress { heard, since, writer, .. }, is_bare) =
            (state.calls[call], self.calls[call].is_bare);
        let now = self.tick(state, region)?;
        let presumed = match self.flaw {
            Some(Flaw::ArrivalIsNoWrite) => state.unmarked[region],
            Some(Flaw::UnmarkedIsUnwritten) => came,
            _ => came.max(state.unmarked[region]),
        };
        let mut marks = state.marks.unwrap_or(Marks::all(presumed, None));
        let here =
            if self.has(Flaw::TickOfAnyRegion) { heard[0].max(heard[1]) } else { heard[region] };
        let was_here = came <= here || self.has(Flaw::TickBeforeArrival);
        let since = if was_here { since.max(here) } else { since };
        if !is_bare && marks.overtake(deed, (writer, since), self.flaw) {
            state.marks = Some(marks);
            refuse(state, call, now);
            return Some(());
        }
        state.shown = match state.calls[call].is_again {
            _ if !is_bare && marks.overtake(deed, (None, since), None) => Some(OWN_MARK),
            is_again => is_again.then_some(ASKED_AGAIN),
        };
        if state.marks.is_none() && is_bare {
            state.unmarked[region] = now;
        } else if !(is_bare && self.has(Flaw::BareLeavesNoMark)) {
            marks.leave(deed, now, writer, self.flaw);
            state.marks = Some(marks);
        }
        if deed == Deed::Remove {
            (state.place, state.marks) = (Place::Gone, None);
        }
        self.take_effect(state, call, deed, true);
        Some(())
    }

    /// Checks a write against what no region or caller can see. One that finds no entity to remove undoes nothing.
    fn take_effect(&self, state: &mut State, call: usize, deed: Deed, has_entity: bool) {
        let own = state.calls[call];
        if has_entity && own.witnessed.later_deeds & deed.could_undo() != 0 {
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
        let progress = &mut state.calls[call];
        (progress.next, progress.since, progress.is_again) = (own.next + 1, 0, false);
        if progress.next == self.calls[call].deeds.len() {
            *progress = Progress {
                stage: Stage::Ended,
                is_given_up: own.is_given_up,
                ..Progress::default()
            };
        }
    }
}

fn refuse(state: &mut State, call: usize, tick: u8) {
    state.calls[call].stage = Stage::Refused(tick);
    state.shown = state.calls[call].is_given_up.then_some(LATE_REFUSED);
}

impl Model for Order {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (ticks, unmarked, marks, calls, shown) = Default::default();
        let has_key = self.calls.iter().flat_map(|it| it.deeds).any(|it| it.is_by_key());
        let live = (0..self.regions).map(|region| Place::Live { region, since: 0 });
        let places = live.chain(has_key.then_some(Place::Free { since: 0 }));
        places.map(|place| State { ticks, unmarked, place, marks, calls, shown }).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..self.regions).map(Step::Tick));
        match state.place {
            Place::Live { .. } if self.regions > 1 => {
                steps.extend([false, true].map(|keeps_marks| Step::Release { keeps_marks }));
            }
            Place::Released { .. } => steps.extend((0..self.regions).map(Step::Enter)),
            Place::Gone => steps.push(Step::Unbind),
            _ => {}
        }
        for (call, progress) in state.calls.iter().enumerate().take(self.calls.len()) {
            steps.push(Step::Hear(call));
            steps.extend((0..self.regions).map(|birthplace| Step::Judge { call, birthplace }));
            let is_open = matches!(progress.stage, Stage::Sent | Stage::Refused(_));
            if is_open
                && !progress.is_given_up
                && (self.gives_up_bare_calls || !self.calls[call].is_bare)
            {
                steps.push(Step::GiveUp(call));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = State { shown: None, ..*before };
        match (step, state.place) {
            (Step::Tick(region), _) => _ = self.tick(&mut state, region)?,
            (Step::Release { keeps_marks }, Place::Live { region, .. }) => {
                state.place = Place::Released { tick: self.tick(&mut state, region)? };
                state.marks = state.marks.filter(|_| keeps_marks);
            }
            (Step::Enter(region), Place::Released { tick }) => {
                let since = self.tick(&mut state, region).filter(|now| *now > tick)?;
                state.place = Place::Live { region, since };
            }
            (Step::Unbind, _) => state.place = Place::Free { since: self.tick(&mut state, HOME)? },
            (Step::Hear(call), _) => self.hear(&mut state, call)?,
            (Step::GiveUp(call), _) => state.calls[call].is_given_up = true,
            (Step::Judge { call, birthplace }, _) => self.judge(&mut state, call, birthplace)?,
            (Step::Release { .. } | Step::Enter(_), _) => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_UNDONE, |_, it| it.shown != Some(NEVER_UNDONE)),
            Property::<Self>::always(NO_TAG_LOST, |_, it| it.shown != Some(NO_TAG_LOST)),
            Property::<Self>::sometimes(LATE_REFUSED, |_, it| it.shown == Some(LATE_REFUSED)),
            Property::<Self>::sometimes(ASKED_AGAIN, |_, it| it.shown == Some(ASKED_AGAIN)),
            Property::<Self>::sometimes(OWN_MARK, |_, it| it.shown == Some(OWN_MARK)),
        ]
    }
}
