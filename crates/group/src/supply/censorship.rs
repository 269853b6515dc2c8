//! Noticing what the leader leaves out. An overdue input is passed to the whole group, and a leader
//! that leaves it out again is censoring.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use super::{Room, Supply, pool::Entry};
use crate::{Message, Path, turn::Turn};

/// The most of one agency's commands that is passed on after one block.
const RELAY_BYTES_MAX: usize = 512 << 10;

/// How long an input has waited for the present leader.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    since: Moment,
    relayed: bool,
}

impl From<Moment> for Wait {
    fn from(since: Moment) -> Self {
        Self { since, relayed: false }
    }
}

/// What one block's omissions amount to.
pub(super) struct Review {
    /// An input that came after this may simply have missed the block.
    cutoff: Moment,
    now: Moment,
    censored: bool,
}

impl Review {
    /// Notes that an input was left out, and returns whether to pass it to the group. The first
    /// time, the leader may not have had it. The second time, we gave it to the leader ourselves.
    pub fn left_out(&mut self, wait: &mut Wait) -> bool {
        let overdue = wait.since < self.cutoff;
        if overdue {
            self.censored |= wait.relayed;
            *wait = Wait { since: if wait.relayed { wait.since } else { self.now }, relayed: true };
        }
        overdue
    }
}

impl Supply {
    /// A new leader answers for nothing that happened before its term.
    pub fn begin_term(&mut self, now: Moment) {
        let batches =
            self.inboxes.iter_mut().flat_map(|inbox| &mut inbox.batches).map(|(_, wait)| wait);
        let commands = self.pool.entries.iter_mut().map(|entry| &mut entry.wait);
        let forks = self.forks.values_mut().map(|(_, wait)| wait);
        batches
            .chain(commands)
            .chain(forks)
            .chain(self.rejoins.wait())
            .for_each(|wait| *wait = Wait::from(now));
    }

    /// Whether the leader's block, which came at `arrived`, is unfair. Overdue inputs go to the
    /// whole group, since deposing takes f+1, and go before our vote does: so a leader that needed
    /// our vote has them when it builds its next block.
    pub fn is_censored(&mut self, turn: &mut Turn, block: &Block, arrived: Moment) -> bool {
        let Some(room) = Room::used_by(&turn.me.world, &self.accounts, block) else { return true };
        // They would use up their agency's room, and so excuse leaving out its new commands.
        if self.pool.has_repeats(&block.inputs) {
            return true;
        }
        let mut review =
            Review { cutoff: arrived - turn.allowance(), now: turn.now, censored: false };
        let overdue = self.rejoins.review(&mut review, &block.inputs);
        let mut relays = Vec::from_iter(overdue.map(Message::Rejoin));
        relays.extend(self.overdue_forks(&mut review, block));
        relays.extend(self.overdue_batches(&mut review, block, &room, turn.me.region));
        relays.extend(self.overdue_commands(&mut review, block, &room, &turn.me.world));
        if !relays.is_empty() {
            turn.took(Path::InputRelayed);
        }
        relays.into_iter().for_each(|message| turn.tell_group(message));
        review.censored
    }

    fn overdue_forks(&mut self, review: &mut Review, block: &Block) -> Vec<Message> {
        let mut relays = Vec::new();
        for (forked, (fork, wait)) in &mut self.forks {
            let taken = block.inputs.ticks.iter().any(|tick| tick.forks.contains(forked));
            if !taken && review.left_out(wait) {
                relays.push(Message::Evidence(fork.clone()));
            }
        }
        relays
    }

    fn overdue_batches(
        &mut self,
        review: &mut Review,
        block: &Block,
        room: &Room,
        region: RegionId,
    ) -> Vec<Message> {
        let mut relays = Vec::new();
        for inbox in &mut self.inboxes {
            let in_block = block.inputs.ticks.iter().flat_map(|tick| &tick.batches);
            let taken = in_block.filter(|(from, _)| *from == inbox.neighbour).count();
            let left = inbox.batches.iter_mut().skip(taken);
            let fitted = left.take_while(|(batch, _)| {
                room.fits_batch(block.header.last_tick, inbox.neighbour, batch)
            });
            if fitted.fold(false, |overdue, (_, wait)| review.left_out(wait) | overdue) {
                relays.extend(inbox.parcel(region).map(Message::Parcel));
            }
        }
        relays
    }

    fn overdue_commands(
        &mut self,
        review: &mut Review,
        block: &Block,
        room: &Room,
        world: &World,
    ) -> Vec<Message> {
        let in_block = block.inputs.ticks.iter().flat_map(|tick| &tick.commands);
        let taken: BTreeSet<_> = in_block.map(Hashed::hash).collect();
        let (mut relays, mut relayed_bytes) = (Vec::new(), BTreeMap::<AgencyId, usize>::new());
        for Entry { signed, wait, .. } in &mut self.pool.entries {
            let commands = &signed.commands;
            if taken.contains(&commands.hash()) {
                continue;
            }
            let bytes = relayed_bytes.entry(commands.agency).or_default();
            let tick = block.header.last_tick.min(commands.last_tick());
            let fitted = room.fits_commands(world, tick, commands);
            if fitted && *bytes < RELAY_BYTES_MAX && review.left_out(wait) {
                *bytes += commands.size();
                relays.push(Message::Commands(signed.clone()));
            }
        }
        relays
    }
}
