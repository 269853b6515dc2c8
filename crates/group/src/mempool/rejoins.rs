//! Requests to rejoin that wait for a block.
//!
//! The requests are not signed, so we keep one for each mate: its own, or one that it forwards. A
//! block has room for them all, and no liar can displace what an honest mate has given the leader.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use super::wait::{Review, Wait};
use crate::{
    member::{Member, Role},
    turn::Turn,
};

#[derive(Default)]
pub(crate) struct Rejoins {
    /// Each request under its sender, with the time when it first came.
    waiting: BTreeMap<Role, (Rejoin, Moment)>,
    /// The senders that vote while their own request waits.
    doubters: BTreeSet<Role>,
    /// Our own, for the blocks that we build. Our mates see to it that other leaders take it.
    pub ours: Option<Rejoin>,
    /// The one request that we will blame the leader for leaving out, until a block holds it.
    backed: Option<(Rejoin, Wait)>,
    /// The oldest that the last block left out, if that had no ticks.
    overdue: Option<Rejoin>,
}

impl Rejoins {
    pub fn add(&mut self, now: Moment, from: Role, rejoin: Rejoin) {
        if self.waiting.get(&from).is_none_or(|(held, _)| *held != rejoin) {
            self.waiting.insert(from, (rejoin, now));
            self.doubters.remove(&from);
        }
    }

    pub fn add_doubt(&mut self, now: Moment, from: Role, rejoin: Rejoin) {
        self.add(now, from, rejoin);
        self.doubters.insert(from);
    }

    /// Whether the seat has itself asked to rejoin, and may not vote until then.
    pub fn is_asking(&self, seat: Seat) -> bool {
        self.waiting.get(&Role::Mate(seat)).is_some_and(|(rejoin, _)| rejoin.seat == seat)
            && !self.doubters.contains(&Role::Mate(seat))
    }

    /// Whether the seat has asked to rejoin, and so have f others that may not vote. The group then goes on
    /// only if an operator trusts a disk, which may contradict the votes that it has forgotten.
    pub fn may_be_trusted(&self, seat: Seat, f: usize) -> bool {
        let others = self.waiting.keys().filter(|from| **from != Role::Mate(seat));
        let lost = others.filter(|from| matches!(from, Role::Mate(it) if self.is_asking(*it)));
        self.waiting.get(&Role::Mate(seat)).is_some_and(|(rejoin, _)| rejoin.seat == seat)
            && lost.count() >= f
    }

    /// More wait than fit only while seats change hands. The rest go in the next block.
    pub fn for_block(&self, me: &Member, taken: &[Rejoin]) -> Vec<Rejoin> {
        let theirs =
            self.waiting.values().map(|(it, _)| *it).filter(|it| Some(*it) != self.overdue);
        let all = self.overdue.or(self.ours).into_iter().chain(theirs);
        all.filter(|it| !taken.contains(it)).take(me.world.group_size()).collect()
    }

    fn first_hand(&self) -> impl Iterator<Item = (Role, (Rejoin, Moment))> {
        let all = self.waiting.iter().map(|(from, held)| (*from, *held));
        all.filter(|(from, (rejoin, _))| Some(rejoin.seat) == from.seat())
    }

    fn oldest(&self) -> Option<(Rejoin, Moment)> {
        self.first_hand().map(|(_, held)| held).min_by_key(|(_, since)| *since)
    }

    /// Those whose own requests wait, which may include us.
    pub fn askers(&self) -> impl Iterator<Item = Role> {
        self.first_hand().map(|(from, _)| from).chain(self.ours.map(|it| Role::Mate(it.seat)))
    }

    pub fn overdue(&self) -> Option<Rejoin> {
        self.overdue
    }

    pub fn on_commit(&mut self, inputs: &Inputs) {
        self.waiting.retain(|_, (rejoin, _)| !inputs.rejoins.contains(rejoin));
        self.backed.take_if(|(rejoin, _)| inputs.rejoins.contains(rejoin));
        self.overdue = self.oldest().filter(|_| inputs.ticks.is_empty()).map(|(rejoin, _)| rejoin);
    }

    pub(super) fn wait(&mut self) -> Option<&mut Wait> {
        self.backed.as_mut().map(|(_, wait)| wait)
    }

    /// Returns the request to pass to the group, if the leader's block leaves out one that is overdue.
    pub(super) fn review(
        &mut self,
        turn: &mut Turn,
        review: &mut Review,
        inputs: &Inputs,
    ) -> Option<Rejoin> {
        if self.backed.is_none() {
            self.backed = self.oldest().map(|(rejoin, since)| (rejoin, Wait::Since(since)));
        }
        let (rejoin, wait) = self.backed.as_mut()?;
        (!inputs.rejoins.contains(rejoin) && review.left_out(turn, (wait, 0), |_| true))
            .then_some(*rejoin)
    }
}
