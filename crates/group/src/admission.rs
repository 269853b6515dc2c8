//! Decides when a replica that has just started may answer clients, and when it may vote.
//!
//! The replica first hears from 2f mates and catches up with them. It waits a moment for the other
//! mates too, since one of them may know that its disk is old. If it has forgotten its votes,
//! it waits for the group to commit a fresh nonce of its own, and then one more block,
//! for which it may have prevoted ahead. It votes only above that. If it only doubts its disk,
//! it does the same, and meanwhile casts doubtful votes. If its operator has trusted the disk, it
//! meanwhile votes in full, but only after f+1 mates that remember. `lab/spec/` checks these rules.

use std::collections::BTreeSet;

use baton_protocol::*;

use crate::{
    effect::{Effect, Fence, LogRecord, Path},
    mempool::ready,
    message::Message,
    tuning::LAST_MATES_AWAITED,
    turn::Turn,
};

pub(crate) struct Admission {
    fence: Fence,
    nonce: Hash,
    pub is_nonce_committed: bool,
    /// Whether no tick is near, so that the group makes only the blocks that it is asked for.
    pub is_idle: bool,
    /// The mates that have said that they remember their votes, and whether they are more than f.
    survivors: BTreeSet<Seat>,
    is_backed: bool,
    replied: BTreeSet<Seat>,
    /// The height to catch up to: the highest that had been proven when the first 2f replies came.
    target: Height,
    /// When the last of those replies came.
    replied_at: Moment,
    caught_up: bool,
    next_try: Moment,
}

impl Admission {
    /// `nonce` must never have been used before.
    pub fn new(fence: Fence, nonce: Hash) -> Self {
        Self {
            fence,
            nonce,
            is_nonce_committed: false,
            is_idle: false,
            survivors: BTreeSet::new(),
            is_backed: false,
            replied: BTreeSet::new(),
            target: Height(0),
            replied_at: Moment(0),
            caught_up: false,
            next_try: Moment(0),
        }
    }

    pub fn fence(&self) -> Fence {
        self.fence
    }

    pub fn standing(&self) -> Standing {
        match self.fence {
            _ if !self.caught_up => Standing::CatchingUp,
            _ if self.votes_above().is_none() => Standing::Rejoining,
            Fence::Doubted(_) => Standing::Doubtful,
            _ => Standing::Voting,
        }
    }

    pub fn may_vote_at(&self, height: Height) -> bool {
        self.caught_up && self.votes_above().is_some_and(|fence| height > fence)
    }

    fn votes_above(&self) -> Option<Height> {
        self.fence.votes_above(self.is_backed)
    }

    /// Whether the disk surely has all its votes. A mate may show otherwise until we have caught up.
    pub fn remembers(&self) -> bool {
        self.caught_up && !self.must_rejoin()
    }

    /// If the disk is only trusted, the mates whose votes it follows.
    pub fn guides(&self) -> Option<&BTreeSet<Seat>> {
        matches!(self.fence, Fence::Trusted(_)).then_some(&self.survivors)
    }

    pub fn on_survivor(&mut self, turn: &Turn, seat: Seat) {
        self.survivors.insert(seat);
        self.is_backed = self.survivors.len() > turn.me.world.f();
    }

    /// What we wait for the group to commit. A trusted disk asks until it has rejoined, since the
    /// answers tell it whom it may follow. So does any in a pause, for the block that must follow its nonce.
    pub fn request(&self, seat: Seat) -> Option<Rejoin> {
        let is_asking = self.guides().is_some()
            || (self.must_rejoin() && (self.is_idle || !self.is_nonce_committed));
        (self.caught_up && is_asking).then_some(Rejoin { seat, nonce: self.nonce })
    }

    pub fn forget(&mut self, turn: &mut Turn, nonce: Hash) {
        *self = Self::new(Fence::Forgotten, nonce);
        turn.outbox.log(LogRecord::Fence(self.fence));
        turn.outbox.took(Path::VotesForgotten);
    }

    /// Forgets the mates' replies, because the height that they showed was forged.
    pub fn ask_again(&mut self) {
        self.replied.clear();
    }

    /// A mate has said where it is. `proven` is the highest height that any mate has proven.
    /// A seat counts once, even while it changes hands.
    pub fn on_reply(&mut self, turn: &Turn, from: ServerId, seat: Seat, proven: Height) {
        let is_wanted = self.replied.len() < 2 * turn.me.world.f() && seat != turn.me.seat;
        if is_wanted && turn.peers.has_greeted(from) {
            self.replied.insert(seat);
            (self.target, self.replied_at) = (proven, turn.now);
        }
    }

    pub fn on_commit(&mut self, turn: &mut Turn, height: Height, inputs: &Inputs) {
        let ours = Rejoin { seat: turn.me.seat, nonce: self.nonce };
        if self.must_rejoin() && self.is_nonce_committed {
            self.fence = Fence::Above(height);
            turn.outbox.log(LogRecord::Fence(self.fence));
            turn.outbox.took(Path::Rejoined);
            if inputs.ticks.is_empty() {
                turn.outbox.took(Path::RejoinedWithoutTicks);
            }
        }
        self.is_nonce_committed |= inputs.rejoins.contains(&ours);
    }

    fn must_rejoin(&self) -> bool {
        !matches!(self.fence, Fence::Above(_))
    }

    /// Whether every mate that can be reached has had its chance to show that our disk is old. The
    /// first 2f to answer may be f liars, and f that have missed our last votes.
    fn has_heard_all(&self, turn: &mut Turn) -> bool {
        turn.me.mates.iter().all(|mate| turn.peers.has_greeted(*mate))
            || turn.timer.wait_until(self.replied_at + LAST_MATES_AWAITED)
    }

    /// `height` is the replica's own, if it has a state at all.
    pub fn advance(&mut self, turn: &mut Turn, height: Option<Height>) {
        let heard_enough = self.replied.len() >= 2 * turn.me.world.f();
        if !self.caught_up && heard_enough && height.is_some_and(|height| height >= self.target) {
            self.caught_up = self.fence.votes_above(true).is_none() || self.has_heard_all(turn);
        }
        if !heard_enough && turn.timer.wait_to_retry(&mut self.next_try) {
            turn.outbox.tell_group(Message::Head { commit: None, ask: true });
        }
        if let Some(rejoin) = self.request(turn.me.seat)
            && turn.timer.wait_to_retry(&mut self.next_try)
        {
            let may_vote = self.fence.votes_above(true).is_some();
            let message = if may_vote { Message::Doubt } else { Message::Rejoin };
            turn.outbox.tell_group(message(rejoin));
        }
        if self.standing() == Standing::Voting
            && turn.me.is_learner()
            && turn.timer.wait_to_retry(&mut self.next_try)
        {
            let (region, newest) = (turn.me.region, turn.me.world.edition());
            turn.outbox.emit(Effect::Sign(ready(region, newest.roster_since(region))));
        }
    }
}
