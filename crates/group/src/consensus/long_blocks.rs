//! Waiting for the inputs of a long block, so that they cross our link only once.
//!
//! An agency's quotas bound one copy of what it puts in blocks, and a link is sized for that. But
//! long inputs can take longer to come than the group takes to go on without us. If we then asked
//! for the block again, the copies would fill our link, and every later block would be late too.

use baton_protocol::*;

use super::Consensus;
use crate::{
    catch_up::Gap,
    crew_block::CrewHeader,
    member::{Member, Recipients, Role},
    message::{CrewOutline, Decided, size_of_inputs},
    patch::Patch,
    tuning::{HEIGHTS_BEHIND, HEIGHTS_OF_A_RESTART, UNASKED_BYTES_MAX},
    turn::{Turn, longest_wait},
};

/// Only its builder's word tells a block's size. Any other counts as long, unless it names no input.
pub(super) fn is_long(proposed: &CrewOutline) -> bool {
    let mut outlines = proposed.parts.iter().map(|part| &part.outline);
    proposed.bytes as usize > UNASKED_BYTES_MAX
        && outlines.any(|it| it.commands().next().is_some() || it.batches().next().is_some())
}

impl Consensus {
    /// A mate has asked for our head, as it does when its height is overdue.
    pub fn on_mate_overdue(&mut self, seat: Seat) {
        self.overdue_mates.insert(seat);
    }

    /// Notes a mate's own vote for a block. The vote set cannot tell of it, since that drops the votes
    /// beyond a quorum. It is not verified, because a liar could as well have asked for nothing.
    pub(super) fn note_voter(&mut self, signed: &SignedVote) {
        if signed.vote.value.is_some() {
            let height = self.voted_at.entry(signed.seat).or_default();
            if *height > Height(0) && signed.vote.height.since(*height) > HEIGHTS_OF_A_RESTART {
                self.returned_at.insert(signed.seat, signed.vote.height);
            }
            *height = signed.vote.height.max(*height);
        }
    }

    /// Whether this mate has voted for a block at our height, or a later one.
    pub fn has_voted(&self, me: &Member, mate: ServerId) -> bool {
        let voted_at =
            me.role_of(mate).and_then(Role::seat).and_then(|seat| self.voted_at.get(&seat));
        voted_at.is_some_and(|height| *height >= self.height())
    }

    /// The leader, and the mates that are not known to have fallen behind. One that has judges no block
    /// and fetches each whole, so to forward it inputs would only fill the link by which it catches up.
    pub(super) fn voters(&self, me: &Member) -> Recipients {
        let keeps_up = |seat: Seat| {
            let voted_at = self.voted_at.get(&seat);
            seat == self.leader()
                || voted_at.is_none_or(|it| it.plus(HEIGHTS_BEHIND) >= self.height())
        };
        let seat_of = |mate: &ServerId| me.role_of(*mate).and_then(Role::seat);
        me.mates.iter().copied().filter(|mate| seat_of(mate).is_some_and(keeps_up)).collect()
    }

    /// Checks the size that this height's block was said to have. A builder that calls its long blocks
    /// short would have us ask every mate for each, so it is not believed again.
    pub fn check_size(&mut self, me: &Member, index: usize, Decided { commit, inputs }: &Decided) {
        let header = &commit.header;
        let has_it = |it: &&CrewOutline| it.parts.get(index).is_some_and(|it| it.header == *header);
        let size = || size_of_inputs(&me.world, header, inputs);
        let said = self.vote_set.outlines().find(has_it).filter(|it| (it.bytes as usize) < size());
        let builder = said.map(|it| me.server_at(self.builder_of(&it.header)));
        self.understaters.extend(builder);
    }

    /// A block names its builder, unless that is the leader and hands over.
    pub(super) fn builder_of(&self, header: &CrewHeader) -> Seat {
        let first = self.vote_set.proposal(Round(0));
        first.filter(|it| it.vote.value == Some(header.hash())).map_or(header.leader, |it| it.seat)
    }

    pub fn gap(&self, turn: &mut Turn, patch: &Patch) -> Gap {
        Gap {
            bytes: self.assembly.as_ref().map_or(0, |it| it.proposed.bytes as usize),
            is_closing: self.expects_inputs(turn, patch),
            is_urgent: self.is_group_held_up(turn),
        }
    }

    fn is_group_held_up(&self, turn: &Turn) -> bool {
        self.overdue_mates.len() > turn.me.world.f()
    }

    /// Whether this block is long, and we can afford to go on waiting for it.
    pub(super) fn can_wait_for(&self, turn: &mut Turn, value: Hash) -> bool {
        self.vote_set.outline(value).is_some_and(|(proposed, arrived)| {
            is_long(proposed)
                && !self.is_group_held_up(turn)
                && !turn.timer.wait_until(*arrived + longest_wait(turn.me))
        })
    }

    /// Whether all that we lack of a long block is probably on its way, so that it is too soon to
    /// fetch the block. Batches come unasked, but only while we keep up with their streams.
    fn expects_inputs(&self, turn: &mut Turn, patch: &Patch) -> bool {
        let Some(assembly) = &self.assembly else { return false };
        let has_kept_up = self.last_vote_set.decision().and_then(|it| it.value);
        let has_kept_up = has_kept_up.is_some_and(|it| self.last_vote_set.block(it).is_some());
        let is_coming = assembly.unfinished(patch).all(|(part, mempool)| {
            part.lacks_inputs()
                && part.has_asked_for_its_commands(mempool)
                && (has_kept_up || part.has_its_batches())
        });
        is_coming && self.can_wait_for(turn, assembly.value())
    }
}
