//! What a replica keeps on disk, and how one that has lost it votes again, over Tendermint.
//!
//! The group has three honest replicas and a liar. The liar has signed every possible vote and
//! leads every round, so two honest votes make a quorum and any block may be proposed. A vote that
//! was sent may be seen by anyone at any later time, or never. So a replica needs no memory of what
//! it received, and may leave a round, or a committed height, whenever it likes.

mod replica;

use stateright::{Model, Property};

use replica::{Replica, Standing};

use crate::vote::{self, Block, Kind, Vote};

pub const AGREEMENT: &str = "no two blocks are committed at one height";
pub const ONE_VOTE: &str = "no honest replica signs two blocks for one slot";

pub const REJOINED: &str = "a replica votes both before it forgets and after";
pub const EXPOSED: &str = "an old disk is shown to be old";
pub const RELOCKED: &str = "a replica precommits one block and later another";
pub const FINISHED: &str = "the last height is committed";

const HONEST: usize = 3;
/// 2f+1, less the liar's vote.
const HONEST_QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A replica with an empty disk votes at once.
    VoteAfterWipe,
    /// It votes at the height that holds its nonce.
    VoteAtNonceHeight,
    /// It uses the same nonce each time that it forgets.
    ReusedNonce,
    /// A vote is sent before it is on disk.
    SendBeforeSync,
    /// A restart loses the lock.
    LockLost,
    /// A restart keeps the votes and the lock, but goes back to round 0.
    RoundLost,
    /// A restart goes back to an earlier height, whose votes are no longer on disk.
    HeightLost,
    /// That the replica has forgotten is known only in memory, while its disk is put back to use.
    ForgettingNotSynced,
    /// After forgetting, it goes on from the highest sequence number that its peers showed.
    ReusedSequence,
    /// The documented limit: no peer that replies holds anything signed since the old disk.
    UnshownRollback,
}

#[derive(Clone, Copy, Debug)]
pub struct Rejoin {
    /// How many rounds each height has: at most three heights of three.
    pub rounds: &'static [u8],
    /// How many disks may be wiped or damaged. Restarts are not limited.
    pub wipes: u8,
    /// How many times a disk may be copied, and the copy later put back.
    pub rollbacks: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; HONEST],
    wipes_left: u8,
    copies_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Sign(Vote),
    Sync,
    Restart,
    /// Starts on an empty disk. `shown` is the highest of its sequence numbers in the 2f replies.
    Wipe {
        shown: u8,
    },
    CopyDisk,
    /// Starts on the copy.
    RollBack {
        shown: u8,
    },
    /// Sees that the block committed at this height holds its nonce.
    SeeNonce {
        height: u8,
    },
}

impl State {
    /// The honest replicas are interchangeable, so one order of them stands for all six.
    pub fn sorted(&self) -> Self {
        let mut sorted = self.clone();
        sorted.replicas.sort_unstable();
        sorted
    }

    fn has_quorum(&self, vote: Vote) -> bool {
        self.replicas.iter().filter(|replica| replica.sent.contains(vote)).count() >= HONEST_QUORUM
    }

    fn is_committed(&self, height: u8, block: Block) -> bool {
        (0..vote::ROUNDS_MAX)
            .any(|round| self.has_quorum(Vote { height, round, kind: Kind::Precommit, block }))
    }

    fn is_decided(&self, height: u8) -> bool {
        Block::BOTH.into_iter().any(|block| self.is_committed(height, block))
    }

    /// A block is made when an honest replica first votes for it. That is as late as can be, so it
    /// holds every nonce that a real block could.
    fn is_made(&self, height: u8, block: Block) -> bool {
        self.replicas.iter().any(|replica| replica.sent.mentions(height, block))
    }

    /// Tendermint's rules for a vote.
    fn justifies(&self, replica: &Replica, vote: Vote) -> bool {
        let polka = |round| self.has_quorum(Vote { round, kind: Kind::Prevote, ..vote });
        match (vote.kind, replica.lock_at(vote.height)) {
            (Kind::Precommit, _) => polka(vote.round),
            (Kind::Prevote, None) => true,
            (Kind::Prevote, Some(lock)) => {
                lock.block == vote.block || (lock.round..vote.round).any(polka)
            }
        }
    }
}

impl Rejoin {
    fn heights(&self) -> std::ops::Range<u8> {
        0..self.rounds.len() as u8
    }

    fn votes(&self, state: &State, replica: &Replica) -> impl Iterator<Item = Vote> {
        let reached = self.heights().filter(|&height| height == 0 || state.is_decided(height - 1));
        reached
            .flat_map(|height| Vote::all(height, self.rounds[usize::from(height)]))
            .filter(|&vote| replica.may_sign(vote) && state.justifies(replica, vote))
            // The first block to be made at a height is called A.
            .filter(|vote| vote.block == Block::A || state.is_made(vote.height, Block::A))
    }

    fn steps(&self, state: &State, replica: &Replica, mut offer: impl FnMut(Step)) {
        match replica.standing() {
            Standing::Voting => self.votes(state, replica).map(Step::Sign).for_each(&mut offer),
            Standing::Rejoining => {
                for height in self.heights() {
                    let holds = |block| replica.nonce_is_in(height, block);
                    let seen = |block| holds(block) && state.is_committed(height, block);
                    if Block::BOTH.into_iter().any(seen) {
                        offer(Step::SeeNonce { height });
                    }
                }
            }
        }
        offer(Step::Restart);
        if self.flaw == Some(Flaw::SendBeforeSync) {
            offer(Step::Sync);
        }
        if state.wipes_left > 0 {
            (0..=replica.highest_sequence).for_each(|shown| offer(Step::Wipe { shown }));
        }
        match replica.copy {
            None if state.copies_left > 0 => offer(Step::CopyDisk),
            None => {}
            Some(copy) => {
                // Within the fault bound, a peer that replies holds some vote that the copy lacks.
                let unshown = self.flaw == Some(Flaw::UnshownRollback);
                let least = copy.lowest_sequence_since.filter(|_| !unshown).unwrap_or(0);
                (least..=replica.highest_sequence)
                    .for_each(|shown| offer(Step::RollBack { shown }));
            }
        }
    }
}

impl Model for Rejoin {
    type State = State;
    /// A seat, and what happens to its replica.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let replicas = Default::default();
        vec![State { replicas, wipes_left: self.wipes, copies_left: self.rollbacks }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (seat, replica) in state.replicas.iter().enumerate() {
            self.steps(state, replica, |step| actions.push((seat, step)));
        }
    }

    fn next_state(&self, before: &State, (seat, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let replica = &mut state.replicas[seat];
        match step {
            Step::Sign(vote) => {
                replica.sign(vote, self.flaw);
                if !before.is_made(vote.height, vote.block) {
                    state.replicas.iter_mut().for_each(|each| each.put_nonce_in(vote));
                }
            }
            Step::Sync => replica.sync(),
            Step::Restart => replica.restart(self.flaw),
            Step::Wipe { shown } => {
                replica.wipe(shown, self.flaw);
                state.wipes_left -= 1;
            }
            Step::CopyDisk => {
                replica.copy_disk();
                state.copies_left -= 1;
            }
            Step::RollBack { shown } => replica.roll_back(shown, self.flaw),
            Step::SeeNonce { height } => replica.rejoin(height, self.flaw),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                let forked = |height| Block::BOTH.iter().all(|&b| state.is_committed(height, b));
                !model.heights().any(forked)
            }),
            Property::<Self>::always(ONE_VOTE, |_, state| {
                !state.replicas.iter().any(|replica| replica.sent.equivocates())
            }),
            Property::<Self>::sometimes(FINISHED, |model, state| {
                model.heights().all(|height| state.is_decided(height))
            }),
            Property::<Self>::sometimes(REJOINED, |_, state| {
                state.replicas.iter().any(Replica::has_voted_across_forgetting)
            }),
            Property::<Self>::sometimes(EXPOSED, |model, state| {
                let forgot = |replica: &Replica| replica.standing() == Standing::Rejoining;
                state.wipes_left == model.wipes && state.replicas.iter().any(forgot)
            }),
            Property::<Self>::sometimes(RELOCKED, |model, state| {
                let relocked = |replica: &Replica| {
                    model.heights().any(|height| replica.sent.precommits_both(height))
                };
                state.replicas.iter().any(relocked)
            }),
        ]
    }
}
