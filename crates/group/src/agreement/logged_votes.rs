//! All that a replica must remember across a crash: what it signed at its newest height, its
//! lock, and its prevote for the height after if it cast that ahead.
//!
//! Every vote is synced to disk before it is sent, with one exception. A leader may send its
//! proposal for round 0 at once if one of its votes at the last few heights is on disk, so a hiccup
//! of its disk delays no block. That vote reserves the proposal's slot: after a crash the replica
//! assumes that it has already proposed there, and lets the next seat propose instead.

use std::{mem, sync::Arc};

use baton_protocol::*;

use super::{LoneLock, backing::Backing, is_proposal};
use crate::{
    effect::{Effect, LogRecord},
    tuning::HEIGHTS_RESERVED,
    turn::Turn,
};

#[derive(Clone, Debug, Default)]
pub struct LoggedVotes {
    pub(crate) height: Height,
    pub(crate) votes: Vec<Vote>,
    pub(crate) lock: Option<(Arc<Block>, Arc<Certificate>)>,
    /// How an older format precommitted in round 0, if without a polka. It stays if a later lock replaces that one.
    pub(crate) lone: Option<Box<LoneLock>>,
    pub(crate) heard: Vec<SignedVote>,
    pub(crate) backing: Backing,
    /// Our prevote at the next height, which had not begun.
    ahead: Option<Vote>,
    /// The height of our newest vote which is known to be on disk.
    on_disk: Option<Height>,
    /// The highest height at which we may have proposed in round 0, and left no trace in the log.
    in_doubt: Option<Height>,
    /// The height of the last proposal that we have made ahead since the restart.
    unlogged: Option<Height>,
    /// Our votes up to this height reserve nothing.
    rested: Option<Height>,
    /// Whether we have taken part in any height since the restart.
    has_voted: bool,
}

impl LoggedVotes {
    /// Applies one log record. Only the records of the newest height are kept.
    pub fn note(&mut self, record: &LogRecord) {
        let Some(height) = record.logged_height().filter(|height| *height >= self.height) else {
            return;
        };
        if height > self.height {
            // This does not end the present height, whose lock may yet be needed.
            if let LogRecord::PrevoteAhead(vote) = record {
                self.ahead = self.ahead.filter(|ahead| ahead.height > height).or(Some(*vote));
                return;
            }
            (self.height, self.lock, self.lone) = (height, None, None);
            self.votes.clear();
            self.heard.clear();
            let begun = self.ahead.take_if(|ahead| ahead.height <= height);
            let edition = record.logged_edition();
            self.votes
                .extend(begun.filter(|it| (it.height, Some(it.edition)) == (height, edition)));
        }
        match record {
            LogRecord::Vote(vote) | LogRecord::PrevoteAhead(vote) => self.add_vote(*vote),
            LogRecord::Lock { block, polka } => self.lock = Some((block.clone(), polka.clone())),
            LogRecord::LoneLock(lone) => self.lone = Some(lone.clone()),
            LogRecord::Heard(votes) => self.heard.clone_from(votes),
            LogRecord::Rest(_) => (self.rested, self.on_disk) = (Some(height), None),
            LogRecord::Commit { .. } | LogRecord::Fence(_) | LogRecord::OldRest(_) => {}
        }
    }

    /// Applies a new record, and has it appended to the log.
    pub(crate) fn log(&mut self, turn: &mut Turn, record: LogRecord) {
        self.note(&record);
        turn.outbox.log(record);
    }

    /// The same for this region's part of a block that its crew locks on.
    pub(crate) fn log_lock(&mut self, turn: &mut Turn, block: Arc<Block>, polka: Certificate) {
        let (region, record) =
            (block.header.region, LogRecord::Lock { block, polka: polka.into() });
        self.note(&record);
        turn.outbox.emit(Effect::Log(region, record));
    }

    /// Adds one of our votes, and drops those from before the last two rounds, which would
    /// otherwise pile up in a halted group. That is safe because a restart resumes in the newest
    /// round, and so cannot contradict them. Votes of the lock's round stay, because a mate may
    /// need them for a certificate.
    fn add_vote(&mut self, vote: Vote) {
        let locked = self.lock.as_ref().map(|(_, polka)| polka.round);
        let matters = |round| round >= vote.round.minus(1) || Some(round) == locked;
        self.votes.retain(|ours| *ours != vote && matters(ours.round));
        self.votes.push(vote);
    }

    /// The hash of the block that we are locked on, and its polka.
    pub(crate) fn locked(&self) -> Option<(Hash, &Certificate)> {
        let (part, polka) = self.lock.as_ref()?;
        Some((polka.vote(&part.header, VoteKind::Prevote).value?, polka))
    }

    /// Our lock, if it has no polka.
    pub(crate) fn lone_lock(&self) -> Option<&LoneLock> {
        let lacks_polka = self.lock.as_ref().is_some_and(|(_, polka)| polka.seals.is_empty());
        self.lone.as_deref().filter(|lone| lacks_polka && self.votes.contains(&lone.vote()))
    }

    /// Our lock, if it has one.
    pub(crate) fn polka_lock(&self) -> Option<(Hash, &Certificate)> {
        self.locked().filter(|(_, polka)| !polka.seals.is_empty())
    }

    /// The newest height that had begun when a vote was logged at it.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The newest height at which a vote was logged, which is the next if we have prevoted ahead.
    pub fn highest(&self) -> Height {
        self.ahead.map_or(self.height, |vote| vote.height)
    }

    pub(crate) fn votes_at(&self, height: Height) -> impl Iterator<Item = Vote> {
        self.votes.iter().copied().filter(move |vote| vote.height == height)
    }

    /// If its parent has lost to a block that adopts an amendment, that prevote names the old edition.
    /// Nobody counts it then, and its slot is not the height's, so we must prevote again.
    pub(crate) fn prevote_ahead_at(&self, edition: EditionId, height: Height) -> Option<Vote> {
        self.ahead.filter(|vote| (vote.edition, vote.height) == (edition, height))
    }

    /// Log records that reproduce this state. They give the same result whichever of the original
    /// records are still in the log before them.
    pub fn records(&self) -> impl Iterator<Item = LogRecord> {
        let lock = self.lock.clone().map(|(block, polka)| LogRecord::Lock { block, polka });
        let heard = (!self.heard.is_empty()).then(|| LogRecord::Heard(self.heard.clone()));
        let votes = self.votes.iter().copied().map(LogRecord::Vote);
        let rest = self.rested.filter(|rested| *rested == self.height).map(LogRecord::Rest);
        lock.into_iter()
            .chain(self.lone.clone().map(LogRecord::LoneLock))
            .chain(heard)
            .chain(votes)
            .chain(rest)
            .chain(self.ahead.map(LogRecord::PrevoteAhead))
    }

    /// Marks the reserved heights as ones where we may have proposed before the restart. Call it at
    /// start-up, once the whole log has been noted.
    pub(crate) fn recovered(mut self) -> Self {
        let reserved = if self.rested == Some(self.highest()) { 0 } else { HEIGHTS_RESERVED };
        let in_doubt = (self.highest() > Height(0)).then(|| self.highest().plus(reserved));
        self.backing.forget_up_to(in_doubt.unwrap_or_default());
        self.backing.recall_rest(self.rested.unwrap_or_default());
        Self { in_doubt, ..self }
    }

    /// Gives up the reserved slots after `tip`, if they are unused. A leader that is switched off in
    /// a pause can then propose when the world resumes, and so keeps the lead. And any replica can still
    /// say that it has backed nothing after that block's `last_tick`.
    pub(crate) fn rest(&mut self, turn: &mut Turn, tip: Height, last_tick: Tick) {
        if self.highest() <= tip
            && !self.backing.may_pass(last_tick)
            && tip > self.rested.unwrap_or_default()
            && !self.may_have_proposed(tip.next(), Round(0))
        {
            self.log(turn, LogRecord::Rest(tip));
        }
    }

    pub(crate) fn on_sealed(&mut self, vote: &Vote) {
        if matches!(vote.kind, VoteKind::Prevote | VoteKind::Precommit)
            && Some(vote.height) > self.rested
        {
            self.on_disk = self.on_disk.max(Some(vote.height));
        }
    }

    /// Whether the vote may be signed without waiting for the disk.
    pub(crate) fn has_reserved(&self, vote: &Vote) -> bool {
        let is_near = |on_disk| (1..=HEIGHTS_RESERVED).contains(&vote.height.since(on_disk));
        is_proposal(vote) && vote.round == Round(0) && self.on_disk.is_some_and(is_near)
    }

    /// We begin to vote at this height. If that is for the first time, and the log ends well before it, an
    /// operator may have vouched for a disk that lacks our proposals here and just above.
    pub(crate) fn on_voting(&mut self, height: Height) {
        if !mem::replace(&mut self.has_voted, true) && height > self.highest().next() {
            self.in_doubt = self.in_doubt.max(Some(height.plus(HEIGHTS_RESERVED)));
        }
    }

    /// Notes a proposal that is signed before it can be logged, so that no other takes its slot.
    pub(crate) fn note_unlogged(&mut self, proposal: &Vote) {
        assert!(self.has_reserved(proposal), "a crash would let us propose again");
        self.unlogged = Some(proposal.height);
    }

    /// This covers the lower heights too. A proposal that was made ahead is never logged if its
    /// round is skipped, and a crash can leave a later round's first record without its vote.
    pub(crate) fn may_have_proposed(&self, height: Height, round: Round) -> bool {
        round == Round(0) && Some(height) <= self.in_doubt.max(self.unlogged)
    }

    /// Whether we have signed anything in this vote's slot, that is, at its height, round and step.
    pub(crate) fn cover(&self, vote: &Vote) -> bool {
        self.votes.iter().any(|ours| ours.shares_slot_with(vote))
    }
}

impl LogRecord {
    /// The height until whose commit the record must be kept, if it is about voting.
    pub fn logged_height(&self) -> Option<Height> {
        match self {
            Self::Vote(vote) | Self::PrevoteAhead(vote) => Some(vote.height),
            Self::Lock { block, .. } => Some(block.header.height),
            Self::LoneLock(lone) => Some(lone.vote().height),
            Self::Rest(height) => Some(*height),
            Self::Heard(votes) => votes.first().map(|signed| signed.vote.height),
            Self::Commit { .. } | Self::Fence(_) | Self::OldRest(_) => None,
        }
    }

    fn logged_edition(&self) -> Option<EditionId> {
        match self {
            Self::Vote(vote) | Self::PrevoteAhead(vote) => Some(vote.edition),
            Self::Lock { block, .. } => Some(block.header.edition),
            Self::LoneLock(lone) => Some(lone.vote().edition),
            Self::Heard(votes) => votes.first().map(|signed| signed.vote.edition),
            Self::Commit { .. } | Self::Fence(_) | Self::OldRest(_) | Self::Rest(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prevote_that_was_cast_ahead_stands_only_if_its_height_has_its_edition() {
        let (height, round, kind) = (Height(5), Round(0), VoteKind::Prevote);
        let ahead = Vote {
            edition: EditionId::FIRST,
            region: RegionId(0),
            height,
            round,
            kind,
            value: None,
        };
        for (edition, stands) in [(EditionId::FIRST, true), (EditionId(1), false)] {
            let mut logged = LoggedVotes::default();
            logged.note(&LogRecord::PrevoteAhead(ahead));
            assert_eq!(logged.prevote_ahead_at(edition, height).is_some(), stands);
            logged.note(&LogRecord::Vote(Vote { edition, kind: VoteKind::Precommit, ..ahead }));
            assert_eq!(logged.votes.contains(&ahead), stands);
        }
    }

    #[test]
    fn a_restart_doubts_the_height_of_its_last_vote_and_all_that_the_vote_reserves() {
        let header = Header { height: Height(5), ..Header::default() };
        let mut logged = LoggedVotes::default();
        logged.note(&LogRecord::Vote(testing::Fixture::grid(1, 1, 1).certify(header).vote()));
        let logged = logged.recovered();
        let doubted = (5..50).filter(|it| logged.may_have_proposed(Height(*it), Round(0)));
        assert_eq!(Vec::from_iter(doubted), Vec::from_iter(5..=5 + HEIGHTS_RESERVED));
    }
}
