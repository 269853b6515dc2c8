//! One queue of commands, with all that decides where and when it goes next.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{CommandId, RegionId, Tick};

use super::{
    agenda,
    outbox::Load,
    pursuit::Pursuit,
    queue::{Dates, Queue, Route, Unread, named_region},
    watch::{Present, RegionWatches},
};
use crate::{Error, guards::Knowledge, tuning::OVERDUE_TICKS};

pub(super) struct Errand {
    pub queue: Queue,
    pub pursuit: Pursuit,
    pub entry: agenda::Entry,
    /// Why its commands are to be sent no more. Each ends with this, unless its copy is answered.
    pub given_up: Option<(u64, Error)>,
    /// The same for single commands, which would undo something later.
    pub overtaken: BTreeSet<u64>,
    /// The bulletins and other entities' commands that would undo its own, each with the last tick in which it may act.
    pub behind: BTreeMap<CommandId, Tick>,
    /// Nothing is signed until its region has certified this tick.
    pub needs_certified: Tick,
    /// A copy has still been outstanding when its list was spent, so no list will have it looked at.
    pub has_outlived_list: bool,
    /// It is a [visit](super::Commander::make_visit), and counts among its region's.
    pub is_visit: bool,
    /// The pursuit's progress, and the tick that was due when we learnt of it.
    progress: (Tick, Tick),
}

impl Errand {
    pub fn new(queue: Queue, pursuit: Pursuit) -> Self {
        let (entry, given_up, overtaken, behind, needs_certified, progress) = Default::default();
        let (has_outlived_list, is_visit) = (false, false);
        Self {
            queue,
            pursuit,
            entry,
            given_up,
            overtaken,
            behind,
            needs_certified,
            has_outlived_list,
            is_visit,
            progress,
        }
    }

    /// When it last got somewhere. News that is read late counts from then, since we can act no sooner.
    pub fn progress(&self) -> Tick {
        self.progress.1.max(self.pursuit.progress)
    }

    /// A wait of our own choosing counts too, for as long as the entity is free and the regions play.
    pub fn note_progress(&mut self, send: u64, present: Present, watches: &RegionWatches) {
        let rests = self.pursuit.is_probing() && send <= self.pursuit.not_before;
        let bides = self.queue.route().map_or(rests, |it| it.awaits.is_some());
        if let Some(holder) = self.pursuit.holder().filter(|_| bides) {
            let played = watches.played(holder).min(watches.played(self.region()));
            self.pursuit.progress = self.pursuit.progress.max(played);
        }
        if self.pursuit.progress > self.progress.0 {
            self.progress = (self.pursuit.progress, present.due);
        }
        // The clock may have been set back.
        self.progress.1 = self.progress.1.min(present.due);
    }

    /// The region that it waits for.
    pub fn region(&self) -> RegionId {
        let named = || self.queue.head().and_then(named_region);
        self.queue.route().map(|it| it.region).or_else(named).unwrap_or(self.pursuit.place.region)
    }

    pub fn is_held(&self, watches: &RegionWatches) -> bool {
        self.needs_certified > watches.played(self.region())
    }

    /// The regions that it must read.
    pub fn regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        let place = self.pursuit.place;
        [self.region(), place.region].into_iter().chain(place.source())
    }

    /// Ends the copies that the blocks which have been read leave no way to take effect.
    pub fn end_copies(&mut self, watches: &RegionWatches) -> Vec<Unread> {
        let Some(Route { region, .. }) = self.queue.route() else { return Vec::new() };
        self.queue.end_expired(watches.read(region))
    }

    /// Whether any of its commands may have to end, or to leave the queue.
    pub fn is_unsettled(&self, present: Present, watches: &RegionWatches) -> bool {
        !self.overtaken.is_empty()
            || !self.behind.is_empty()
            || self.given_up.is_some()
            || self.queue.put_off_in_vain(present.due.next()).is_some()
            || self.queue.unheard(present.steady).is_some()
            || self.must_give_way(present, watches)
    }

    /// Whether its copies are where its entity is, and time alone changes nothing for it. Its lists then have
    /// it looked at when they are spent or their region stalls, so a backlog of such queues costs nothing.
    pub fn awaits_only_lists(&self, is_in_line: bool) -> bool {
        self.queue.route().is_some_and(|it| Some(it) == self.pursuit.holder().map(Route::to))
            && (is_in_line || self.queue.is_all_sent())
            && self.behind.is_empty()
            && !self.has_outlived_list
    }

    /// Whether a search is to choose the entity for all its commands, and none can have taken effect.
    pub fn would_guess(&self) -> bool {
        let is_named = |number| named_region(self.queue.command(number)).is_some();
        self.pursuit.holder().is_none()
            && self.queue.is_unsent()
            && !self.queue.numbers().any(is_named)
    }

    fn waits_in_vain(&self, watches: &RegionWatches) -> bool {
        let (ambush, played) = (
            self.queue.route().filter(|it| it.awaits.is_some()),
            watches.played(self.pursuit.place.region),
        );
        ambush.is_some_and(|route| !self.pursuit.may_come_by(route, played))
    }

    /// The route by which a command may go now, and that command's number.
    pub fn next(&self, send: u64, watches: &RegionWatches) -> Option<(Route, u64)> {
        let (head, place) = (self.queue.head()?, self.pursuit.place);
        let played = watches.played(place.region);
        let route = match (self.queue.route(), named_region(head)) {
            (Some(route), _) if self.waits_in_vain(watches) => {
                return self.queue.first_waiting().map(|first| (route, first.number));
            }
            (Some(route @ Route { awaits: Some(_), .. }), _) => Some(route),
            (Some(_), _) if self.pursuit.is_probing() => None,
            (None, Some(region)) => (!self.pursuit.is_probing() || send >= self.pursuit.not_before)
                .then_some(Route::to(region)),
            // Any region will say that it has expired.
            _ if head.valid_until <= played => Some(Route::to(place.region)),
            _ => self.pursuit.route(send, played),
        }?;
        let number = self.queue.next(route, watches.read(route.region))?.number;
        let is_wanted = self.given_up.as_ref().is_none_or(|(last, _)| number > *last)
            && !self.overtaken.contains(&number);
        let is_clear = self.behind.values().all(|last| *last <= watches.played(route.region));
        (is_wanted && is_clear).then_some((route, number))
    }

    /// Puts as many commands in a list for this region as may go.
    pub fn fill(
        &mut self,
        (region, dates): (RegionId, Dates),
        load: &mut Load,
        send: u64,
        (watches, knowledge): (&RegionWatches, &Knowledge),
    ) {
        if self.waits_in_vain(watches) {
            self.pursuit.has_given_up = true;
            return self.queue.call_off(dates, |stop| load.offer(stop));
        }
        while !self.is_held(watches)
            && let Some((route, number)) = self.next(send, watches)
        {
            let may_go =
                route.region == region && self.queue.command(number).valid_from <= dates.list;
            if !may_go || !self.queue.send_next(route, (dates, knowledge), |copy| load.offer(copy))
            {
                return;
            }
        }
    }

    /// Whether the first commands must let the others pass, since they wait for a region where the
    /// entity is not. An entity that takes a command elsewhere is another, or has left that region, so
    /// the order holds. If it comes back to a copy that waits, see [`Queue::must_outlast`].
    pub fn must_give_way(&self, present: Present, watches: &RegionWatches) -> bool {
        let is_overdue = |valid_from: Tick| valid_from.plus(OVERDUE_TICKS) <= present.due;
        let is_in_the_way = match self.queue.head() {
            Some(head) if named_region(head).is_some() => {
                self.queue.len() > 1 && is_overdue(head.valid_from)
            }
            _ => watches.is_stalled(self.region(), present) && self.queue.is_held_up_by_abandoned(),
        };
        is_in_the_way && self.pursuit.holder().is_some_and(|holder| holder != self.region())
    }
}
