//! Deciding which block comes next, one height after another.
//!
//! `claims` takes votes in and sends ours out, `obtaining` gets the blocks that they name, and
//! `voting` proposes and votes. `diagnosis` says what a stalled height is waiting for.

mod claims;
mod diagnosis;
mod obtaining;
mod voting;

use std::{mem, sync::Arc, time::Duration};

use baton_protocol::*;
use baton_region::Tip;
use obtaining::Asking;
use voting::Voting;

use crate::{
    agreement::{Ballot, Early, Pledges},
    chain::Chain,
    message::Decided,
    supply::{Assembly, Supply},
    turn::Turn,
    watch::Watch,
};

pub(crate) struct Consensus {
    ballot: Ballot,
    /// The previous height's, kept since a liar's second vote often comes just too late.
    last_ballot: Ballot,
    early: Early,
    /// When this height began here.
    began: Moment,
    /// Our own part in this height, while we may vote.
    voting: Option<Voting>,
    /// Our precommits, sealed, that wait for their block's last tick to be due.
    held: Vec<(Tick, SignedClaim)>,
    /// When we last sent one.
    precommitted: Moment,
    /// The block that we are putting together, and our requests for it.
    assembly: Option<Assembly>,
    asking: Option<Asking>,
    next_rebroadcast: Moment,
}

/// The other parts of the replica that a vote depends on.
pub(crate) struct Parts<'a> {
    pub chain: &'a mut Chain,
    pub supply: &'a mut Supply,
    pub watch: &'a mut Watch,
}

/// How a height went for us.
pub(crate) struct Ended {
    pub leader: Seat,
    /// How late the leader was, if we gave up on it before its block came.
    pub missed_by: Option<Duration>,
    /// We had the block from this height's proposal, and did not have to fetch it afterwards.
    pub held_block: bool,
}

impl Consensus {
    pub fn new(turn: &Turn, tip: Tip) -> Self {
        Self {
            ballot: Ballot::new(turn.me, tip.edition, tip.height.next(), tip.leader),
            last_ballot: Ballot::new(turn.me, tip.edition, tip.height, tip.leader),
            early: Early::default(),
            began: turn.now,
            voting: None,
            held: Vec::new(),
            precommitted: Moment::NEVER,
            assembly: None,
            asking: None,
            next_rebroadcast: turn.now,
        }
    }

    pub fn height(&self) -> Height {
        self.ballot.height
    }

    pub fn round(&self) -> Round {
        self.ballot.round
    }

    pub fn leader(&self) -> Seat {
        self.ballot.leader
    }

    pub fn held_bytes(&self) -> usize {
        self.early.held_bytes() + self.assembly.as_ref().map_or(0, Assembly::held_bytes)
    }

    /// Does all that is due at this height. `pledges` is there if the replica may vote.
    pub fn advance(&mut self, turn: &mut Turn, parts: &mut Parts, pledges: Option<&mut Pledges>) {
        let lacking = match pledges {
            Some(pledges) => self.vote(turn, parts, pledges),
            None => {
                self.voting = None;
                None
            }
        };
        let decided = self.ballot.decision().and_then(|claim| claim.value);
        let undelivered = decided.filter(|value| self.ballot.block(*value).is_none());
        self.ask(turn, parts.supply, undelivered.or(lacking));
        self.rebroadcast(turn, parts.chain);
    }

    /// Takes the highest verified commit that a mate has shown. If it is this height's, the mate
    /// may be the only one to have committed it, and may lie or be gone. But f+1 honest members
    /// have its block on disk, as their lock, and so perhaps do we.
    pub fn hear_certified(&mut self, commit: Option<&Arc<Commit>>, pledges: &Pledges) {
        let Some(commit) = commit.filter(|commit| commit.header.height == self.ballot.height)
        else {
            return;
        };
        self.ballot.certified = Some(commit.clone());
        if let Some((block, _)) = &pledges.lock
            && block.header == commit.header
            && self.ballot.block(commit.header.hash()).is_none()
        {
            self.ballot.keep_block(block.clone(), self.began);
        }
    }

    /// The block that a quorum has precommitted at this height, if we have both.
    pub fn decided(&mut self, chain: &Chain, supply: &Supply) -> Option<Decided> {
        let claim = self.ballot.decision()?;
        let value = claim.value.filter(|value| !chain.has_refuted(*value))?;
        self.assemble(supply, value);
        let (block, _) = self.ballot.block(value)?;
        let commit = self.ballot.certified.clone().unwrap_or_else(|| {
            let certificate = Certificate { round: claim.round, seals: self.ballot.seals(&claim) };
            Arc::new(Commit { header: block.header.clone(), certificate })
        });
        assert_eq!(commit.header, block.header, "a certificate goes with its own block");
        Some(Decided { commit, inputs: block.inputs.clone() })
    }

    /// This height's block has been committed, so the next height begins.
    pub fn end_height(&mut self, turn: &Turn, commit: &Commit) -> Ended {
        let header = &commit.header;
        assert_eq!(header.height, self.ballot.height, "heights end in order");
        let missed = self.voting.take().filter(|voting| voting.missed_leader);
        let ended = Ended {
            leader: self.ballot.leader,
            missed_by: missed
                .map(|_| turn.now - turn.timetable.expected(self.began, header.first_tick)),
            held_block: self.ballot.block(header.hash()).is_some(),
        };
        let next = Ballot::new(turn.me, header.edition, header.height.next(), header.leader);
        self.last_ballot = mem::replace(&mut self.ballot, next);
        (self.began, self.assembly, self.asking) = (turn.now, None, None);
        ended
    }
}
