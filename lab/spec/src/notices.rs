//! When a leader may bet on a neighbour's batch, so that the neighbour's one liar cannot make it lose.
//!
//! [`crate::height`] shows that any bet is safe. Here three honest seats of the *source* go through round 0
//! of the block that has the batch, and of its parent. The liar proposes, sends its own notice at once, and
//! gives each of its votes to whom it likes. Once the leader has bet, the liar may go on, but nobody else
//! fails, and honest messages come before any timeout. Then the certificate must come without the liar.

use stateright::{Model, Property};

use crate::vote::Block;

pub const WINS: &str =
    "a bet's certificate comes without the liar, by the time that our tick is due";
pub const BETS: &str = "the leader bets";
pub const PASSED_ON: &str = "a bet wins though a seat commits before it has precommitted";

const HONEST: usize = 3;
/// The last tick of the source's block.
const SOURCE_TICK: u8 = 1;

#[derive(Clone, Copy, Debug)]
pub struct Notices {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Notices from 2f+1 seats will do, as they might beside a dead server.
    ThreeNotices,
    NoticesNameAnyBlock,
    /// A notice counts though its sender may have timed out since.
    NoticesFarApart,
    NoticeAfterAnyParent,
    DoubtfulSendsNotice,
    RetiredSeatCounts,
    /// A seat that commits before its precommit has left keeps the certificate to itself.
    CertificateIsKept,
    BetsOnALaterTick,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Sure,
    Doubtful,
    /// It is dead, or has lost its disk, and so does nothing.
    Absent,
    /// Its seat has passed to a newcomer that is absent, and it has not heard of that.
    Retired,
}

/// A seat's part in round 0 of one height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Part {
    has_precommitted: bool,
    has_committed: bool,
    has_passed_on: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    standing: Standing,
    parent: Part,
    prevote: Option<Block>,
    has_sent_notice: bool,
    has_timed_out: bool,
    child: Part,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; HONEST],
    /// The last tick that is due. The clock may pause at any.
    due: u8,
    /// The source's block, and the last tick of ours.
    bet: Option<(Block, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Bet(Block, u8),
    LockOnParent(usize),
    /// The parent is decided in a later round, whose certificate the liar gives to this seat alone.
    CommitParentLater(usize),
    CommitParent(usize),
    Prevote(usize, Block),
    TimeOut(usize),
    Precommit(usize),
    Commit(usize),
}

impl State {
    /// Whether these seats make a quorum, with or without the liar.
    fn has_quorum(&self, liar_helps: bool, has_voted: impl Fn(&Seat) -> bool) -> bool {
        let count = |counted: &[Standing]| {
            let voters =
                self.seats.iter().filter(|it| counted.contains(&it.standing) && has_voted(it));
            voters.count() + usize::from(liar_helps)
        };
        count(&[Standing::Sure]) >= 3 || count(&[Standing::Sure, Standing::Doubtful]) >= 4
    }

    fn has_certificate(&self, liar_helps: bool, part: impl Fn(&Seat) -> Part) -> bool {
        self.has_quorum(liar_helps, |it| part(it).has_precommitted)
            || self.seats.iter().any(|it| part(it).has_passed_on)
    }
}

impl Notices {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_bet(&self, state: &State, block: Block, last_tick: u8) -> bool {
        let counts = |it: &&Seat| {
            it.has_sent_notice
                && (it.prevote == Some(block) || self.has(Flaw::NoticesNameAnyBlock))
                && (!it.has_timed_out || self.has(Flaw::NoticesFarApart))
                && (it.standing != Standing::Retired || self.has(Flaw::RetiredSeatCounts))
        };
        let needed = HONEST - usize::from(self.has(Flaw::ThreeNotices));
        state.seats.iter().filter(counts).count() >= needed
            && (last_tick > SOURCE_TICK || self.has(Flaw::BetsOnALaterTick))
    }

    fn commit(&self, part: &mut Part) -> Option<()> {
        let is_news = !part.has_committed;
        part.has_committed = true;
        part.has_passed_on = !part.has_precommitted && !self.has(Flaw::CertificateIsKept);
        is_news.then_some(())
    }

    /// Returns `None` if the step is not open. Only a step that the liar helps may use its votes.
    fn take(&self, state: &State, step: Step, liar_helps: bool) -> Option<State> {
        let (mut next, only_if) = (*state, |is_open: bool| is_open.then_some(()));
        match step {
            Step::Tick => next.due += only_if(state.due <= SOURCE_TICK).map(|()| 1)?,
            Step::Bet(block, last_tick) => {
                only_if(state.bet.is_none() && self.may_bet(state, block, last_tick))?;
                next.bet = Some((block, last_tick));
            }
            Step::LockOnParent(seat) => {
                let parent = &mut next.seats[seat].parent;
                only_if(!parent.has_committed)?;
                parent.has_precommitted = true;
            }
            Step::CommitParentLater(seat) => {
                let parent = &mut next.seats[seat].parent;
                only_if(*parent == Part::default())?;
                parent.has_committed = true;
            }
            Step::CommitParent(seat) => {
                only_if(state.has_certificate(liar_helps, |it| it.parent))?;
                self.commit(&mut next.seats[seat].parent)?;
            }
            Step::Prevote(seat, block) => {
                let it = &mut next.seats[seat];
                only_if(it.parent != Part::default() && it.prevote.is_none())?;
                it.prevote = Some(block);
                it.has_sent_notice = (it.parent.has_precommitted
                    || self.has(Flaw::NoticeAfterAnyParent))
                    && (it.standing != Standing::Doubtful || self.has(Flaw::DoubtfulSendsNotice));
            }
            Step::TimeOut(seat) => {
                only_if(state.bet.is_none() && state.seats[seat].prevote.is_some())?;
                next.seats[seat].has_timed_out = true;
            }
            Step::Precommit(seat) => {
                let Seat { parent, prevote, has_timed_out, child, .. } = state.seats[seat];
                only_if(parent.has_committed && state.due >= SOURCE_TICK)?;
                only_if(!has_timed_out && !child.has_committed && prevote.is_some())?;
                only_if(state.has_quorum(liar_helps, |it| it.prevote == prevote))?;
                next.seats[seat].child.has_precommitted = true;
            }
            Step::Commit(seat) => {
                only_if(state.seats[seat].parent.has_committed)?;
                only_if(state.has_certificate(liar_helps, |it| it.child))?;
                self.commit(&mut next.seats[seat].child)?;
            }
        }
        (next != *state).then_some(next)
    }

    /// What the honest seats come to by themselves.
    fn settled(&self, mut state: State) -> State {
        let steps = [Step::CommitParent, Step::Precommit].map(|step| present(&state).map(step));
        let steps = Vec::from_iter(steps.into_iter().flatten());
        while let Some(next) = steps.iter().find_map(|step| self.take(&state, *step, false)) {
            state = next;
        }
        state
    }
}

fn present(state: &State) -> impl Iterator<Item = usize> + use<> {
    let seats = state.seats;
    (0..HONEST).filter(move |seat| seats[*seat].standing != Standing::Absent)
}

impl Model for Notices {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let with = |standing| {
            let mut state = State::default();
            state.seats[0].standing = standing;
            state
        };
        [Standing::Sure, Standing::Doubtful, Standing::Absent, Standing::Retired].map(with).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.push(Tick);
        for block in Block::BOTH {
            steps.extend([SOURCE_TICK - 1, SOURCE_TICK + 1].map(|tick| Bet(block, tick)));
            steps.extend(present(state).map(|seat| Prevote(seat, block)));
        }
        for step in [LockOnParent, CommitParentLater, CommitParent, TimeOut, Precommit, Commit] {
            steps.extend(present(state).map(step));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.take(state, step, true)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WINS, |model, state| {
                state.bet.filter(|(_, tick)| *tick <= state.due).is_none_or(|(block, _)| {
                    let end = model.settled(*state);
                    end.has_certificate(false, |it| it.child)
                        && end.has_quorum(true, |it| it.prevote == Some(block))
                })
            }),
            Property::<Self>::sometimes(BETS, |_, state| state.bet.is_some()),
            Property::<Self>::sometimes(PASSED_ON, |_, state| {
                state.bet.is_some() && state.seats.iter().any(|it| it.child.has_passed_on)
            }),
        ]
    }
}
