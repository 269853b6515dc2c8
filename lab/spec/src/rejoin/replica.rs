//! One honest replica: its memory, its disk, and how it starts from the one to rebuild the other.

use super::Flaw;
use crate::vote::{Block, Kind, Vote, Votes};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Standing {
    #[default]
    Voting,
    Rejoining,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Lock {
    pub round: u8,
    pub block: Block,
}

/// All that a disk holds. The default is a disk fresh from `init`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct DiskRecord {
    standing: Standing,
    height: u8,
    /// Its own, at `height` only.
    votes: Votes,
    lock: Option<Lock>,
    /// The sequence number of the last thing that it signed.
    sequence: u8,
}

/// An old disk, waiting to be put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct DiskCopy {
    record: DiskRecord,
    /// The weakest evidence against it that a peer can hold.
    pub lowest_sequence_since: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Replica {
    memory: DiskRecord,
    round: u8,
    disk: DiskRecord,
    // The rest is the world's knowledge of the replica, which no fault erases.
    pub sent: Votes,
    pub highest_sequence: u8,
    pub copy: Option<DiskCopy>,
    /// A nonce matters only through the blocks that hold it, so that is how it is kept: a bit for
    /// each height and block. A fresh nonce is one that no block holds yet.
    nonce_holders: u8,
    /// Whether it has ever forgotten a vote.
    forgot_votes: bool,
}

fn holder(height: u8, block: Block) -> u8 {
    1 << (height * 2 + block as u8)
}

impl Replica {
    pub fn standing(&self) -> Standing {
        self.memory.standing
    }

    pub fn lock_at(&self, height: u8) -> Option<Lock> {
        self.memory.lock.filter(|_| height == self.memory.height)
    }

    pub fn has_voted_across_forgetting(&self) -> bool {
        self.forgot_votes && self.memory.height > 0 && !self.memory.votes.is_empty()
    }

    /// It never goes back a round, and signs once for a slot. The two slots of a round may be
    /// filled in either order, as they can be when a restart begins the round again.
    pub fn may_sign(&self, vote: Vote) -> bool {
        (vote.height, vote.round) >= (self.memory.height, self.round)
            && !self.memory.votes.fills_slot_of(vote)
    }

    /// Signing, syncing and sending are one step. A crash before the sync leaves no trace, and one
    /// after it looks like a vote that nobody received.
    pub fn sign(&mut self, vote: Vote, flaw: Option<Flaw>) {
        if vote.height > self.memory.height {
            self.enter(vote.height);
        }
        self.round = vote.round;
        self.memory.votes.insert(vote);
        if vote.kind == Kind::Precommit {
            self.memory.lock = Some(Lock { round: vote.round, block: vote.block });
        }
        self.memory.sequence += 1;
        if flaw != Some(Flaw::SendBeforeSync) {
            self.sync();
        }
        self.sent.insert(vote);
        let sequence = self.memory.sequence;
        self.highest_sequence = self.highest_sequence.max(sequence);
        if let Some(DiskCopy { lowest_sequence_since: lowest, .. }) = &mut self.copy {
            *lowest = Some(lowest.map_or(sequence, |lowest| lowest.min(sequence)));
        }
    }

    fn enter(&mut self, height: u8) {
        self.memory = DiskRecord { height, votes: Votes::default(), lock: None, ..self.memory };
        self.round = 0;
    }

    pub fn sync(&mut self) {
        self.disk = self.memory;
    }

    pub fn restart(&mut self, flaw: Option<Flaw>) {
        self.memory = self.disk;
        self.round = self.disk.votes.highest_round(self.disk.height).unwrap_or(0);
        self.discard_nonce(flaw);
        match flaw {
            Some(Flaw::LockLost) => self.memory.lock = None,
            Some(Flaw::RoundLost) => self.round = 0,
            Some(Flaw::HeightLost) if self.disk.height > 0 => self.enter(0),
            _ => {}
        }
    }

    pub fn wipe(&mut self, shown: u8, flaw: Option<Flaw>) {
        self.disk = DiskRecord::default();
        self.restart(flaw);
        if flaw != Some(Flaw::VoteAfterWipe) {
            self.forget(shown, flaw);
        }
    }

    pub fn copy_disk(&mut self) {
        self.copy = Some(DiskCopy { record: self.disk, lowest_sequence_since: None });
    }

    pub fn roll_back(&mut self, shown: u8, flaw: Option<Flaw>) {
        self.disk = self.copy.take().expect("a rollback is offered only with a copy").record;
        self.restart(flaw);
        if shown > self.disk.sequence {
            self.forget(shown, flaw);
        }
    }

    fn forget(&mut self, shown: u8, flaw: Option<Flaw>) {
        // The rule needs sequence numbers that never repeat, even across a lost disk. The model
        // grants that; a server has to get it from something besides its disk and its peers, such
        // as its clock.
        let sequence =
            if flaw == Some(Flaw::ReusedSequence) { shown } else { self.highest_sequence };
        self.memory =
            DiskRecord { standing: Standing::Rejoining, sequence, ..DiskRecord::default() };
        self.round = 0;
        self.forgot_votes |= !self.sent.is_empty();
        if flaw == Some(Flaw::ForgettingNotSynced) {
            self.disk.sequence = sequence;
        } else {
            self.sync();
        }
    }

    /// The nonce lives in memory only, so each start draws another.
    fn discard_nonce(&mut self, flaw: Option<Flaw>) {
        if flaw != Some(Flaw::ReusedNonce) {
            self.nonce_holders = 0;
        }
    }

    /// The block that `vote` is for has just been made.
    pub fn put_nonce_in(&mut self, vote: Vote) {
        if self.standing() == Standing::Rejoining {
            self.nonce_holders |= holder(vote.height, vote.block);
        }
    }

    pub fn nonce_is_in(&self, height: u8, block: Block) -> bool {
        self.nonce_holders & holder(height, block) != 0
    }

    pub fn rejoin(&mut self, nonce_height: u8, flaw: Option<Flaw>) {
        self.memory.standing = Standing::Voting;
        self.enter(nonce_height + u8::from(flaw != Some(Flaw::VoteAtNonceHeight)));
        self.discard_nonce(flaw);
        self.sync();
    }
}
