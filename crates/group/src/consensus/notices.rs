//! What the neighbouring chains are told of our prevotes.

use baton_protocol::{Vote, VoteKind};

use super::Consensus;
use crate::{crew_block::CrewBlock, patch::Patch};

impl Consensus {
    /// Our newest prevote, if it is for a block with ticks that is still undecided.
    pub fn last_prevote(&self, patch: &Patch) -> Option<(Vote, &CrewBlock)> {
        let (logged_votes, height) = (patch.logged_votes(), self.height());
        if let Some(prevote) = logged_votes.prevote_ahead_at(self.vote_set.edition, height.next()) {
            let block = &*self.ahead.as_ref()?.block;
            return (prevote.value == Some(block.header.hash())).then_some((prevote, block));
        }
        let prevote =
            logged_votes.votes_at(height).filter(|it| it.kind == VoteKind::Prevote).last()?;
        let (block, _) = self.vote_set.block(prevote.value?)?;
        block.header.has_ticks().then_some((prevote, block))
    }
}
