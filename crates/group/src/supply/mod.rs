//! The proven inputs that wait to enter a block. Every replica keeps them, not only the leader:
//! a replica votes only for inputs that it holds, and notices those that the leader leaves out.

mod inbox;
mod pool;
mod rejoins;
mod room;

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;
use baton_region::Region;
pub(crate) use inbox::{Inbox, split_for_parcel};
use pool::Pool;
use rejoins::Rejoins;
use room::Room;

use crate::{turn::Turn, *};

/// The most of one agency's commands that is passed on after one block.
const RELAY_BYTES_MAX: usize = 512 << 10;
const WANTED_MAX: usize = 1_024;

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
struct Review {
    /// An input that came after this may simply have missed the block.
    cutoff: Moment,
    now: Moment,
    censored: bool,
}

impl Review {
    /// Notes that an input was left out, and returns whether to pass it to the group. The first
    /// time, the leader may not have had it. The second time, we gave it to the leader ourselves.
    fn left_out(&mut self, wait: &mut Wait) -> bool {
        let overdue = wait.since < self.cutoff;
        if overdue {
            self.censored |= wait.relayed;
            *wait = Wait { since: if wait.relayed { wait.since } else { self.now }, relayed: true };
        }
        overdue
    }
}

pub(crate) struct Supply {
    /// One for each border that is not frozen.
    pub inboxes: Vec<Inbox>,
    pub pool: Pool,
    forks: BTreeMap<RegionId, (Evidence, Wait)>,
    pub rejoins: Rejoins,
}

impl Supply {
    pub fn new(me: &Member, region: &Region) -> Self {
        let borders = me.neighbours().iter().filter_map(|neighbour| region.border(*neighbour));
        let inboxes = borders
            .filter(|border| !border.frozen)
            .map(|border| Inbox::new(border.neighbour, border.consumed));
        Self {
            inboxes: inboxes.collect(),
            pool: Pool::default(),
            forks: BTreeMap::new(),
            rejoins: Rejoins::default(),
        }
    }

    pub fn inbox(&mut self, neighbour: RegionId) -> Option<&mut Inbox> {
        self.inboxes.iter_mut().find(|inbox| inbox.neighbour == neighbour)
    }

    /// Stops reading a neighbour that has forked, and waits for the group to freeze the border.
    pub fn add_fork(&mut self, now: Moment, fork: &Evidence) {
        if self.inbox(fork.region()).is_some() {
            self.inboxes.retain(|inbox| inbox.neighbour != fork.region());
            self.forks.insert(fork.region(), (fork.clone(), Wait::from(now)));
        }
    }

    pub fn on_commit(&mut self, region: &Region, inputs: &Inputs) {
        self.inboxes.retain_mut(|inbox| {
            let open = region.border(inbox.neighbour).filter(|border| !border.frozen);
            open.map(|border| inbox.consume_to(border.consumed)).is_some()
        });
        self.forks
            .retain(|neighbour, _| region.border(*neighbour).is_some_and(|border| !border.frozen));
        self.pool.on_commit(region.tip().tick, inputs);
        self.rejoins.on_commit(inputs);
    }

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

    /// The inputs for these ticks: all that fits, each at the first tick that may take it.
    pub fn build(&self, world: &World, first: Tick, last: Tick) -> Inputs {
        let mut room = Room::default();
        let mut waiting: Vec<_> =
            self.pool.entries.iter().map(|entry| &entry.signed.commands).collect();
        let mut streams: Vec<_> = self
            .inboxes
            .iter()
            .map(|inbox| (inbox.neighbour, inbox.batches.iter().peekable()))
            .collect();
        let fill = |tick: Tick| {
            let mut inputs = TickInputs::default();
            waiting.retain(|commands| {
                let fits = room.fits_commands(world, tick, commands);
                if fits {
                    room.take_commands(tick, commands);
                    inputs.commands.push((*commands).clone());
                }
                !fits
            });
            // One batch from each border in turn, so that a stampede cannot shut out the others.
            loop {
                let before = inputs.batches.len();
                for (neighbour, stream) in &mut streams {
                    if let Some((batch, _)) =
                        stream.next_if(|(batch, _)| room.fits_batch(tick, batch))
                    {
                        room.take_batch(batch);
                        inputs.batches.push((*neighbour, batch.clone()));
                    }
                }
                if inputs.batches.len() == before {
                    return inputs;
                }
            }
        };
        let mut ticks: Vec<_> = (first.0..=last.0).map(Tick).map(fill).collect();
        ticks[0].forks.extend(self.forks.keys());
        Inputs { ticks, rejoins: self.rejoins.waiting() }
    }

    /// The inputs of a valid block for which we hold no proof, if there are any.
    pub fn unproven(&self, inputs: &Inputs) -> Option<Want> {
        let mut want = Want::default();
        let mut taken = vec![0; self.inboxes.len()];
        for tick in &inputs.ticks {
            want.forks.extend(tick.forks.iter().filter(|forked| !self.forks.contains_key(forked)));
            for (from, batch) in &tick.batches {
                let next =
                    self.inboxes.iter().zip(&mut taken).find(|(inbox, _)| inbox.neighbour == *from);
                let held = next.and_then(|(inbox, taken)| {
                    inbox.batches.get(std::mem::replace(taken, *taken + 1))
                });
                if held.is_none_or(|(held, _)| held != batch) && !want.borders.contains(from) {
                    want.borders.push(*from);
                }
            }
            let unknown = tick.commands.iter().filter(|commands| !self.pool.knows(commands));
            want.commands.extend(unknown.map(Hashed::hash));
        }
        // A liar's block must not make us flood our mates. What is left out is asked for next time.
        want.commands.truncate(WANTED_MAX);
        (want != Want::default()).then_some(want)
    }

    pub fn answer(&self, turn: &mut Turn, to: ServerId, want: &Want) -> Result<(), ProofError> {
        let borders = want.forks.len().max(want.borders.len());
        if want.commands.len() > WANTED_MAX || borders > turn.me.neighbours().len() {
            return Err(ProofError::WrongContent);
        }
        let region = turn.me.region;
        let forks = self.forks.iter().filter(|(forked, _)| want.forks.contains(forked));
        let inboxes = self.inboxes.iter().filter(|inbox| want.borders.contains(&inbox.neighbour));
        forks
            .map(|(_, (fork, _))| Message::Evidence(fork.clone()))
            .chain(inboxes.filter_map(|inbox| inbox.parcel(region)).map(Message::Parcel))
            .chain(self.pool.find(&want.commands).cloned().map(Message::Commands))
            .for_each(|message| turn.tell(to, message));
        Ok(())
    }

    /// Whether the leader's block, which came at `arrived`, is unfair. Overdue inputs go to the
    /// whole group, since deposing takes f+1, and go before our vote does: so a leader that needed
    /// our vote has them when it builds its next block.
    pub fn is_censored(&mut self, turn: &mut Turn, block: &Block, arrived: Moment) -> bool {
        let Some(room) = Room::used_by(&turn.me.world, block) else { return true };
        // They would use up their agency's room, and so excuse leaving out its new commands.
        if self.pool.has_repeats(&block.inputs) {
            return true;
        }
        let (ticks, last_tick) = (&block.inputs.ticks, block.header.last_tick);
        let mut review =
            Review { cutoff: arrived - turn.allowance(), now: turn.now, censored: false };
        let overdue = self.rejoins.review(&mut review, &block.inputs);
        let mut relays = Vec::from_iter(overdue.map(Message::Rejoin));
        for (forked, (fork, wait)) in &mut self.forks {
            if !ticks.iter().any(|tick| tick.forks.contains(forked)) && review.left_out(wait) {
                relays.push(Message::Evidence(fork.clone()));
            }
        }
        for inbox in &mut self.inboxes {
            let taken = ticks
                .iter()
                .flat_map(|tick| &tick.batches)
                .filter(|(from, _)| *from == inbox.neighbour)
                .count();
            let left = inbox
                .batches
                .iter_mut()
                .skip(taken)
                .take_while(|(batch, _)| room.fits_batch(last_tick, batch));
            if left.fold(false, |overdue, (_, wait)| review.left_out(wait) | overdue) {
                relays.extend(inbox.parcel(turn.me.region).map(Message::Parcel));
            }
        }
        let taken: BTreeSet<_> =
            ticks.iter().flat_map(|tick| &tick.commands).map(Hashed::hash).collect();
        let mut relayed_bytes = BTreeMap::<AgencyId, usize>::new();
        for entry in self
            .pool
            .entries
            .iter_mut()
            .filter(|entry| !taken.contains(&entry.signed.commands.hash()))
        {
            let commands = &entry.signed.commands;
            let bytes = relayed_bytes.entry(commands.agency).or_default();
            let fitted =
                room.fits_commands(&turn.me.world, last_tick.min(commands.last_tick()), commands);
            if fitted && *bytes < RELAY_BYTES_MAX && review.left_out(&mut entry.wait) {
                *bytes += commands.size();
                relays.push(Message::Commands(entry.signed.clone()));
            }
        }
        if !relays.is_empty() {
            turn.took(Path::InputRelayed);
        }
        relays.into_iter().for_each(|message| turn.tell_group(message));
        review.censored
    }
}
