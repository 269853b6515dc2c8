//! The honest leader: its log, the part of it that is on disk, and what a restart forgets.

use super::Flaw;
use crate::vote::{Block, Kind, Vote, Votes};

/// What a log comes to. It keeps the records of its newest height only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    height: Option<u8>,
    /// For round 0.
    proposal: Option<Block>,
    votes: Votes,
    /// The height and block of a prevote that was cast before its height began.
    prevote_ahead: Option<(u8, Block)>,
}

impl Log {
    fn at(&mut self, height: u8) -> &mut Self {
        if Some(height) > self.height {
            let begun = self.prevote_ahead().filter(|vote| vote.height == height);
            *self = Self { height: Some(height), ..Self::default() };
            begun.into_iter().for_each(|vote| self.votes.insert(vote));
        }
        self
    }

    fn prevote_ahead(self) -> Option<Vote> {
        let (height, block) = self.prevote_ahead?;
        Some(Vote { height, round: 0, kind: Kind::Prevote, block })
    }

    fn all_votes(mut self) -> Votes {
        self.prevote_ahead().into_iter().for_each(|vote| self.votes.insert(vote));
        self.votes
    }

    fn highest(self) -> Option<u8> {
        self.prevote_ahead.map(|(height, _)| height).or(self.height)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Fence {
    #[default]
    None,
    Forgotten,
    Above(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Leader {
    reserves: u8,
    written: Log,
    synced: Log,
    /// On disk.
    fence: Fence,
    /// The highest height at which it may have proposed and left no trace.
    in_doubt: Option<u8>,
    /// The height and block of the proposal that it has made ahead, and not yet logged.
    pub ahead: Option<(u8, Block)>,
    // The rest is the world's knowledge of the leader, which no fault erases.
    pub sent: Votes,
    /// A bit for each height and block.
    proposed: u8,
    pub was_wiped: bool,
}

fn bit(height: u8, block: Block) -> u8 {
    1 << (height * 2 + block as u8)
}

impl Leader {
    pub fn reserving(reserves: u8) -> Self {
        Self { reserves, ..Self::default() }
    }

    pub fn has_sent_proposal(&self, height: u8, block: Block) -> bool {
        self.proposed & bit(height, block) != 0
    }

    pub fn has_proposed(&self, height: u8) -> bool {
        Block::BOTH.into_iter().any(|block| self.has_sent_proposal(height, block))
    }

    pub fn logged_votes(&self) -> Votes {
        self.written.all_votes()
    }

    pub fn height_on_disk(&self) -> Option<u8> {
        self.synced.height
    }

    pub fn is_rejoining(&self) -> bool {
        self.fence == Fence::Forgotten
    }

    pub fn is_fenced_at(&self, height: u8) -> bool {
        self.fence == Fence::Above(height)
    }

    /// It does nothing below its log's height, where it no longer knows what it has signed.
    pub fn may_act_at(&self, height: u8) -> bool {
        let is_admitted = match self.fence {
            Fence::None => true,
            Fence::Forgotten => false,
            Fence::Above(fence) => height > fence,
        };
        is_admitted && Some(height) >= self.written.height
    }

    pub fn has_reserved(&self, height: u8) -> bool {
        let reserves = |synced: u8| synced < height && height <= synced + self.reserves;
        [self.synced.height, self.synced.highest()].into_iter().flatten().any(reserves)
    }

    /// In round 0, which it leaves with its first vote.
    pub fn may_propose(&self, height: u8, flaw: Option<Flaw>) -> bool {
        let is_in_doubt = match flaw {
            Some(Flaw::DoubtsOneHeight) => Some(height) == self.in_doubt,
            _ => Some(height) <= self.in_doubt,
        };
        let mut log = self.written;
        let Log { proposal, votes, .. } = *log.at(height);
        self.may_act_at(height) && !is_in_doubt && proposal.is_none() && votes.is_empty()
    }

    pub fn propose(&mut self, height: u8, block: Block) {
        self.written.at(height).proposal = Some(block);
        if self.has_reserved(height) {
            self.proposed |= bit(height, block);
        }
    }

    pub fn propose_ahead(&mut self, height: u8, block: Block, flaw: Option<Flaw>) {
        self.proposed |= bit(height, block);
        self.ahead = Some((height, block));
        if flaw != Some(Flaw::AgainOnAnotherParent) {
            self.in_doubt = Some(height);
        }
        if flaw == Some(Flaw::LoggedAtOnce) {
            self.take_up();
        }
    }

    pub fn take_up(&mut self) {
        let ahead = self.ahead.take().filter(|(height, _)| self.may_act_at(*height));
        if let Some((height, block)) = ahead {
            self.written.at(height).proposal = Some(block);
        }
    }

    pub fn log_vote(&mut self, vote: Vote) {
        self.written.at(vote.height).votes.insert(vote);
    }

    pub fn log_prevote_ahead(&mut self, vote: Vote) {
        self.written.prevote_ahead = Some((vote.height, vote.block));
    }

    pub fn log_other(&mut self, height: u8) {
        self.written.at(height);
    }

    /// Syncing and sending are one step. A crash between them looks like a vote that nobody received.
    pub fn sync(&mut self) {
        self.synced = self.written;
        self.sent = self.sent.union(self.synced.all_votes());
        if let Log { height: Some(height), proposal: Some(block), .. } = self.synced {
            self.proposed |= bit(height, block);
        }
    }

    pub fn restart(&mut self, flaw: Option<Flaw>) {
        let last = match flaw {
            Some(Flaw::DoubtIgnoresPrevote) => self.synced.height,
            _ => self.synced.highest(),
        };
        self.synced.prevote_ahead.take_if(|_| flaw == Some(Flaw::PrevoteForgotten));
        let doubted = self.reserves - u8::from(flaw == Some(Flaw::DoubtsTooFew));
        let after_last = last.map(|height| height + doubted);
        self.in_doubt = after_last.filter(|_| flaw != Some(Flaw::AgainAfterRestart));
        (self.written, self.ahead) = (self.synced, None);
    }

    pub fn wipe(&mut self) {
        let Self { sent, proposed, .. } = *self;
        *self = Self {
            fence: Fence::Forgotten,
            sent,
            proposed,
            was_wiped: true,
            ..Self::reserving(self.reserves)
        };
    }

    pub fn rejoin(&mut self, fence: u8) {
        self.fence = Fence::Above(fence);
    }
}
