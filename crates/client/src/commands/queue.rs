//! One target's unanswered commands, and how many of them to send when.
//!
//! They are sent in order, each naming the one before. When one is turned away, so are all behind
//! it, so the queue starts again from its head. The less sure the queue is of the entity's place,
//! the fewer commands it sends, down to one probe a second. That matters because an entity can be
//! frozen with thousands waiting.
//!
//! A queue may send a list in each tick without waiting for answers. But if one list is lost, all
//! that follow it are answered `OutOfOrder`, and use up the agency's quota for nothing. So after
//! that answer it stops and waits: it sends one list, and no more until that one is answered.

use std::{collections::VecDeque, mem};

use baton_protocol::*;
use smallvec::SmallVec;

use super::places::{Basis, Place};
use crate::{
    locate::Reach,
    tuning::{
        CHASE_COPIES, EARLIER_OWNERS_MAX, FRESH_TICKS, PROBE_TICKS, PROMPT_TRIES, SEARCH_TICKS,
        SILENCE_DOUBLINGS_MAX, SILENCE_TICKS, SILENCE_TICKS_MAX, STOP_AND_WAIT_COMMANDS,
        TRIAL_WINDOW,
    },
};

/// The regions that a command was sent to, each with the tick that its newest copy aimed at.
#[derive(Default)]
pub(super) struct Copies {
    aims: SmallVec<[(RegionId, Tick); 2]>,
    count: u32,
}

impl Copies {
    /// The last tick at which each region could include a copy.
    pub fn last_ticks(&self) -> impl Iterator<Item = (RegionId, Tick)> {
        self.aims.iter().map(|(region, aim)| (*region, aim.plus(COMMANDS_LIFETIME_TICKS)))
    }

    /// The tick that the command was aimed at, if it was sent only once. Only then does an answer
    /// show whether it arrived in time.
    pub fn only_aim(&self) -> Option<Tick> {
        self.newest_aim().filter(|_| self.count == 1)
    }

    /// Whether the region's newest copy was aimed at this tick, or only just before it.
    pub fn is_fresh(&self, region: RegionId, tick: Tick) -> bool {
        let fresh = tick.minus(FRESH_TICKS)..=tick;
        self.aims.iter().any(|(to, aim)| *to == region && fresh.contains(aim))
    }

    fn newest_aim(&self) -> Option<Tick> {
        self.aims.last().map(|(_, aim)| *aim)
    }

    fn add(&mut self, region: RegionId, aim: Tick) {
        self.aims.retain(|(other, _)| *other != region);
        self.aims.push((region, aim));
        self.count = self.count.saturating_add(1);
    }
}

struct Pending {
    command: Command,
    copies: Copies,
}

pub(super) struct Queue {
    /// In order of number.
    pending: VecDeque<Pending>,
    /// How many of the first have been sent to the present place, and not turned away.
    in_flight: usize,
    pub place: Place,
    /// `misses` counts the times in a row that the queue was turned away, and `silences` the times
    /// that it went unanswered.
    misses: u32,
    silences: u32,
    /// Until this many more commands are answered, the queue keeps only one list in flight.
    stop_and_wait: u32,
    not_before: Tick,
    is_searching: bool,
    next_search: Option<Reach>,
}

impl Queue {
    pub fn new(place: Place) -> Self {
        Self {
            pending: VecDeque::with_capacity(1),
            in_flight: 0,
            place,
            misses: 0,
            silences: 0,
            stop_and_wait: 0,
            not_before: Tick(0),
            is_searching: false,
            next_search: None,
        }
    }

    pub fn push(&mut self, command: Command) {
        assert!(self.last_number() < Some(command.number), "a queue is in order of number");
        self.pending.push_back(Pending { command, copies: Copies::default() });
    }

    pub fn last_number(&self) -> Option<u64> {
        self.pending.back().map(|pending| pending.command.number)
    }

    pub fn copies(&self) -> impl Iterator<Item = (u64, &Copies)> {
        self.pending.iter().map(|pending| (pending.command.number, &pending.copies))
    }

    pub fn copies_of(&self, number: u64) -> &Copies {
        &self.pending[self.index_of(number)].copies
    }

    pub fn command_mut(&mut self, number: u64) -> &mut Command {
        let index = self.index_of(number);
        &mut self.pending[index].command
    }

    fn index_of(&self, number: u64) -> usize {
        let found = self.pending.binary_search_by_key(&number, |pending| pending.command.number);
        found.expect("a queued command is in its queue")
    }

    /// Removes a command that has had its final answer.
    pub fn remove(&mut self, number: u64) -> Copies {
        let index = self.index_of(number);
        self.in_flight -= usize::from(index < self.in_flight);
        (self.misses, self.silences) = (0, 0);
        self.stop_and_wait = self.stop_and_wait.saturating_sub(1);
        self.pending.remove(index).expect("it was found").copies
    }

    pub fn redirect(&mut self, place: Place) {
        if place.region != self.place.region {
            (self.in_flight, self.silences, self.not_before) = (0, 0, Tick(0));
        }
        self.place = place;
    }

    /// Ends any search and sends at full speed again, because the place has been confirmed.
    pub fn reassure(&mut self) {
        (self.misses, self.not_before) = (0, Tick(0));
        (self.is_searching, self.next_search) = (false, None);
    }

    pub fn is_searching(&self) -> bool {
        self.is_searching
    }

    /// The region that a crossing entity may yet be returned to, once it is slow to arrive.
    pub fn awaited_source(&self) -> Option<RegionId> {
        match self.place.basis {
            Basis::CrossingFrom(source) if self.misses > 0 => Some(source),
            _ => None,
        }
    }

    /// Handles a `TryAgain` answer by starting again from the head, perhaps after a pause or a
    /// search. Returns false, and does nothing, if the answer is to a copy that was already given
    /// up.
    pub fn on_obstacle(
        &mut self,
        number: u64,
        region: RegionId,
        tick: Tick,
        why: Obstacle,
    ) -> bool {
        let index = self.index_of(number);
        let is_sent = index < self.in_flight && region == self.place.region;
        if !is_sent || self.pending[index].copies.newest_aim() > Some(tick) {
            return false;
        }
        self.in_flight = 0;
        self.misses = self.misses.saturating_add(1);
        if why == Obstacle::OutOfOrder {
            self.stop_and_wait = STOP_AND_WAIT_COMMANDS;
        }
        let mut pause = if self.misses <= PROMPT_TRIES { 0 } else { PROBE_TICKS };
        if why == Obstacle::NotHere {
            // An entity that is crossing should arrive soon, so try a few times before searching.
            // The search is still needed in case it has come and gone unseen.
            let tries_per_search =
                if self.awaited_source().is_some() { PROMPT_TRIES + 1 } else { 1 };
            if self.misses.is_multiple_of(tries_per_search) {
                let is_first = self.misses == tries_per_search;
                self.next_search =
                    Some(if is_first { Reach::Around(region) } else { Reach::Everywhere });
                pause = pause.max(SEARCH_TICKS);
            }
        }
        self.not_before = tick.plus(pause);
        true
    }

    /// Ends the backoff if the region has since taken a later copy of ours without a wait, in tick
    /// `prompt`. That shows it to be no longer overloaded.
    pub fn forget_silences_before(&mut self, prompt: Tick) {
        let aim = self.pending.front().and_then(|head| head.copies.newest_aim());
        if aim.is_some_and(|aim| aim.plus(FRESH_TICKS) < prompt) {
            self.silences = 0;
        }
    }

    /// Gives up the copies in flight, so that they are resent, if the region has run for some ticks
    /// without answering them. `seen` is its newest tick.
    ///
    /// A region that has stalled still has the copies, but may not have the entity. In that case
    /// this starts one search instead, if any `searches` are left.
    ///
    /// Silence counts from the last tick that was `crowded`. Until then the copies may only have
    /// been waiting their turn, and more of them would lengthen the wait.
    pub fn check_silence(
        &mut self,
        seen: Tick,
        crowded: Tick,
        present: Tick,
        searches: &mut usize,
    ) {
        let head = self.pending.front().filter(|_| self.in_flight > 0);
        let Some(aim) = head.and_then(|head| head.copies.newest_aim()) else { return };
        let patience = SILENCE_TICKS << self.silences.min(SILENCE_DOUBLINGS_MAX);
        if seen >= aim.max(crowded).plus(patience).min(aim.plus(SILENCE_TICKS_MAX)) {
            self.in_flight = 0;
            self.silences += 1;
        } else if seen < aim
            && present >= aim.plus(PROBE_TICKS)
            && !self.is_searching
            && *searches > 0
        {
            *searches -= 1;
            self.next_search = Some(Reach::Around(self.place.region));
        }
    }

    pub fn take_search(&mut self) -> Option<Reach> {
        self.is_searching |= self.next_search.is_some();
        mem::take(&mut self.next_search)
    }

    /// Whether its first command is not valid yet, which only a clock that was set back explains.
    pub fn is_early(&self, aim: Tick) -> bool {
        self.pending.front().is_some_and(|head| aim < head.command.valid_from)
    }

    pub fn has_in_flight(&self) -> bool {
        self.in_flight > 0
    }

    pub fn has_unsent(&self) -> bool {
        self.in_flight < self.pending.len()
    }

    /// The next command that may be aimed at this tick.
    pub fn next(&self, aim: Tick) -> Option<&Command> {
        let window = match (self.misses, self.place.basis) {
            (0, Basis::Live) => usize::MAX,
            (..=PROMPT_TRIES, _) => TRIAL_WINDOW,
            _ => 1,
        };
        let command = &self.pending.get(self.in_flight)?.command;
        let has_earlier_list =
            self.has_in_flight() && self.pending[0].copies.newest_aim() < Some(aim);
        let must_wait = self.stop_and_wait > 0 && has_earlier_list;
        (self.in_flight < window && !must_wait && aim >= self.not_before.max(command.valid_from))
            .then_some(command)
    }

    /// The regions to send the first command to besides the entity's present place. There are two
    /// reasons. An entity that crosses to and fro could stay one border ahead of its command for
    /// ever. And no event names the riders of a refused vehicle, so a rider that does not arrive
    /// may be back where it came from.
    pub fn earlier_owners(&self) -> Vec<RegionId> {
        let Some(head) = self.pending.front().filter(|_| self.in_flight == 0) else {
            return Vec::new();
        };
        let source = self.awaited_source().filter(|_| self.misses > PROMPT_TRIES);
        let tried = head.copies.aims.iter().rev().map(|(region, _)| *region);
        let chased = tried.filter(|region| {
            head.copies.count >= CHASE_COPIES
                && *region != self.place.region
                && Some(*region) != source
        });
        source.into_iter().chain(chased).take(EARLIER_OWNERS_MAX).collect()
    }

    /// Notes that the first command was sent to one of its [`Queue::earlier_owners`].
    pub fn sent_to_earlier_owner(&mut self, region: RegionId, aim: Tick) {
        self.pending[0].copies.add(region, aim);
    }

    /// Marks [`Queue::next`] as sent, and gives the number of the unanswered command before it.
    pub fn advance(&mut self, aim: Tick) -> Option<u64> {
        let before = self.in_flight.checked_sub(1).map(|index| self.pending[index].command.number);
        self.pending[self.in_flight].copies.add(self.place.region, aim);
        self.in_flight += 1;
        before
    }
}
