//! When a standby may take a server's seat, and what becomes of a draft meanwhile.
//!
//! An agency has two seated servers and a standby, whose key may be a thief's. The first server's group has
//! a liar, which has signed everything, and two honest mates, of which one may lose its disk. Time passes in
//! steps. [`crate::reseat`] has the change of seat itself, with a liar and a lost disk.

use stateright::{Model, Property};

pub const SILENT: &str =
    "a server loses its seat only if it has lately been silent for the whole wait";
pub const HISTORY: &str = "an honest mate that stays had the history when it spoke";
pub const OUTAGE: &str = "an honest standby takes over only a server that was silent by itself";
pub const DRAFT_KEPT: &str = "only another draft voids a draft";
pub const DRAFT_ONCE: &str = "a draft is enacted once, and never after a rival";

pub const TAKEN: &str = "the standby takes over, though a mate has lost its disk";
pub const REBASED: &str = "a draft can be enacted on top of a takeover";

/// In steps: the wait, and for how long a mate's word counts.
const WAIT: u8 = 2;
const WORD_LASTS: u8 = 1;
const LONG_AGO: u8 = WORD_LASTS + 1;

#[derive(Clone, Copy, Debug)]
pub struct Takeover {
    pub is_stolen: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    OneWitnessIsEnough,
    WordsNeverLapse,
    EmptyDiskSpeaks,
    NoHoldingBack,
    WaitGoesOnInOutage,
    TakeoverVoidsDrafts,
    DraftsNeverLapse,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mate {
    missed: u8,
    lacks_history: bool,
    word: Option<Word>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Word {
    age: u8,
    edition: u8,
    had_history: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_down: [bool; 2],
    mates: [Mate; 2],
    has_lost_disk: bool,
    standby_waited: u8,
    edition: u8,
    /// The oldest edition that a draft may name.
    takes_drafts_from: u8,
    /// The edition that the signed draft names.
    draft: Option<u8>,
    drafts_enacted: u8,
    is_taken: bool,
    // The rest is the truth, which no server knows.
    silent_for: u8,
    alone_for: u8,
    /// How long ago the server had last been silent for the whole wait.
    was_dead: Option<u8>,
    has_rival_won: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Pass,
    Switch(usize),
    Speak(usize),
    LoseDisk,
    Restore,
    TakeOver,
    Sign,
    Enact,
    EnactRival,
}

impl Takeover {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn pass(&self, state: &mut State) {
        let count = |steps: u8, goes_on: bool| if goes_on { WAIT.min(steps + 1) } else { 0 };
        let [is_down, is_sibling_down] = state.is_down;
        let is_alone = is_down && !is_sibling_down;
        for mate in &mut state.mates {
            mate.missed = count(mate.missed, is_down);
            mate.word.iter_mut().for_each(|word| word.age = LONG_AGO.min(word.age + 1));
        }
        let waits = self.has(Flaw::WaitGoesOnInOutage) || self.has(Flaw::NoHoldingBack);
        state.standby_waited = count(state.standby_waited, is_alone || (is_down && waits));
        state.silent_for = count(state.silent_for, is_down);
        state.alone_for = count(state.alone_for, is_alone);
        let earlier = state.was_dead.map(|age| LONG_AGO.min(age + 1));
        state.was_dead = if state.silent_for == WAIT { Some(0) } else { earlier };
    }

    fn take_over(&self, state: &mut State) -> Option<()> {
        let counts = |word: &Word| {
            word.edition == state.edition
                && (word.age <= WORD_LASTS || self.has(Flaw::WordsNeverLapse))
        };
        let words = Vec::from_iter(state.mates.iter().filter_map(|it| it.word).filter(counts));
        let is_witnessed = !words.is_empty() || self.has(Flaw::OneWitnessIsEnough);
        let is_calm = !state.is_down[1] || self.has(Flaw::NoHoldingBack);
        let is_willing = self.is_stolen || (state.standby_waited == WAIT && is_calm);
        (is_witnessed && is_willing && !state.is_taken).then_some(())?;
        let faults = [
            (SILENT, state.was_dead.is_none_or(|age| age > WORD_LASTS)),
            (HISTORY, words.iter().all(|word| !word.had_history)),
            (OUTAGE, !self.is_stolen && state.alone_for < WAIT),
        ];
        state.broken = faults.into_iter().find(|(_, is_broken)| *is_broken).map(|(it, _)| it);
        (state.is_taken, state.edition) = (true, state.edition + 1);
        if self.has(Flaw::TakeoverVoidsDrafts) {
            state.takes_drafts_from = state.edition;
        }
        Some(())
    }

    fn amend(&self, state: &mut State) {
        state.edition += 1;
        if !self.has(Flaw::DraftsNeverLapse) {
            state.takes_drafts_from = state.edition;
        }
    }
}

impl State {
    fn may_enact(&self) -> bool {
        self.draft.is_some_and(|named| named >= self.takes_drafts_from)
    }
}

impl Model for Takeover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Pass, Switch(0), Switch(1), Speak(0), Speak(1), LoseDisk, Restore]);
        actions.extend([TakeOver, Sign, Enact, EnactRival]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Pass => self.pass(&mut next),
            Action::Switch(server) => next.is_down[server] ^= true,
            Action::Speak(mate) => {
                let Mate { missed, lacks_history, .. } = state.mates[mate];
                (missed == WAIT && (!lacks_history || self.has(Flaw::EmptyDiskSpeaks)))
                    .then_some(())?;
                let word = Word { age: 0, edition: state.edition, had_history: !lacks_history };
                next.mates[mate].word = Some(word);
            }
            Action::LoseDisk if !state.has_lost_disk => {
                next.mates[0] = Mate { missed: 0, lacks_history: true, ..state.mates[0] };
                next.has_lost_disk = true;
            }
            Action::Restore => next.mates[0].lacks_history = false,
            Action::TakeOver => self.take_over(&mut next)?,
            Action::Sign if state.draft.is_none() => next.draft = Some(state.edition),
            Action::Enact if state.may_enact() && state.drafts_enacted < 2 => {
                next.drafts_enacted += 1;
                next.broken =
                    (state.has_rival_won || next.drafts_enacted > 1).then_some(DRAFT_ONCE);
                self.amend(&mut next);
            }
            Action::EnactRival if state.draft.is_some() && !state.has_rival_won => {
                next.has_rival_won = true;
                self.amend(&mut next);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SILENT, |_, state| state.broken != Some(SILENT)),
            Property::<Self>::always(HISTORY, |_, state| state.broken != Some(HISTORY)),
            Property::<Self>::always(OUTAGE, |_, state| state.broken != Some(OUTAGE)),
            Property::<Self>::always(DRAFT_ONCE, |_, state| state.broken != Some(DRAFT_ONCE)),
            Property::<Self>::always(DRAFT_KEPT, |_, state| {
                state.draft.is_none()
                    || state.may_enact()
                    || state.has_rival_won
                    || state.drafts_enacted > 0
            }),
            Property::<Self>::sometimes(TAKEN, |_, state| {
                state.is_taken && state.mates[0].lacks_history
            }),
            Property::<Self>::sometimes(REBASED, |_, state| {
                state.is_taken && state.draft == Some(0) && state.may_enact()
            }),
        ]
    }
}
