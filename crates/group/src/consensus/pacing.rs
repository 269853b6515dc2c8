//! What the pacemaker is told of the voting.

use std::ops::Range;

use baton_protocol::{Height, Moment, Round, Seat, SignedVote, Tick, VoteKind};

use super::Consensus;
use crate::{
    agreement::{VoteSet, Voter},
    crew_block::CrewHeader,
    member::Member,
    pacemaker::{Attendance, Pacemaker, RoundState},
    patch::Patch,
    tuning::HEIGHTS_RESERVED,
    turn::{Turn, Weight},
};

pub(super) struct OpenRound<'a> {
    pub me: &'a Member,
    pub consensus: &'a Consensus,
    pub patch: &'a Patch,
    pub voter: &'a Voter,
    pub checked: Option<Round>,
}

impl OpenRound<'_> {
    fn votes(&self) -> &VoteSet {
        &self.consensus.vote_set
    }
}

impl RoundState for OpenRound<'_> {
    fn height(&self) -> Height {
        self.votes().height
    }

    fn leader(&self) -> Seat {
        self.votes().leader
    }

    fn round(&self) -> Round {
        self.voter.round()
    }

    fn began(&self) -> Moment {
        self.voter.round_began()
    }

    fn timed_as(&self) -> Round {
        self.votes().proposal_timed_as(self.me, self.round())
    }

    fn has_proposal(&self) -> bool {
        self.votes().proposal(self.round()).is_some()
    }

    fn is_checked(&self) -> bool {
        self.checked == Some(self.round())
    }

    fn is_undecided(&self) -> bool {
        self.voter.awaits_proposal()
    }

    fn refusals(&self) -> usize {
        self.votes().count(&self.votes().vote(self.round(), VoteKind::Prevote, None))
    }

    fn has_voted(&self, seat: Seat) -> bool {
        self.votes().votes.iter().any(|held| held.seat == seat)
    }

    fn has_leader_declined(&self) -> bool {
        let nil = self.votes().vote(Round(0), VoteKind::Prevote, None);
        self.votes().votes.iter().any(|held| (held.seat, held.vote) == (self.leader(), nil))
    }

    fn leaders_outline(&self) -> Option<(&CrewHeader, Moment)> {
        let (proposed, came) =
            self.votes().outline(self.votes().proposal(Round(0))?.vote.value?)?;
        Some((&proposed.header, *came))
    }

    fn leaders_block(&self) -> Option<(&CrewHeader, Moment)> {
        let (block, came) = self.votes().block(self.votes().proposal(Round(0))?.vote.value?)?;
        Some((&block.header, *came))
    }

    fn lacks_commands(&self) -> bool {
        let mut unfinished =
            self.consensus.assembly.iter().flat_map(|it| it.unfinished(self.patch));
        unfinished.any(|(part, _)| part.has_its_batches())
    }

    fn replays_inputs(&self) -> bool {
        let mut unfinished =
            self.consensus.assembly.iter().flat_map(|it| it.unfinished(self.patch));
        unfinished.any(|(part, mempool)| part.is_stale(mempool))
    }

    fn sketched(&self, now: Moment) -> Option<Range<Moment>> {
        self.consensus.sketched(now)
    }

    fn next_tick(&self) -> Tick {
        self.patch.next_tick()
    }

    fn last_weight(&self) -> Weight {
        self.patch.weight()
    }

    fn was_free_ahead(&self) -> bool {
        self.consensus.last_vote_set.leader == self.leader() && self.patch.allowed_ahead()
    }

    fn is_rejoining(&self, seat: Seat) -> bool {
        self.patch.is_rejoining(seat)
    }
}

impl Consensus {
    /// Has the leader charged for how late this height is by now. A replica that only fetches the height
    /// charges nothing, since the lag is its own.
    pub fn hold_to_account(&self, turn: &mut Turn, patch: &Patch, pacemaker: &mut Pacemaker) {
        let Some(voting) = &self.voting else { return };
        let is_our_precommit =
            |it: &SignedVote| (it.seat, it.vote.kind) == (turn.me.seat, VoteKind::Precommit);
        let is_over =
            self.vote_set.decision().is_some() || self.vote_set.votes.iter().any(is_our_precommit);
        let state = voting.state(turn.me, self, patch);
        pacemaker.hold_to_account(turn, &state, self.height().plus(is_over.into()));
    }

    /// Each seat's, as of the height that has just ended.
    pub(super) fn attendance(&self, me: &Member) -> Vec<Attendance> {
        let (voters, wanted) = (self.voters(me), (VoteKind::Precommit, Some(self.last_value)));
        let of = |seat: Seat| {
            let mut own = self.last_vote_set.votes.iter().filter(|it| it.seat == seat);
            if !voters.contains(&me.server_at(seat)) {
                Attendance::Absent
            } else if self
                .returned_at
                .get(&seat)
                .is_some_and(|it| self.height().since(*it) < HEIGHTS_RESERVED)
            {
                Attendance::Returning
            } else if own
                .any(|it| (it.vote.kind, it.vote.value) == wanted && !it.seal.is_doubtful())
            {
                Attendance::Prompt
            } else {
                Attendance::Tardy
            }
        };
        (0..me.world.group_size() as u8).map(Seat).map(of).collect()
    }
}
