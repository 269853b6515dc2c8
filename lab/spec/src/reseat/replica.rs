//! One honest replica. All that it does is on disk at once, since the model of rejoining has
//! searched the restarts.

use super::branch::{Ballot, Ballots, Branch};
use crate::vote::Kind;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Replica {
    /// Whether it knows of the amendment. Only a flawed replica acts on that alone.
    pub has_heard: bool,
    pub tip: Branch,
    round: u8,
    /// A bit for each slot that it has signed at this height.
    slots: u8,
    pub lock: Option<(u8, Branch)>,
    /// Its disk is empty, and it has yet to commit a block that holds its nonce.
    pub has_forgotten: bool,
    /// A bit for each block that holds its nonce.
    nonce_holders: u16,
    // The rest is the world's knowledge of the replica, which no fault erases.
    pub sent: Ballots,
    /// Where it had got to when it lost its disk.
    pub lost_tip: Option<Branch>,
    pub has_equivocated: bool,
}

impl Replica {
    pub fn may_sign(&self, ballot: Ballot) -> bool {
        !self.has_forgotten && ballot.round >= self.round && self.slots & 1 << ballot.slot() == 0
    }

    pub fn sign(&mut self, ballot: Ballot) {
        self.round = ballot.round;
        self.slots |= 1 << ballot.slot();
        if ballot.kind == Kind::Precommit {
            self.lock = Some((ballot.round, ballot.branch));
        }
        self.has_equivocated |= self.sent.contradict(ballot);
        self.sent.insert(ballot);
    }

    pub fn commit(&mut self, branch: Branch) {
        (self.tip, self.round, self.slots, self.lock) = (branch, 0, 0, None);
        if self.nonce_holders & branch.bit() != 0 {
            (self.has_forgotten, self.nonce_holders) = (false, 0);
        }
    }

    pub fn put_nonce_in(&mut self, branch: Branch) {
        if self.has_forgotten {
            self.nonce_holders |= branch.bit();
        }
    }

    pub fn wipe(&mut self) {
        let Self { sent, has_equivocated, .. } = *self;
        let lost_tip = Some(self.tip).max(self.lost_tip);
        *self = Self { sent, lost_tip, has_equivocated, ..Self::default() };
    }
}
