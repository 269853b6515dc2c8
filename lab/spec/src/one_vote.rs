//! One height among four seats, in whose round 0 a replica may precommit without a polka.
//!
//! Seat 0 leads. A block is *seconded* if it has the leader's proposal and a follower's prevote, both of
//! round 0. A lock that rests on that pair, and not on a polka, is *lone*.
//!
//! A liar signs everything, so it is in every quorum and has no state. Any honest replica
//! may also take both votes, and any timeout may run out at any moment. Later rounds are plain
//! Tendermint, in which anything may be proposed. `calm` asks of every state whether the group can go on.

mod calm;
mod replica;

use replica::{Ballots, Disk, Replica};
pub use replica::{Block, Value};
use stateright::{Model, Property};

pub const AGREEMENT: &str = "one block is certified";
pub const GOES_ON: &str = "any three honest seats can end the height";
pub const UNAIDED: &str = "once the liar is mended, the four can end the height with no operator";
pub const LEVELLED: &str = "a pause can be levelled with every block that a seat has reached";
pub const CERTIFIED_AT_ONCE: &str = "a block is certified by lone locks";
pub const OUTVOTED: &str = "a block is certified against a lone lock, which had to end first";

const SEATS: usize = 4;
const LEADER: usize = 0;
const FOLLOWERS: [usize; 3] = [1, 2, 3];

#[derive(Clone, Copy, Debug)]
pub struct OneVote {
    /// Otherwise every seat takes both votes, which is the default.
    pub is_on: bool,
    pub rounds: usize,
    pub blocks: Block,
    pub liar: Option<usize>,
    pub mishap: Option<Mishap>,
    pub flaw: Option<Flaw>,
}

/// It happens once, between any two steps, to the seat that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It loses only what is not synced, which is the leader's proposal.
    Restart(usize),
    /// It comes back on a disk from before the height, and is doubtful.
    Rollback(usize),
    /// It comes back on an empty disk, and rejoins.
    LostDisk(usize),
    /// It and the last seat lose their disks, and its operator has it vote all the same.
    Trust(usize),
    /// The server that had the leader's seat in the last edition signs a proposal for this height.
    RetiredKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PrecommitsAfterRefusing,
    PrecommitsAfterAnotherPrevote,
    PrecommitsAfterLeaving,
    PrecommitsWithoutPrevote,
    /// The leader does not wait until its block is seconded.
    LeaderPrecommitsAlone,
    LoneLockIsNotLogged,
    LoneLockNeverEnds,
    LoneLockOutlastsPolkas,
    EndsWithoutRival,
    EndsOnOneFollower,
    EndsOnDoubtfulVotes,
    EndsOnAnyEdition,
    LeapsWithoutPrevote,
    ForgetsRoundZero,
    LoneLockIsNotProposed,
    PairDoesNotVouch,
    PairIsNoFrontier,
    /// A block that is proposed again with its pair ends locks, as if it had a polka.
    PairIsPolka,
    ProposesAfterRestart,
    DoubtfulProposes,
    TrustedProposes,
    /// It allows for the height that was open when its disk was lost, and not for one proposed ahead.
    OverlooksProposingAhead,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; SEATS],
    /// The leader may propose before then.
    has_begun: bool,
    /// How many blocks an honest leader has proposed in round 0. Each is another.
    proposed: Block,
    /// Whether it knows or assumes that it has.
    is_slot_spent: bool,
    has_had_mishap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Propose,
    Begin,
    Mishap,
    PrecommitAtOnce { seat: usize, block: Block },
    Prevote { seat: usize, round: usize, value: Value },
    Precommit { seat: usize, round: usize, value: Value },
}

impl OneVote {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn honest(&self) -> impl Iterator<Item = usize> {
        (0..SEATS).filter(|seat| Some(*seat) != self.liar)
    }

    /// Three sure seats, or all four.
    fn has_quorum(&self, state: &State, has_cast: impl Fn(&Ballots) -> bool) -> bool {
        let count = |has: &dyn Fn(&Replica) -> bool| {
            state.replicas.iter().filter(|it| has(it)).count() + usize::from(self.liar.is_some())
        };
        count(&|it| it.sure().any(&has_cast)) >= 3
            || count(&|it| it.signed().any(&has_cast)) == SEATS
    }

    fn has_polka(&self, state: &State, round: usize, block: Block) -> bool {
        self.has_quorum(state, |it| it.prevotes[round] == Some(Value::For(block)))
    }

    fn is_certified(&self, state: &State, block: Block) -> bool {
        let value = Some(Value::For(block));
        (0..self.rounds).any(|round| self.has_quorum(state, |it| it.precommits[round] == value))
    }

    fn proposed(&self, state: &State) -> Block {
        if self.liar == Some(LEADER) { self.blocks } else { state.proposed }
    }

    fn is_seconded(&self, state: &State, block: Block) -> bool {
        let seconds = |it: &Ballots| it.prevotes[0] == Some(Value::For(block));
        let has_seconded =
            |seat| Some(seat) == self.liar || state.replicas[seat].signed().any(seconds);
        block < self.proposed(state) && FOLLOWERS.into_iter().any(has_seconded)
    }

    /// Whether another block is seconded, and two followers have prevoted something other than this one.
    fn is_ruled_out(&self, state: &State, block: Block) -> bool {
        let is_framed = self.mishap == Some(Mishap::RetiredKey) && state.has_had_mishap;
        let has_rival = (0..self.blocks).any(|it| it != block && self.is_seconded(state, it))
            || self.has(Flaw::EndsWithoutRival)
            || (is_framed && self.has(Flaw::EndsOnAnyEdition));
        let differs = |it: &Ballots| it.prevotes[0].is_some_and(|value| value != Value::For(block));
        let is_against = |seat: &usize| {
            let replica = &state.replicas[*seat];
            Some(*seat) == self.liar
                || replica.sure().any(differs)
                || (self.has(Flaw::EndsOnDoubtfulVotes) && replica.signed().any(differs))
        };
        let needed = if self.has(Flaw::EndsOnOneFollower) { 1 } else { 2 };
        has_rival && FOLLOWERS.into_iter().filter(is_against).count() >= needed
    }

    fn lock_allows(&self, state: &State, seat: usize, round: usize, block: Block) -> bool {
        let replica = &state.replicas[seat];
        let Some(lock) = replica.ballots.lock() else { return true };
        let is_outvoted = (lock.round..round).any(|since| self.has_polka(state, since, block))
            || (self.has(Flaw::PairIsPolka) && lock.round == 0 && self.is_seconded(state, block));
        let has_ended = || {
            replica.has_lost_lone_lock
                || self.is_ruled_out(state, lock.block)
                || self.has_rival_polka(state, lock.block)
        };
        lock.block == block || is_outvoted || (lock.is_lone && has_ended())
    }

    fn has_rival_polka(&self, state: &State, block: Block) -> bool {
        let mut rivals = (0..self.blocks).filter(|rival| *rival != block);
        rivals.any(|rival| (0..self.rounds).any(|round| self.has_polka(state, round, rival)))
    }

    /// A follower may have prevoted the block ahead. A doubtful disk may do this too, which is harmless.
    fn may_precommit_at_once(&self, state: &State, seat: usize, block: Block) -> bool {
        let ballots = &state.replicas[seat].ballots;
        let fits_prevote = match ballots.prevotes[0] {
            None => true,
            Some(Value::Nil) => seat == LEADER || self.has(Flaw::PrecommitsAfterRefusing),
            Some(Value::For(it)) => it == block || self.has(Flaw::PrecommitsAfterAnotherPrevote),
        };
        let has_pair = seat != LEADER || self.is_seconded(state, block);
        self.is_on
            && fits_prevote
            && ballots.precommits[0].is_none()
            && (ballots.round() == 0 || self.has(Flaw::PrecommitsAfterLeaving))
            && (has_pair || self.has(Flaw::LeaderPrecommitsAlone))
    }

    /// Votes for no block matter only in round 0, so later rounds leave them out.
    fn votes(&self, state: &State, seat: usize, round: usize, steps: &mut Vec<Step>) {
        let has_prevoted = state.replicas[seat].ballots.prevotes[round].is_some();
        if round == 0 {
            steps.push(match has_prevoted {
                false => Step::Prevote { seat, round, value: Value::Nil },
                true => Step::Precommit { seat, round, value: Value::Nil },
            });
        }
        for block in 0..if round == 0 { self.proposed(state) } else { self.blocks } {
            let value = Value::For(block);
            if !has_prevoted && self.lock_allows(state, seat, round, block) {
                steps.push(Step::Prevote { seat, round, value });
            }
            if (has_prevoted || round > 0) && self.has_polka(state, round, block) {
                steps.push(Step::Precommit { seat, round, value });
            }
        }
    }

    /// Whether the locks leave some block a quorum in a new round, once everybody has prevoted in round 0.
    fn can_go_on_unaided(&self, state: &State) -> bool {
        let votes = |seat: &usize| state.replicas[*seat].disk != Disk::Rejoining;
        let mut later = state.clone();
        for seat in self.honest().filter(votes) {
            later.replicas[seat].ballots.prevotes[0].get_or_insert(Value::Nil);
        }
        (0..self.blocks).any(|block| {
            let backs = |seat: &usize| self.lock_allows(&later, *seat, self.rounds, block);
            let backers = || (0..SEATS).filter(votes).filter(backs);
            backers().filter(|it| state.replicas[*it].disk == Disk::Sure).count() >= 3
                || backers().count() == SEATS
        })
    }

    fn suffer(&self, state: &mut State, mishap: Mishap) {
        let is_overlooked = self.has(Flaw::OverlooksProposingAhead) && !state.has_begun;
        let (seat, may_propose) = match mishap {
            Mishap::RetiredKey => return,
            Mishap::Restart(seat) => {
                let replica = &mut state.replicas[seat];
                replica.has_lost_lone_lock =
                    self.has(Flaw::LoneLockIsNotLogged) && replica.ballots.is_at_once;
                (seat, self.has(Flaw::ProposesAfterRestart) && replica.ballots.is_empty())
            }
            Mishap::Rollback(seat) => {
                state.replicas[seat].forget(Disk::Doubtful);
                (seat, self.has(Flaw::DoubtfulProposes))
            }
            Mishap::LostDisk(seat) => {
                let disk = if is_overlooked { Disk::Sure } else { Disk::Rejoining };
                state.replicas[seat].forget(disk);
                (seat, is_overlooked)
            }
            Mishap::Trust(seat) => {
                state.replicas[seat].forget(Disk::Sure);
                state.replicas[SEATS - 1].forget(Disk::Rejoining);
                (seat, is_overlooked || self.has(Flaw::TrustedProposes))
            }
        };
        if seat == LEADER {
            state.is_slot_spent = !may_propose;
        }
    }
}

impl Model for OneVote {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((self.liar != Some(LEADER) && !state.is_slot_spent).then_some(Step::Propose));
        steps.extend((self.mishap.is_some() && !state.has_had_mishap).then_some(Step::Mishap));
        if !state.has_begun {
            return steps.push(Step::Begin);
        }
        for seat in self.honest().filter(|seat| state.replicas[*seat].disk != Disk::Rejoining) {
            let ballots = &state.replicas[seat].ballots;
            let blocks =
                (0..self.proposed(state)).filter(|it| self.may_precommit_at_once(state, seat, *it));
            steps.extend(blocks.map(|block| Step::PrecommitAtOnce { seat, block }));
            let may_leave = !ballots.is_empty() || self.has(Flaw::LeapsWithoutPrevote);
            let rounds = ballots.round()..if may_leave { self.rounds } else { 1 };
            for round in rounds.filter(|round| ballots.precommits[*round].is_none()) {
                self.votes(state, seat, round, steps);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Propose => (next.proposed, next.is_slot_spent) = (state.proposed + 1, true),
            Step::Begin => next.has_begun = true,
            Step::Mishap => {
                next.has_had_mishap = true;
                self.suffer(&mut next, self.mishap?);
            }
            Step::PrecommitAtOnce { seat, block } => {
                let ballots = &mut next.replicas[seat].ballots;
                (ballots.precommits[0], ballots.is_at_once) = (Some(Value::For(block)), true);
                if !self.has(Flaw::PrecommitsWithoutPrevote) {
                    ballots.prevotes[0].get_or_insert(Value::For(block));
                }
            }
            Step::Prevote { seat, round, value } => {
                next.replicas[seat].ballots.prevotes[round] = Some(value);
            }
            Step::Precommit { seat, round, value } => {
                next.replicas[seat].ballots.precommits[round] = Some(value);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                (0..model.blocks).filter(|block| model.is_certified(state, *block)).count() <= 1
            }),
            Property::<Self>::always(GOES_ON, |model, state| {
                calm::trios(model, state).all(|trio| trio.can_end_height())
            }),
            Property::<Self>::always(UNAIDED, Self::can_go_on_unaided),
            Property::<Self>::always(LEVELLED, |model, state| {
                calm::trios(model, state).all(|trio| trio.can_level())
            }),
            Property::<Self>::sometimes(CERTIFIED_AT_ONCE, |model, state| {
                model.has_quorum(state, |it| it.first_lone_lock() == Some(0))
            }),
            Property::<Self>::sometimes(OUTVOTED, |model, state| {
                let has_lost = |it: &&Replica| it.ballots.first_lone_lock() > Some(0);
                state.replicas.iter().filter(has_lost).count() >= 2 && model.is_certified(state, 0)
            }),
        ]
    }
}
