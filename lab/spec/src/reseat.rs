//! One seat of a group passes from a leaver to a newcomer, over Tendermint.
//!
//! Two honest servers stay, and so does a liar, which has signed every possible vote and leads every
//! round. Nobody is ever made to take a step, so any replica may lag for as long as it likes. One
//! that has not heard of the amendment is only a replica that lags. The newcomer begins with an empty disk. The
//! leaver is honest until its key leaks, and from then on has signed everything too.
//!
//! A reader stands for a neighbour or a client. It follows no chain, and has only certificates.

mod branch;
mod replica;

use stateright::{Model, Property};

pub use branch::{Ballot, Branch, Roster};
use replica::Replica;

use crate::vote::{Block, Kind};

pub const AGREEMENT: &str = "all that voting replicas commit is on one chain";
pub const ONE_VOTE: &str = "no honest replica signs two blocks for one slot";
pub const PAST: &str = "a replica that has lost its disk is never given a false block";
pub const READER: &str = "a reader that has seen the new roster commit is never misled";

pub const SEATED: &str = "the newcomer's vote helps to commit a block";
pub const LAGGED: &str = "the new roster commits while a member is still at genesis";
pub const REJOINED: &str = "a replica that lost its disk votes in the new roster";
pub const LEAKED: &str = "the leaver's key leaks";

const STAYERS: [usize; 2] = [0, 1];
const LEAVER: usize = 2;
const NEWCOMER: usize = 3;
/// 2f+1, less the liar's vote.
const HONEST_QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The new roster certifies the block that adopts it.
    SwitchEarly,
    /// A replica goes by the newest edition that it has heard of, and not the one it has adopted.
    NewestEdition,
    /// The reader still believes the old roster after it has seen the new one commit.
    ClosedRosterAccepted,
    /// A vote counts whichever roster its signer is in.
    MixedRosters,
    /// The newcomer votes on an empty disk, since its key is new.
    NewcomerNeedsNoNonce,
}

/// From when the leaver's key may be in hostile hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leak {
    /// Once every honest member of the new roster has committed the adopting block.
    WhenWhole,
    /// Once the new roster has committed a block. A member may still lag.
    WhenClosed,
}

#[derive(Clone, Copy, Debug)]
pub struct Reseat {
    /// How many rounds each height has: at most three heights of two.
    pub rounds: &'static [u8],
    pub wipes: u8,
    pub leak: Leak,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 4],
    wipes_left: u8,
    leaked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    HearOfAmendment,
    Sign(Ballot),
    Commit(Branch),
    Wipe,
    Leak,
}

impl State {
    /// The two that stay are interchangeable.
    pub fn sorted(&self) -> Self {
        let mut sorted = self.clone();
        sorted.replicas[..STAYERS.len()].sort_unstable();
        sorted
    }

    fn is_made(&self, branch: Branch) -> bool {
        self.replicas.iter().any(|replica| replica.sent.mentions(branch))
    }

    fn is_one_chain(&self, counts: impl Fn(&&Replica) -> bool) -> bool {
        let lost = self.replicas.iter().filter_map(|it| it.lost_tip);
        let tips = self.replicas.iter().filter(&counts).map(|it| it.tip).chain(lost);
        tips.clone().all(|one| tips.clone().all(|other| !one.rivals(other)))
    }

    fn is_whole(&self) -> bool {
        let has_passed = |server: &usize| self.replicas[*server].tip.roster() == Roster::New;
        STAYERS.iter().chain(&[NEWCOMER]).all(has_passed)
    }
}

impl Reseat {
    fn branches(&self) -> impl Iterator<Item = Branch> {
        Branch::all(self.rounds.len() as u8)
    }

    fn sits(&self, server: usize, roster: Roster) -> bool {
        let absent = if roster == Roster::Old { NEWCOMER } else { LEAVER };
        server != absent || self.flaw == Some(Flaw::MixedRosters)
    }

    fn has_quorum(&self, state: &State, ballot: Ballot) -> bool {
        let has_signed = |server: &usize| {
            state.replicas[*server].sent.contains(ballot) || (*server == LEAVER && state.leaked)
        };
        let seated = (0..state.replicas.len()).filter(|server| self.sits(*server, ballot.roster));
        seated.filter(has_signed).count() >= HONEST_QUORUM
    }

    fn is_certified(&self, state: &State, branch: Branch, roster: Roster) -> bool {
        (0..self.rounds[usize::from(branch.height() - 1)]).any(|round| {
            self.has_quorum(state, Ballot { roster, branch, round, kind: Kind::Precommit })
        })
    }

    fn certified_by(&self, state: &State, roster: Roster) -> impl Iterator<Item = Branch> {
        self.branches().filter(move |branch| self.is_certified(state, *branch, roster))
    }

    /// The roster that this replica takes to decide a block on its tip.
    fn roster_for(&self, replica: &Replica, branch: Branch) -> Roster {
        match self.flaw {
            Some(Flaw::SwitchEarly) => branch.roster(),
            Some(Flaw::NewestEdition) if replica.has_heard => Roster::New,
            _ => replica.tip.roster(),
        }
    }

    /// Tendermint's rules for a vote.
    fn justifies(&self, state: &State, replica: &Replica, ballot: Ballot) -> bool {
        let polka = |round| self.has_quorum(state, Ballot { round, kind: Kind::Prevote, ..ballot });
        match (ballot.kind, replica.lock) {
            (Kind::Precommit, _) => polka(ballot.round),
            (Kind::Prevote, None) => true,
            (Kind::Prevote, Some((round, locked))) => {
                locked == ballot.branch || (round..ballot.round).any(polka)
            }
        }
    }

    fn steps(&self, state: &State, server: usize, mut offer: impl FnMut(Step)) {
        let replica = &state.replicas[server];
        if !replica.has_heard && self.flaw == Some(Flaw::NewestEdition) {
            offer(Step::HearOfAmendment);
        }
        if state.wipes_left > 0 && server != LEAVER {
            offer(Step::Wipe);
        }
        let Some(&rounds) = self.rounds.get(usize::from(replica.tip.height())) else { return };
        for branch in Block::BOTH.map(|block| replica.tip.then(block)) {
            let roster = self.roster_for(replica, branch);
            // Whoever goes by the newest edition must still believe the blocks from before it.
            let is_past = self.flaw == Some(Flaw::NewestEdition)
                && self.is_certified(state, branch, Roster::Old);
            if is_past || self.is_certified(state, branch, roster) {
                offer(Step::Commit(branch));
            }
            Ballot::all(roster, branch, rounds)
                .filter(|it| self.sits(server, roster) && replica.may_sign(*it))
                .filter(|it| self.justifies(state, replica, *it))
                .for_each(|it| offer(Step::Sign(it)));
        }
    }

    /// Whether the reader, having seen the new roster certify one block, could be shown a rival.
    fn misleads_reader(&self, state: &State) -> bool {
        self.certified_by(state, Roster::New).any(|seen| {
            let is_believed = |old: &Branch| {
                old.height() >= seen.height() && self.flaw == Some(Flaw::ClosedRosterAccepted)
            };
            let old = self.certified_by(state, Roster::Old).filter(is_believed);
            old.chain(self.certified_by(state, Roster::New)).any(|shown| shown.rivals(seen))
        })
    }
}

impl Model for Reseat {
    type State = State;
    /// A server, and what happens to its replica.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut replicas = [Replica::default(); 4];
        replicas[NEWCOMER].has_forgotten = self.flaw != Some(Flaw::NewcomerNeedsNoNonce);
        vec![State { replicas, wipes_left: self.wipes, leaked: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for server in (0..state.replicas.len()).filter(|it| *it != LEAVER || !state.leaked) {
            self.steps(state, server, |step| actions.push((server, step)));
        }
        let may_leak = match self.leak {
            Leak::WhenWhole => state.is_whole(),
            Leak::WhenClosed => self.certified_by(state, Roster::New).next().is_some(),
        };
        if may_leak && !state.leaked {
            actions.push((LEAVER, Step::Leak));
        }
    }

    fn next_state(&self, before: &State, (server, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let replica = &mut state.replicas[server];
        match step {
            Step::HearOfAmendment => replica.has_heard = true,
            Step::Sign(ballot) => {
                replica.sign(ballot);
                // A block is made as late as can be, so it holds every nonce that a real one could.
                if !before.is_made(ballot.branch) {
                    state.replicas.iter_mut().for_each(|each| each.put_nonce_in(ballot.branch));
                }
            }
            Step::Commit(branch) => replica.commit(branch),
            Step::Wipe => {
                replica.wipe();
                replica.has_forgotten =
                    server != NEWCOMER || self.flaw != Some(Flaw::NewcomerNeedsNoNonce);
                state.wipes_left -= 1;
            }
            Step::Leak => state.leaked = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |_, state| {
                state.is_one_chain(|replica| !replica.has_forgotten)
            }),
            Property::<Self>::always(PAST, |_, state| state.is_one_chain(|_| true)),
            Property::<Self>::always(ONE_VOTE, |_, state| {
                !state.replicas.iter().any(|replica| replica.has_equivocated)
            }),
            Property::<Self>::always(READER, |model, state| !model.misleads_reader(state)),
            Property::<Self>::sometimes(SEATED, |model, state| {
                let mut certified = model.certified_by(state, Roster::New);
                certified.any(|it| !state.replicas[STAYERS[0]].sent.mentions(it))
            }),
            Property::<Self>::sometimes(LAGGED, |model, state| {
                let has_lagged = |it: &usize| state.replicas[*it].tip.height() == 0;
                state.wipes_left == model.wipes
                    && STAYERS.iter().any(has_lagged)
                    && model.certified_by(state, Roster::New).next().is_some()
            }),
            Property::<Self>::sometimes(REJOINED, |_, state| {
                let is_in_new = |it: &Replica| it.tip.roster() == Roster::New && it.lock.is_some();
                state.replicas.iter().any(|it| it.lost_tip.is_some() && is_in_new(it))
            }),
            Property::<Self>::sometimes(LEAKED, |_, state| state.leaked),
        ]
    }
}
