//! How long the group has taken over each height, whether or not we took part in it.
//!
//! A leader answers for its region's lag, and not for ours. We may fall behind for reasons of our own,
//! but a lying leader can leave us out too. So what counts is when we learn that a height is decided,
//! which our mates' votes tell us however far behind we are.

use std::{collections::BTreeMap, mem, ops::Range};

use baton_protocol::*;

use crate::turn::Turn;

pub(super) struct Progress {
    /// The height that each mate has committed, going by its last vote.
    committed: BTreeMap<Seat, Height>,
    /// When the wait for the height before ours ended.
    last_ended: Moment,
    wait: Wait,
}

/// What we have seen of the group's wait for our height.
#[derive(Default)]
enum Wait {
    /// It was over before we got to this height, or we have yet to look.
    #[default]
    Unseen,
    Lasting,
    Decided(Moment),
}

impl Progress {
    pub fn new(now: Moment) -> Self {
        Self { committed: BTreeMap::new(), last_ended: now, wait: Wait::Unseen }
    }

    /// Takes a mate's own vote. Only a precommit waits for the commit of the height before.
    pub fn on_vote(&mut self, SignedVote { vote, seat, .. }: &SignedVote) {
        let in_flight = if vote.kind == VoteKind::Precommit { 1 } else { 2 };
        self.committed.insert(*seat, vote.height.minus(in_flight));
    }

    /// Looks whether our `height` is decided. A commit may have `proven` that, or else f+1 mates must
    /// have gone on from it.
    pub fn observe(&mut self, turn: &Turn, height: Height, proven: Option<Height>) {
        let gone_on = self.committed.values().filter(|it| **it >= height).count();
        match (&self.wait, proven >= Some(height) || gone_on > turn.me.world.f()) {
            (Wait::Unseen, false) => self.wait = Wait::Lasting,
            (Wait::Lasting, true) => self.wait = Wait::Decided(turn.now),
            _ => {}
        }
    }

    /// Our height ends. Returns the time in which we saw the group wait for it. That goes on for a step
    /// after it is decided, which the replicas that were left out need to fetch it.
    pub fn end_height(&mut self, turn: &Turn) -> Range<Moment> {
        let wait = match mem::take(&mut self.wait) {
            Wait::Unseen => self.last_ended..self.last_ended,
            Wait::Lasting => self.last_ended..turn.now,
            Wait::Decided(at) => self.last_ended..turn.now.min(at + turn.timeouts.step()),
        };
        self.last_ended = wait.end;
        wait
    }
}
